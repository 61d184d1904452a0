#include "data/accumulate/updates.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace epocharray {
namespace {

/// With more, the places that a pass writes to would not stay in the processor's cache.
constexpr int kMostDigitBits = 11;
/// A list touches its reserved memory in steps of this size.
constexpr size_t kGrowthBytes = 16 << 10;

struct Update {
  uint64_t index;
  const std::byte* value;
};

// The loops over updates work on local copies of all that they need. Any store of bytes might
// change a member, which would have to be loaded again.

template <class Next>
size_t add_or_combine(std::byte* list, size_t size, std::span<uint32_t> entries, auto record_bytes,
                      const Combiner& combiner, size_t count, Next next) {
  const size_t update_bytes = sizeof(uint64_t) + record_bytes;
  for (; count > 0; --count) {
    const auto [index, value] = next();
    uint32_t& entry = entries[index & (entries.size() - 1)];
    const auto hash = static_cast<uint32_t>(index * 0x9e3779b97f4a7c15 >> 56);
    if ((entry & 0xff) == hash && entry >> 8 < size) {
      std::byte* const earlier = list + (entry >> 8) * update_bytes;
      if (Updates::index_at(earlier) == index) {
        combiner(earlier + sizeof index, value);
        continue;
      }
    }
    entry = static_cast<uint32_t>(size << 8) | hash;
    std::byte* const last = list + size++ * update_bytes;
    std::memcpy(last, &index, sizeof index);
    std::memcpy(last + sizeof index, value, record_bytes);
  }
  return size;
}

/// One pass of a radix sort. `start_for(index)` is the entry of `starts` for the index's digit.
void distribute(std::span<const std::byte> from, std::byte* to, auto record_bytes,
                std::span<uint32_t> starts, auto start_for) {
  const size_t update_bytes = sizeof(uint64_t) + record_bytes;
  for (size_t at = 0; at < from.size(); at += update_bytes)
    ++start_for(Updates::index_at(&from[at]));
  for (uint32_t sum = 0; uint32_t & start : starts) sum += std::exchange(start, sum);
  for (size_t at = 0; at < from.size(); at += update_bytes) {
    std::memcpy(to + start_for(Updates::index_at(&from[at]))++ * update_bytes, &from[at],
                update_bytes);
  }
}

}  // namespace

Strips::Strips(uint64_t records_per_block)
    : records_per_block_(records_per_block),
      strips_per_block_((records_per_block + kMostRecords - 1) / kMostRecords) {
  if (std::has_single_bit(records_per_block)) shift_ = std::countr_zero(most_records());
}

void Updates::make_room(size_t more_bytes) {
  const size_t needed = bytes().size() + more_bytes;
  if (needed <= room_.size()) return;
  room_.resize(std::max(needed, std::min(needed + kGrowthBytes, room_.capacity())));
}

void Updates::append_bytes(std::span<const std::byte> more) {
  if (more.empty()) return;
  make_room(more.size());
  const size_t used = bytes().size();
  std::memcpy(room_.data() + used, more.data(), more.size());
  size_ = (used + more.size()) / update_bytes_;
  partial_bytes_ = (used + more.size()) % update_bytes_;
}

void Updates::clear() {
  if (partial_bytes_ > 0) {
    std::memmove(room_.data(), room_.data() + size_ * update_bytes_, partial_bytes_);
  }
  size_ = 0;
}

void Updates::sort(const Strips& strips, Updates& spare) {
  spare.clear();
  if (empty()) return;
  const size_t count = size_;
  uint64_t least = UINT64_MAX;
  uint64_t most = 0;
  for (size_t position = 0; position < count; ++position) {
    least = std::min(least, index(position));
    most = std::max(most, index(position));
  }
  const uint64_t first = strips.number_of(least);
  const auto bits = static_cast<int>(std::bit_width(strips.number_of(most) - first));
  const int passes = (bits + kMostDigitBits - 1) / kMostDigitBits;
  for (int pass = 0; pass < passes; ++pass) {
    const int digit_bits = (bits + passes - 1) / passes;
    std::vector<uint32_t> starts(size_t{1} << digit_bits);
    const auto start_for = [strips, first, shift = pass * digit_bits, mask = starts.size() - 1,
                            table = starts.data()](uint64_t index) -> uint32_t& {
      return table[(strips.number_of(index) - first) >> shift & mask];
    };
    spare.make_room(bytes().size());
    with_record_bytes([&](auto record_bytes) {
      distribute(bytes(), spare.room_.data(), record_bytes, starts, start_for);
    });
    room_.swap(spare.room_);
  }
}

RecentUpdates::RecentUpdates(Combiner combiner, const Strips& strips)
    : combiner_(std::move(combiner)), entries_(std::bit_ceil(strips.most_records())) {}

template <class Next>
void RecentUpdates::add(Updates& updates, size_t count, Next next) {
  EA_CHECK(updates.size_ + count <= 1 << 24);  // An entry has room for such a position.
  updates.make_room(count * updates.update_bytes_);
  updates.with_record_bytes([&](auto record_bytes) {
    updates.size_ = add_or_combine(updates.room_.data(), updates.size_, entries_, record_bytes,
                                   combiner_, count, next);
  });
}

void RecentUpdates::add(Updates& updates, const Updates& from, size_t first, size_t end) {
  add(updates, end - first,
      [at = from.bytes(first, end).data(), step = from.update_bytes_]() mutable {
        const std::byte* const update = std::exchange(at, at + step);
        return Update{Updates::index_at(update), update + sizeof(uint64_t)};
      });
}

UpdateBuffer::UpdateBuffer(const Combiner& combiner, const Strips& strips, size_t memory_bytes)
    : record_bytes_(combiner.record_bytes()),
      strips_(strips),
      capacity_(memory_bytes / 3 / (sizeof(uint64_t) + record_bytes_) + 1),
      recent_(combiner, strips),
      updates_(record_bytes_),
      spare_(record_bytes_) {
  updates_.reserve(capacity_);
  spare_.reserve(capacity_);
}

void UpdateBuffer::add(uint64_t index, const std::byte* value) {
  recent_.add(updates_, 1, [=] { return Update{index, value}; });
  if (updates_.size() >= capacity_ && !is_full_) compact();
}

void UpdateBuffer::add(SentUpdates& updates) {
  while (!updates.steps.empty() && !is_full_) {
    const size_t count = std::min(updates.steps.size(), capacity_ - updates_.size());
    recent_.add(updates_, count, [rest = updates, bytes = record_bytes_]() mutable {
      rest.last_index += static_cast<uint64_t>(rest.steps.front());
      rest.steps = rest.steps.subspan(1);
      return Update{rest.last_index, std::exchange(rest.values, rest.values + bytes)};
    });
    const auto steps = updates.steps.first(count);
    updates = {updates.steps.subspan(count), updates.values + count * record_bytes_,
               std::accumulate(steps.begin(), steps.end(), updates.last_index, std::plus<>())};
    if (updates_.size() >= capacity_) compact();
  }
}

void UpdateBuffer::compact() {
  updates_.sort(strips_, spare_);
  recent_.add(spare_, updates_, 0, updates_.size());
  std::swap(updates_, spare_);
  compacted_ = updates_.size();
  is_full_ = compacted_ > capacity_ / 2;
}

Updates UpdateBuffer::take() {
  if (compacted_ < updates_.size()) compact();
  Updates taken(record_bytes_);
  taken.append_bytes(updates_.bytes());
  updates_.clear();
  compacted_ = 0;
  is_full_ = false;
  return taken;
}

}  // namespace epocharray
