// Making the arrays that a pass writes, and giving back the disk of those that it reads.
#pragma once

#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// The blocks of an extent, for sizing an array that does not exist yet.
inline constexpr std::uint64_t kExtentBlocks = 32;

/// Collective. An array of zeros, in place of any that an earlier job left under that name. Between
/// phases it takes no sync, and is saved with the next.
RawArray fresh_array(Job& job, const ArrayInfo& info);
template <class T>
Array<T> fresh_array(Job& job, std::string name, std::uint64_t size) {
  return Array<T>(fresh_array(job, {std::move(name), size, sizeof(T), record_type<T>()}));
}

/// Discards the range, except for the blocks at its ends if they hold other records too.
void discard_whole_blocks(const RawArray& array, Range range);

}  // namespace epocharray::dataflow
