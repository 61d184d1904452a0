// The state behind a RawArray.
#pragma once

#include "base/ids.h"
#include "epocharray/array.hpp"

namespace epocharray::detail {

/// What all handles of one array share. Only ArrayHandles changes it, and only in collective calls,
/// so any thread may read it without a lock.
struct ArrayState {
  Client* client = nullptr;
  ArrayId id{};
  ArrayInfo info;  ///< With a size of 0 while the array does not exist.
  uint64_t records_per_block = 1;
  bool exists = false;
  ArrayId recipe{};       ///< As in wire::Derivation, if the array is derived.
  std::string source_of;  ///< The name of an array that is derived from this one, if there is any.

  bool is_derived() const { return recipe != ArrayId{}; }
  /// Throws UsageError.
  void check_is_no_source() const;

  BlockId block_of(uint64_t record) const { return block_at(id, record / records_per_block); }
  /// The record at which `blocks` blocks end, starting with the block that holds `record`. The
  /// result is at most `limit`.
  uint64_t end_of_blocks(uint64_t record, uint64_t blocks, uint64_t limit) const {
    return std::min(limit, (record / records_per_block + blocks) * records_per_block);
  }
  /// Throws UsageError.
  void check_bounds(Range range) const;
};

/// For a call that takes one record for each index. Throws UsageError unless every index lies
/// within the array, and `record_bytes` is the total size of that many records.
void check_indices(const ArrayInfo& array, std::span<const uint64_t> indices, size_t record_bytes);

/// The state of a handle. Throws UsageError if its array does not exist.
const ArrayState& existing(const std::shared_ptr<ArrayState>& state);
/// The same, but it also throws if the program may not use an array's contents now (see Rules).
const ArrayState& for_access(const std::shared_ptr<ArrayState>& state);

/// An array that may be changed, and the attempt to pass to Runtime::change.
struct Target {
  const ArrayState& array;
  AttemptId attempt;
};
/// As `for_access`, for a call that changes what the epoch commits. `handle` is the attempt that
/// the RawArray names, if any.
Target for_writing(const std::shared_ptr<ArrayState>& state, AttemptId handle);
/// The same, but it also allows whole extents of a derived array.
Target for_discarding(const std::shared_ptr<ArrayState>& state, AttemptId handle, Range range);

}  // namespace epocharray::detail
