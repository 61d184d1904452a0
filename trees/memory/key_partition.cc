// Compiled once for each instruction set.
#include "trees/memory/key_partition.h"

#include <array>
#include <bit>

#include "trees/simd/target_begin.h"

namespace epocharray::trees {
namespace {

/// The rows of the output that are still free. They are filled from both ends.
struct Gap {
  std::size_t begin, end;
};

#if EA_VECTOR_BITS >= 256
constexpr std::size_t kWidth = 8;

/// For each mask, the numbers of the lanes that it lacks in ascending order, and then those of the
/// lanes that it has in descending order.
constexpr auto kLanesApart = [] {
  std::array<std::array<std::uint8_t, kWidth>, 1 << kWidth> table{};
  for (unsigned mask = 0; mask < table.size(); ++mask) {
    Gap gap{0, kWidth};
    for (unsigned lane = 0; lane < kWidth; ++lane) {
      table[mask][mask >> lane & 1 ? --gap.end : gap.begin++] = lane;
    }
  }
  return table;
}();

/// Stores the whole vector at both ends of the gap, so the gap must have room for two. Only the
/// lanes that belong at each end are kept: later stores overwrite the rest.
[[gnu::always_inline]] inline void move_vector(KeyColumns from, int bit, KeyColumns into,
                                               Gap& gap) {
  const __m256i keys = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from.keys));
  const __m256i indices = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from.indices));
  const unsigned mask =
      _mm256_movemask_ps(__m256(_mm256_sllv_epi32(keys, _mm256_set1_epi32(31 - bit))));
  const __m256i order = _mm256_cvtepu8_epi32(_mm_loadu_si64(kLanesApart[mask].data()));
  const auto store = [&](__m256i values, std::uint32_t* column) {
    const __m256i apart = _mm256_permutevar8x32_epi32(values, order);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(column + gap.begin), apart);
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(column + gap.end - kWidth), apart);
  };
  store(keys, into.keys);
  store(indices, into.indices);
  gap = {gap.begin + kWidth - std::popcount(mask), gap.end - std::popcount(mask)};
}
#endif

std::size_t partition(KeyColumns from, std::size_t count, int bit, KeyColumns into) {
  Gap gap{0, count};
  std::size_t row = 0;
#if EA_VECTOR_BITS >= 256
  for (; row + 2 * kWidth <= count; row += kWidth) move_vector(from.from(row), bit, into, gap);
#endif
  for (; row < count; ++row) {
    const std::uint32_t key = from.keys[row], index = from.indices[row], has_bit = key >> bit & 1;
    into.keys[gap.begin] = into.keys[gap.end - 1] = key;
    into.indices[gap.begin] = into.indices[gap.end - 1] = index;
    gap = {gap.begin + 1 - has_bit, gap.end - has_bit};
  }
  return gap.begin;
}

}  // namespace
}  // namespace epocharray::trees

#include "trees/simd/target_end.h"

namespace epocharray::trees {

template <InstructionSet Set>
std::size_t partition_by_bit_with(KeyColumns from, std::size_t count, int bit, KeyColumns into) {
  return partition(from, count, bit, into);
}
template std::size_t partition_by_bit_with<InstructionSet{EA_VECTOR_BITS}>(KeyColumns, std::size_t,
                                                                           int, KeyColumns);

}  // namespace epocharray::trees
