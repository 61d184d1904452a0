#include "data/accumulate/applier.h"

#include <algorithm>

namespace epocharray {
namespace {

/// A block is sparse while its changed records take at most this fraction of it, and of its slot on
/// the disk. journal/accumulate.md has the reasons.
constexpr size_t kBlockOverSparseBytes = 7;
/// What a record costs beside its bytes: in the work of claiming and sending it, and in a delta.
constexpr size_t kWorkOverheadBytes = 24;
constexpr size_t kDeltaOverheadBytes = 4;
/// The updates of sparse blocks are written once they take so much memory. One block's may take as
/// much again.
constexpr size_t kBatchBytes = 128 << 10;
/// An extent's blocks are prefetched whole if they have more updates than this fraction of their
/// pages.
constexpr uint64_t kPagesOverGatheredUpdates = 2;

/// Where the updates of a block's records end, if one of them is at `position`.
size_t end_of_block(const Updates& updates, size_t position, Range records) {
  size_t end = updates.size();
  while (position + 1 < end) {
    const size_t middle = (position + end) / 2;
    (updates.index(middle) < records.end ? position : end) = middle;
  }
  return end;
}

}  // namespace

Applier::Applier(Context& context, Access& access, const Store& store, const ArrayShape& shape,
                 const Combiner& combiner, TouchedExtents touched)
    : context_(context),
      access_(access),
      store_(store),
      shape_(shape),
      combiner_(combiner),
      touched_(std::move(touched)),
      update_bytes_(sizeof(uint64_t) + shape.record_bytes()),
      is_changed_(shape.used_bytes() / shape.record_bytes()) {}

/// None for a block that is zeros here, since no delta can lie over that.
size_t Applier::most_sparse_records(BlockId block) const {
  const size_t record_bytes = shape_.record_bytes();
  const size_t slot_bytes = round_up_to_page(store_.place_of(block).encoded_bytes);
  return std::min(shape_.used_bytes() / (record_bytes + kWorkOverheadBytes),
                  slot_bytes / (record_bytes + kDeltaOverheadBytes)) /
         kBlockOverSparseBytes;
}

Task<> Applier::run(UpdateLog& log) {
  prefetch_next_extent();
  for (;;) {
    const Updates updates = co_await log.read();
    if (updates.empty()) break;
    for (size_t position = 0; position < updates.size();) {
      if (const uint64_t index = updates.index(position); index >= records_.end) {
        co_await end_block();
        co_await begin_block(shape_.block_of(index));
      }
      const size_t first = std::exchange(position, end_of_block(updates, position, records_));
      co_await add(updates.bytes(first, position));
    }
  }
  co_await end_block();
  co_await write_sparse_blocks();
}

Task<> Applier::begin_block(BlockId block) {
  if (!block_ || extent_of(*block_) != extent_of(block)) prefetch_next_extent();
  block_ = block;
  records_ = shape_.records_of(block);
  most_sparse_records_ = most_sparse_records(block);
  if (updates_.size() >= kBatchBytes) co_await write_sparse_blocks();
  first_update_byte_ = updates_.size();
  first_index_ = indices_.size();
}

/// For updates of `block_`.
Task<> Applier::add(std::span<const std::byte> updates) {
  if (open_.empty()) {
    if (stays_sparse(updates)) co_return;
    std::vector<Range> whole(1, records_);
    open_ = co_await access_.write(shape_.id(), std::move(whole), Intent::write);
    co_await combine_in_block(std::span(updates_).subspan(first_update_byte_));
  }
  co_await combine_in_block(updates);
}

/// If so, it keeps the updates.
bool Applier::stays_sparse(std::span<const std::byte> updates) {
  if (updates_.size() - first_update_byte_ + updates.size() > kBatchBytes) {
    return false;
  }
  for (size_t offset = 0; offset < updates.size(); offset += update_bytes_) {
    const uint64_t index = Updates::index_at(&updates[offset]);
    if (is_changed_[index - records_.begin]) continue;
    if (indices_.size() - first_index_ == most_sparse_records_) return false;
    is_changed_[index - records_.begin] = true;
    indices_.push_back(index);
  }
  updates_.insert(updates_.end(), updates.begin(), updates.end());
  return true;
}

Task<> Applier::combine_in_block(std::span<const std::byte> updates) {
  if (updates.empty()) co_return;
  const auto combine = [&, block = open_[0].span().data()] {
    combiner_.apply(updates, records_.begin, block);
  };
  co_await work_on_updates(context_, updates.size(), combine);
}

Task<> Applier::end_block() {
  const auto own = std::span(indices_).subspan(first_index_);
  for (const uint64_t index : own) is_changed_[index - records_.begin] = false;
  if (open_.empty()) {
    std::ranges::sort(own);
    co_return;
  }
  access_.release(std::move(open_[0]));
  open_.clear();
  updates_.resize(first_update_byte_);
  indices_.resize(first_index_);
}

Task<> Applier::write_sparse_blocks() {
  if (indices_.empty()) co_return;
  const size_t record_bytes = shape_.record_bytes();
  std::vector<Range> ranges;
  ranges.reserve(indices_.size());
  for (const uint64_t index : indices_) ranges.push_back({index, index + 1});
  std::vector<std::byte> records(indices_.size() * record_bytes);
  co_await access_.get_scattered(shape_.id(), ranges, records);

  const auto combine = [&] {
    for (size_t offset = 0; offset < updates_.size(); offset += update_bytes_) {
      const std::byte* const update = &updates_[offset];
      const auto place = std::ranges::lower_bound(indices_, Updates::index_at(update));
      combiner_(&records[(place - indices_.begin()) * record_bytes], update + sizeof(uint64_t));
    }
  };
  co_await work_on_updates(context_, updates_.size(), combine);
  ScatterOrder order(indices_);
  co_await access_.scatter(shape_.id(), order, records);
  updates_.clear();
  indices_.clear();
}

/// Prefetches the touched blocks of the first extent for which that has not been done.
void Applier::prefetch_next_extent() {
  if (touched_.empty()) return;
  const auto [extent, touched] = *touched_.begin();
  touched_.erase(touched_.begin());
  std::vector<Range> ranges;
  bool may_be_sparse = true;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(extent, position);
    if ((touched.blocks & mask_of(block)) == 0) continue;
    ranges.push_back(shape_.records_of(block));
    may_be_sparse = may_be_sparse && most_sparse_records(block) > 0;
  }
  const uint64_t pages = ranges.size() * shape_.block_bytes() / kPageBytes;
  const uint64_t pages_per_update = round_up_to_page(shape_.record_bytes()) / kPageBytes;
  const bool takes_pages =
      may_be_sparse && touched.updates * pages_per_update * kPagesOverGatheredUpdates <= pages;
  access_.prefetch(shape_.id(), ranges, takes_pages ? Intent::overwrite : Intent::write);
}

}  // namespace epocharray
