#pragma once

#include <compare>
#include <cstdint>

namespace epocharray {

/// How far a worker's disk has come in its store's history. It goes back only if the disk does.
struct DiskPosition {
  /// Of the disk's copy of the ledger.
  uint64_t opening = 0;
  uint64_t generation = 0;
  /// Of its last commit.
  uint64_t epoch = 0;
  bool has_prepared_next = false;
  auto operator<=>(const DiskPosition&) const = default;
};

}  // namespace epocharray
