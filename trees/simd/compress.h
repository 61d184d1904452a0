// Vectors of 32-bit integers, and storing some of their lanes side by side.
//
// Compiled once for each instruction set: include it after simd/target_begin.h.
#pragma once

namespace epocharray::trees {
namespace {

using Integers = std::int32_t __attribute__((vector_size(EA_VECTOR_BITS / 8)));

[[gnu::always_inline]] inline Integers lane_numbers() {
  constexpr std::int32_t kNumbers[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  Integers numbers;
  __builtin_memcpy(&numbers, kNumbers, sizeof numbers);
  return numbers;
}

/// For each mask of eight lanes, the numbers of its lanes, one in each byte.
[[maybe_unused]] constexpr auto kLanesOfMask = [] {
  std::array<std::uint64_t, 256> table{};
  for (unsigned mask = 0; mask < table.size(); ++mask) {
    for (int lane = 7; lane >= 0; --lane) {
      if (mask >> lane & 1) table[mask] = table[mask] << 8 | lane;
    }
  }
  return table;
}();

/// Stores the lanes of `mask` side by side. It may overwrite a whole vector's room.
template <class Word>
[[gnu::always_inline]] inline void store_compressed(std::uint32_t mask, Integers values, Word* to) {
  static_assert(sizeof(Word) == sizeof(values[0]));
#if EA_VECTOR_BITS == 512
  _mm512_storeu_si512(to, _mm512_maskz_compress_epi32(mask, __m512i(values)));
#elif EA_VECTOR_BITS == 256
  const __m256i order = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(kLanesOfMask[mask]));
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(to),
                      _mm256_permutevar8x32_epi32(__m256i(values), order));
#else
#pragma GCC unroll 4
  for (int i = 0; i < 4; ++i) to[i] = values[kLanesOfMask[mask] >> 8 * i & 3];
#endif
}

}  // namespace
}  // namespace epocharray::trees
