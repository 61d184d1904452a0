// Vectors of float32 for the first pass of the search.
//
// Compiled once for each instruction set: include it after simd/target_begin.h.
#pragma once

#include "trees/simd/fold.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kWidth = EA_VECTOR_BITS / 32;
using Floats = float __attribute__((vector_size(EA_VECTOR_BITS / 8), aligned(EA_VECTOR_BITS / 8)));
using Bits = std::uint32_t __attribute__((vector_size(EA_VECTOR_BITS / 8)));
/// One position, and a fourth number that means nothing.
using Triple = float __attribute__((vector_size(16)));

inline Floats splat(float value) { return value - Floats{}; }

constexpr auto kLesser = [](auto a, auto b) { return a < b ? a : b; };
constexpr auto kGreater = [](auto a, auto b) { return a > b ? a : b; };

/// Uses an intrinsic, since the compiler would emit a comparison and a blend.
inline Floats at_least_zero(Floats a) {
#if EA_VECTOR_BITS == 512
  return _mm512_maskz_max_ps(0xffff, a, Floats{});
#elif EA_VECTOR_BITS == 256
  return _mm256_max_ps(a, Floats{});
#else
  return kGreater(a, Floats{});
#endif
}

inline Floats square_plus(Floats a, Floats plus) {
#if EA_VECTOR_BITS == 512
  return _mm512_fmadd_ps(a, a, plus);
#elif EA_VECTOR_BITS == 256
  return _mm256_fmadd_ps(a, a, plus);
#else
  return a * a + plus;
#endif
}

/// One bit for each lane in which a < b.
inline std::uint32_t below(Floats a, Floats b) {
#if EA_VECTOR_BITS == 512
  return _mm512_cmp_ps_mask(a, b, _CMP_LT_OQ);
#elif EA_VECTOR_BITS == 256
  return _mm256_movemask_ps(_mm256_cmp_ps(a, b, _CMP_LT_OQ));
#else
  const Bits bits = Bits(a < b) & Bits{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
#endif
}

/// Sets `bits` in the lanes in which a < b.
inline Bits marked(Bits marks, Floats a, Floats b, std::uint32_t bits) {
#if EA_VECTOR_BITS == 512
  return Bits(
      _mm512_mask_or_epi32(__m512i(marks), below(a, b), __m512i(marks), _mm512_set1_epi32(bits)));
#else
  return marks | (Bits(a < b) & bits);
#endif
}

}  // namespace
}  // namespace epocharray::trees
