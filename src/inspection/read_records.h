// From a saved commit's blocks to the records that a reader asks for.
#pragma once

#include "epocharray/checkout.hpp"
#include "inspection/saved_commit.h"

namespace epocharray {

/// Copies the ranges' records back to back. They may come in any order, and overlap. A large call
/// uses several threads. Throws UsageError if a range is out of bounds, or `into` does not fit.
void read_records(const SavedCommit& commit, const wire::Array& array,
                  std::span<const Range> ranges, std::span<std::byte> into);
/// The same for as many records from `first` on as fill `into`.
void read_records(const SavedCommit& commit, const wire::Array& array, uint64_t first,
                  std::span<std::byte> into);

}  // namespace epocharray
