// One step of a binary radix sort: dividing keys, and the indices that go with them, by one bit.
#pragma once

#include <cstddef>
#include <cstdint>

#include "trees/simd/instruction_set.h"

namespace epocharray::trees {

/// Two columns of equal length: the keys of some points, and those points' indices.
struct KeyColumns {
  std::uint32_t* keys;
  std::uint32_t* indices;

  KeyColumns from(std::size_t row) const { return {keys + row, indices + row}; }
};

template <InstructionSet Set>
std::size_t partition_by_bit_with(KeyColumns from, std::size_t count, int bit, KeyColumns into);

/// Copies `count` rows so that those whose keys lack the bit come first, and returns their number.
/// They keep their order, and the others are reversed. The two sets of columns must not overlap.
inline std::size_t partition_by_bit(
    KeyColumns from, std::size_t count, int bit, KeyColumns into,
    [[maybe_unused]] InstructionSet set = fastest_instruction_set()) {
#ifdef __x86_64__
  using enum InstructionSet;
  if (set == avx512) return partition_by_bit_with<avx512>(from, count, bit, into);
  if (set == avx2) return partition_by_bit_with<avx2>(from, count, bit, into);
#endif
  return partition_by_bit_with<InstructionSet::plain>(from, count, bit, into);
}

}  // namespace epocharray::trees
