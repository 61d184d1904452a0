// Which two workers hold each extent. Every worker has the whole map: four bytes for each extent
// in a part of an array that was ever written.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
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
  void move(Placement from, Placement to);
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

class OwnershipMap {
 public:
  Placement at(ExtentId extent) const;
  void set(ExtentId extent, Placement placement);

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
    for (const auto& [number, page] : pages_) {
      for (uint64_t index = 0; index < kPageExtents; ++index) {
        const Placement placement = page->placements[index];
        if (placement) visit(ExtentId{number * kPageExtents + index}, placement);
      }
    }
  }

  bool empty() const { return pages_.empty(); }
  const Tally& tally() const { return tally_; }

  /// A sum of one hash for each extent, so that a change updates it without a walk over the map.
  uint64_t digest() const { return digest_; }
  static uint64_t digest_of(ExtentId extent, Placement placement);

  /// As a run list.
  std::string encode() const;

 private:
  static constexpr uint64_t kPageExtents = 256;
  struct Page {
    std::array<Placement, kPageExtents> placements;
    uint32_t owned = 0;
  };

  absl::btree_map<uint64_t, std::unique_ptr<Page>> pages_;
  Tally tally_;
  uint64_t digest_ = 0;
};

}  // namespace epocharray
