// Quick access to single records of an array, for one thread.
#pragma once

#include <bit>
#include <utility>
#include <vector>

#include "epocharray/job.hpp"

namespace epocharray::trees::haloes {

/// A set-associative cache of a range of an array, with indices that count from the range's start.
/// A changed page is written only when another page takes its place. So a range that fits in the
/// memory causes no write, and the array is only room to spill into. T::kPerPage is a power of two.
template <class T>
class Paged {
 public:
  static constexpr std::uint64_t kPageRecords = T::kPerPage, kWays = 4;
  static constexpr std::uint64_t kLeastRecords = kPageRecords * kWays;

  /// `memory` must have at least kLeastRecords. If the range `is_blank`, nothing is read before it
  /// has been written.
  Paged(const Array<T>& array, Range range, std::span<T> memory, bool is_blank)
      : array_(array),
        range_(range),
        memory_(memory),
        sets_(std::min(std::bit_floor(memory.size() / kLeastRecords),
                       std::bit_ceil(range.size() / kPageRecords + 1))),
        slots_(sets_ * kWays),
        used_pages_(is_blank ? 0 : UINT64_MAX) {}

  std::uint64_t size() const { return range_.size(); }
  /// The result is valid until the next call of either function.
  const T& operator[](std::uint64_t index) {
    return memory_[slot_of(index / kPageRecords) * kPageRecords + index % kPageRecords];
  }
  void set(std::uint64_t index, const T& record) {
    const std::uint64_t slot = slot_of(index / kPageRecords);
    memory_[slot * kPageRecords + index % kPageRecords] = record;
    slots_[slot].is_changed = true;
  }

 private:
  /// After so many consecutive pages have been missed, the next blocks are prefetched.
  static constexpr std::uint64_t kPagesOfScan = 8, kBlocksAhead = 4;

  struct Slot {
    std::uint64_t page = UINT64_MAX;
    std::uint64_t last_use = 0;  ///< A count of misses.
    bool is_changed = false;
  };

  [[gnu::always_inline]] std::uint64_t slot_of(std::uint64_t page) {
    for (std::uint64_t slot = page & (sets_ - 1); slot < slots_.size(); slot += sets_) {
      if (slots_[slot].page != page) continue;
      slots_[slot].last_use = misses_;
      return slot;
    }
    return load(page);
  }

  [[gnu::noinline]] std::uint64_t load(std::uint64_t page) {
    std::uint64_t oldest = page & (sets_ - 1);
    for (std::uint64_t slot = oldest; slot < slots_.size(); slot += sets_) {
      if (slots_[slot].last_use < slots_[oldest].last_use) oldest = slot;
    }
    const auto first_of = [&](std::uint64_t which) { return range_.begin + which * kPageRecords; };
    const auto records_of = [&](std::uint64_t which) {
      return memory_.subspan(oldest * kPageRecords,
                             std::min(kPageRecords, range_.end - first_of(which)));
    };
    Slot& slot = slots_[oldest];
    if (slot.is_changed)
      Phase::repeatable([&] { array_.put(first_of(slot.page), records_of(slot.page)); });
    if (page < used_pages_) {
      read_ahead(page, first_of(page));
      array_.get(first_of(page), records_of(page));
    }
    used_pages_ = std::max(used_pages_, page + 1);
    slot = {page, ++misses_};
    return oldest;
  }

  void read_ahead(std::uint64_t page, std::uint64_t first) {
    scanned_pages_ = page == std::exchange(next_page_, page + 1) ? scanned_pages_ + 1 : 0;
    const std::uint64_t block = array_.records_per_block();
    if (scanned_pages_ == kPagesOfScan ||
        (scanned_pages_ > kPagesOfScan && first % block < kPageRecords))
      array_.prefetch({first, std::min(range_.end, first + kBlocksAhead * block)});
  }

  const Array<T>& array_;
  Range range_;
  std::span<T> memory_;
  std::uint64_t sets_;
  std::vector<Slot> slots_;  // Way by way.
  std::uint64_t used_pages_;
  std::uint64_t misses_ = 0, next_page_ = 0, scanned_pages_ = 0;
};

}  // namespace epocharray::trees::haloes
