// Which two workers hold each extent. Every worker has the whole map: six bytes for each *range*,
// which is consecutive extents that have the same two, or none.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/ids.h"

namespace epocharray {

/// Empty for an extent that nobody owns, which is all zeros. A store of one copy has no backups.
struct Placement {
  WorkerId owner = WorkerId::none;
  WorkerId backup = WorkerId::none;

  explicit operator bool() const { return owner != WorkerId::none; }
  bool includes(WorkerId worker) const { return owner == worker || backup == worker; }
  WorkerId other_than(WorkerId worker) const { return owner == worker ? backup : owner; }
  friend bool operator==(const Placement&, const Placement&) = default;

  uint32_t packed() const { return uint32_t{raw(backup)} << 16 | raw(owner); }
  static Placement unpack(uint32_t packed) {
    return {WorkerId{static_cast<uint16_t>(packed)}, WorkerId{static_cast<uint16_t>(packed >> 16)}};
  }
};

/// How many extents each worker holds, as owner or backup, and how many of those it owns.
class Tally {
 public:
  void move(Placement from, Placement to, int64_t extents = 1);
  int64_t held(WorkerId worker) const {
    return raw(worker) < held_.size() ? held_[raw(worker)] : 0;
  }
  int64_t owned(WorkerId worker) const {
    return raw(worker) < owned_.size() ? owned_[raw(worker)] : 0;
  }

 private:
  void add(Placement placement, int64_t amount);

  std::vector<int64_t> held_;
  std::vector<int64_t> owned_;
};

/// Consecutive extents with one placement.
struct PlacedRange {
  ExtentId begin{};
  ExtentId end{};
  Placement placement;
};

class OwnershipMap {
 public:
  Placement at(ExtentId extent) const;
  void set(ExtentId extent, Placement placement) { set({extent, next(extent), placement}); }
  void set(PlacedRange range);

  /// The first owned extent from `extent` on, or `kNoExtent`.
  ExtentId next_owned(ExtentId extent) const;
  static constexpr ExtentId kNoExtent{UINT64_MAX};

  /// Calls `visit(extent, placement)` for the owned extents in [begin, end). It may change the map.
  template <class Visit>
  void for_each(Visit visit, ExtentId begin = {}, ExtentId end = kNoExtent) const {
    for (ExtentId extent = next_owned(begin); extent < end; extent = next_owned(next(extent))) {
      visit(extent, at(extent));
    }
  }

  /// The same for all of them, and many times faster, but `visit` must not change the map.
  template <class Visit>
  void scan(Visit visit) const {
    scan_ranges([&](PlacedRange range) {
      for (ExtentId extent = range.begin; extent < range.end; extent = next(extent))
        visit(extent, range.placement);
    });
  }

  /// Calls `visit(PlacedRange)` for what is owned in [begin, end). A long range comes in parts.
  template <class Visit>
  void scan_ranges(Visit visit, ExtentId begin = {}, ExtentId end = kNoExtent) const {
    for (auto entry = pages_.lower_bound(raw(begin) / kPageExtents); entry != pages_.end();
         ++entry) {
      const uint64_t first = entry->first * kPageExtents;
      const Page& page = entry->second;
      auto range = range_after(page, std::max(first, raw(begin)) - first);
      for (range -= range == page.begin() ? 0 : 1; range != page.end(); ++range) {
        const ExtentId from{first + range->begin};
        const ExtentId to{first + (range + 1 == page.end() ? kPageExtents : range[1].begin)};
        if (from >= end) return;
        if (range->placement)
          visit(PlacedRange{std::max(from, begin), std::min(to, end), range->placement});
      }
    }
  }

  /// About what it takes in memory, which is also more than its run list takes.
  uint64_t bytes() const;
  bool empty() const { return pages_.empty(); }
  const Tally& tally() const { return tally_; }

  /// A sum of one hash for each extent, so that a change updates it without a walk over the map.
  uint64_t digest() const { return digest_; }
  static uint64_t digest_of(PlacedRange range);

  /// As a run list.
  std::string encode() const;

 private:
  /// A change moves the ranges of one page at most.
  static constexpr uint64_t kPageExtents = 2048;
  struct RangeStart {
    uint16_t begin = 0;  ///< Within the page. The range ends where the next one begins.
    Placement placement;
  };
  /// Neighbours differ. No extent is owned before the first.
  using Page = std::vector<RangeStart>;

  /// The first of the page's ranges that begins after `index`.
  static Page::const_iterator range_after(const Page& page, uint64_t index);
  static void set_in(Page& page, uint16_t begin, uint16_t end, Placement placement);

  absl::btree_map<uint64_t, Page> pages_;
  uint64_t room_for_ranges_ = 0;  // In all pages.
  Tally tally_;
  uint64_t digest_ = 0;
};

}  // namespace epocharray
