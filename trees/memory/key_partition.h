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
std::size_t partition_by_bit_with(KeyColumns rows, std::size_t count, int bit);

/// Reorders `count` rows so that those whose keys lack the bit come first, and returns their
/// number. The new order is the same for every instruction set.
inline std::size_t partition_by_bit(
    KeyColumns rows, std::size_t count, int bit,
    [[maybe_unused]] InstructionSet set = fastest_instruction_set()) {
#ifdef __x86_64__
  using enum InstructionSet;
  if (set == avx512) return partition_by_bit_with<avx512>(rows, count, bit);
  if (set == avx2) return partition_by_bit_with<avx2>(rows, count, bit);
#endif
  return partition_by_bit_with<InstructionSet::plain>(rows, count, bit);
}

}  // namespace epocharray::trees
