#include "data/accumulate/updates.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace epocharray {
namespace {

/// With more, the places that a pass writes to would not stay in the processor's cache.
constexpr int kMostDigitBits = 11;
/// A list touches its reserved memory in steps of this size.
constexpr size_t kGrowthBytes = 16 << 10;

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
    // By value, so that the stores of bytes below can't be taken to change any of it.
    const auto start_for = [strips, first, shift = pass * digit_bits, mask = starts.size() - 1,
                            table = starts.data()](uint64_t index) -> uint32_t& {
      return table[(strips.number_of(index) - first) >> shift & mask];
    };
    for (size_t position = 0; position < count; ++position) ++start_for(index(position));
    for (uint32_t sum = 0; uint32_t & start : starts) sum += std::exchange(start, sum);
    spare.make_room(bytes().size());
    for (size_t position = 0; position < count; ++position) {
      spare.set(start_for(index(position))++, index(position), value(position));
    }
    room_.swap(spare.room_);
  }
}

RecentUpdates::RecentUpdates(Combiner combiner, const Strips& strips)
    : combiner_(std::move(combiner)), positions_(std::bit_ceil(strips.most_records())) {}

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

void UpdateBuffer::compact() {
  updates_.sort(strips_, spare_);
  for (size_t position = 0; position < updates_.size(); ++position) {
    recent_.add(spare_, updates_.index(position), updates_.value(position));
  }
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
