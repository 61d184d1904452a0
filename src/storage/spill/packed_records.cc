#include "storage/spill/packed_records.h"

#include <algorithm>

#include "base/varint.h"

// A record is stored as the distance from the previous record's extent, a size, and that many
// bytes. A size of 0 means that the bytes equal those of the previous record.

namespace epocharray {

void PackedRecords::Reader::rewind() {
  offset_ = 0;
  extent_ = {};
  advance();
}

uint64_t PackedRecords::Reader::read_varint() {
  std::string_view rest = std::string_view(leaf_).substr(offset_);
  const uint64_t value = take_varint(rest);
  offset_ = leaf_.size() - rest.size();
  return value;
}

void PackedRecords::Reader::advance() {
  at_end_ = offset_ == leaf_.size();
  if (at_end_) return;
  gap_ = read_varint();
  extent_ = ExtentId{raw(extent_) + gap_};
  if (const size_t size = read_varint(); size > 0) {
    start_ = offset_;
    size_ = size;
    offset_ += size;
  }
}

void PackedRecords::Reader::seek(ExtentId extent) {
  if (at_end_ || raw(extent) <= raw(extent_) - gap_) rewind();
  while (!at_end_ && extent_ < extent) advance();
}

/// Cuts ascending records into leaves.
class PackedRecords::Builder {
 public:
  explicit Builder(size_t leaf_bytes) : leaf_bytes_(leaf_bytes) {}

  /// `bytes` must last as long as the builder.
  void add(ExtentId extent, std::string_view bytes) {
    if (bytes.empty()) return;
    if (leaves_.empty() ||
        leaves_.back().second.bytes.size() + bytes.size() + kMaxHeadBytes > leaf_bytes_) {
      leaves_.emplace_back(ExtentId{}, Leaf{.first = extent});
      previous_ = {};
    }
    auto& [last, leaf] = leaves_.back();
    append_varint(leaf.bytes, raw(extent) - raw(last));
    const std::string_view fresh = bytes == previous_ ? std::string_view() : bytes;
    append_varint(leaf.bytes, fresh.size());
    leaf.bytes += fresh;
    last = extent;
    previous_ = bytes;
  }

  /// Each leaf with its last extent.
  std::vector<std::pair<ExtentId, Leaf>> finish() { return std::move(leaves_); }

 private:
  static constexpr size_t kMaxHeadBytes = 15;

  const size_t leaf_bytes_;
  std::vector<std::pair<ExtentId, Leaf>> leaves_;
  std::string_view previous_;
};

Task<std::string> PackedRecords::load(const Leaf& leaf) {
  if (!leaf.bytes.empty()) co_return leaf.bytes;
  co_return co_await spill_.read(leaf.place);
}

Task<> PackedRecords::store(ExtentId last, Leaf leaf) {
  if (resident_bytes_ + leaf.bytes.size() > memory_bytes_) {
    leaf.place = co_await spill_.write(std::exchange(leaf.bytes, {}));
  }
  leaf.bytes.shrink_to_fit();
  resident_bytes_ += leaf.bytes.size();
  leaves_.emplace(last, std::move(leaf));
}

Task<> PackedRecords::update(std::vector<Record> records) {
  current_.reset();
  for (std::span<const Record> rest = records; !rest.empty();) co_await rewrite_leaf(rest);
}

/// Cuts off the front of `records` those that belong in the same leaf as the first, and merges them
/// into that leaf.
Task<> PackedRecords::rewrite_leaf(std::span<const Record>& records) {
  std::string old_bytes;
  ExtentId limit = records.back().extent;
  if (!leaves_.empty()) {
    const auto last = std::prev(leaves_.end());
    const auto leaf = leaves_.lower_bound(std::min(records.front().extent, last->first));
    if (leaf != last) limit = leaf->first;
    old_bytes = co_await load(leaf->second);
    resident_bytes_ -= leaf->second.bytes.size();
    spill_.free(leaf->second.place);
    leaves_.erase(leaf);
  }

  const auto count = static_cast<size_t>(
      std::ranges::upper_bound(records, limit, {}, &Record::extent) - records.begin());
  size_t most_bytes = old_bytes.size();
  for (const Record& record : records.first(count)) most_bytes += record.bytes.size();
  // Split into leaves of even size. Otherwise a full leaf would shed a tiny leaf whenever it grows.
  const size_t parts = most_bytes / leaf_bytes_ + 1;
  Builder builder(std::min(leaf_bytes_, most_bytes / parts + leaf_bytes_ / 4));
  Reader old(std::move(old_bytes));
  for (const Record& record : records.first(count)) {
    for (; !old.at_end() && old.extent() <= record.extent; old.advance()) {
      if (old.extent() < record.extent) builder.add(old.extent(), old.bytes());
    }
    builder.add(record.extent, record.bytes);
  }
  for (; !old.at_end(); old.advance()) builder.add(old.extent(), old.bytes());
  records = records.subspan(count);
  std::vector<std::pair<ExtentId, Leaf>> fresh = builder.finish();
  for (auto& [last, leaf] : fresh) co_await store(last, std::move(leaf));
}

Task<std::optional<PackedRecords::Record>> PackedRecords::lower_bound(ExtentId extent) {
  const auto leaf = leaves_.lower_bound(extent);
  if (leaf == leaves_.end()) co_return std::nullopt;
  if (!current_ || current_->first != leaf->first) {
    std::string bytes = co_await load(leaf->second);
    current_.emplace(leaf->first, Reader(std::move(bytes)));
  }
  Reader& reader = current_->second;
  reader.seek(extent);
  co_return Record{reader.extent(), std::string(reader.bytes())};
}

bool PackedRecords::may_contain(ExtentId extent) const {
  const auto leaf = leaves_.lower_bound(extent);
  return leaf != leaves_.end() && leaf->second.first <= extent;
}

void PackedRecords::clear() {
  for (const auto& [last, leaf] : std::exchange(leaves_, {})) spill_.free(leaf.place);
  resident_bytes_ = 0;
  current_.reset();
}

}  // namespace epocharray
