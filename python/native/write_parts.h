// The calls of which an assignment is made. One that takes several must not commit in part.
#pragma once

#include "epocharray/array.hpp"

namespace epocharray::python {

/// An assignment claims its ranges before its first part, so that Overlap leaves no trace. With
/// more ranges than this, that would hold up the event loop. A failure then spoils the epoch.
inline constexpr std::size_t kMostRangesToClaim = 1 << 18;

/// How many parts this thread has written. It shows whether a failed assignment was torn.
inline thread_local std::uint64_t t_parts_written = 0;

inline void put_part(const RawArray& array, std::uint64_t first, std::span<const std::byte> from) {
  array.put(first, from);
  ++t_parts_written;
}

inline void scatter_part(const RawArray& array, std::span<const std::uint64_t> indices,
                         std::span<const std::byte> records) {
  array.scatter(indices, records);
  ++t_parts_written;
}

}  // namespace epocharray::python
