// Making the arrays that a pass writes, and freeing the disk space of those that it reads.
#pragma once

#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// The number of blocks in an extent, for sizing an array that does not exist yet.
inline constexpr std::uint64_t kExtentBlocks = 32;

/// Collective. Makes an array of zeros, and drops any array that an earlier job left under that
/// name. Between phases, making the array needs no sync of its own: it is saved with the next
/// phase.
RawArray fresh_array(Job& job, const ArrayInfo& info);
template <class T>
Array<T> fresh_array(Job& job, std::string name, std::uint64_t size) {
  return Array<T>(fresh_array(job, {std::move(name), size, sizeof(T), record_type<T>()}));
}

/// Discards the range, except for the blocks at its ends if they hold other records too.
void discard_whole_blocks(const RawArray& array, Range range);

}  // namespace epocharray::dataflow
