// Vectors of float32 for the first pass of the search.
//
// Compiled once for each instruction set: include it after simd/target_begin.h.
#pragma once

#include "trees/simd/compress.h"
#include "trees/simd/fold.h"
#include "trees/simd/reals.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kWidth = EA_VECTOR_BITS / 32;
using Floats = float __attribute__((vector_size(EA_VECTOR_BITS / 8), aligned(EA_VECTOR_BITS / 8)));
using Bits = std::uint32_t __attribute__((vector_size(EA_VECTOR_BITS / 8)));
/// A vector in memory, of which single lanes are read. Indexing a Floats would load all of it.
struct alignas(Floats) StoredFloats {
  Floats get() const { return __builtin_bit_cast(Floats, *this); }
  void set(Floats floats) { __builtin_memcpy(lanes, &floats, sizeof floats); }

  float lanes[kWidth];
};

inline Floats splat(float value) { return value - Floats{}; }

/// One lane of some vectors in memory, counted through all of them.
inline float word_of(const Floats* vectors, std::size_t lane) {
  float value;
  __builtin_memcpy(&value, reinterpret_cast<const float*>(vectors) + lane, sizeof value);
  return value;
}

// These use intrinsics, since the compiler would often emit a comparison and a blend.
inline Floats lesser(Floats a, Floats b) {
#if EA_VECTOR_BITS == 512
  return _mm512_maskz_min_ps(0xffff, a, b);
#elif EA_VECTOR_BITS == 256
  return _mm256_min_ps(a, b);
#else
  return a < b ? a : b;
#endif
}
inline Floats greater(Floats a, Floats b) {
#if EA_VECTOR_BITS == 512
  return _mm512_maskz_max_ps(0xffff, a, b);
#elif EA_VECTOR_BITS == 256
  return _mm256_max_ps(a, b);
#else
  return a > b ? a : b;
#endif
}

/// For `fold`, which also takes shorter vectors.
constexpr auto kLesser = [](auto a, auto b) { return a < b ? a : b; };
constexpr auto kGreater = [](auto a, auto b) { return a > b ? a : b; };

/// Fused where the processor can.
inline Floats product_plus(Floats a, Floats b, Floats plus) {
#if EA_VECTOR_BITS == 512
  return _mm512_fmadd_ps(a, b, plus);
#elif EA_VECTOR_BITS == 256
  return _mm256_fmadd_ps(a, b, plus);
#else
  return a * b + plus;
#endif
}
inline Floats square_plus(Floats a, Floats plus) { return product_plus(a, a, plus); }

/// Rounds two vectors of float64, and joins them.
inline Floats narrowed(Reals first, Reals second) {
#if EA_VECTOR_BITS == 512
  return _mm512_maskz_insertf32x8(0xffff,
                                  _mm512_castps256_ps512(_mm512_maskz_cvtpd_ps(0xff, first)),
                                  _mm512_maskz_cvtpd_ps(0xff, second), 1);
#elif EA_VECTOR_BITS == 256
  return _mm256_set_m128(_mm256_cvtpd_ps(second), _mm256_cvtpd_ps(first));
#else
  return Floats{float(first[0]), float(first[1]), float(second[0]), float(second[1])};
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

}  // namespace
}  // namespace epocharray::trees
