// Vectors of float64 for the searches.
//
// Compiled once for each instruction set: include it after simd/target_begin.h.
#pragma once

namespace epocharray::trees {
namespace {

constexpr std::size_t kLanes = EA_VECTOR_BITS / 64;
using Reals = double __attribute__((vector_size(EA_VECTOR_BITS / 8), aligned(EA_VECTOR_BITS / 8)));
using Words = std::int64_t __attribute__((vector_size(EA_VECTOR_BITS / 8)));

inline Reals broadcast(double value) { return value - Reals{}; }
inline Reals lesser(Reals a, Reals b) { return a < b ? a : b; }
inline Reals greater(Reals a, Reals b) { return a > b ? a : b; }
inline Reals magnitude(Reals a) { return Reals(Words(a) & INT64_MAX); }

/// Ids are compared as float64 too, which holds them exactly; SSE2 can't compare 64-bit integers.
inline double as_real(std::uint64_t id) {
  return static_cast<double>(static_cast<std::int64_t>(id));
}

// A mask has a bit for each lane with AVX-512, and a whole word otherwise.
#if EA_VECTOR_BITS == 512
using Mask = __mmask8;
inline Mask at_most(Reals a, Reals b) { return _mm512_cmp_pd_mask(a, b, _CMP_LE_OQ); }
inline unsigned bits_of(Mask mask) { return mask; }
inline Reals pick(Mask mask, Reals yes, Reals no) { return _mm512_mask_blend_pd(mask, no, yes); }
#else
using Mask = std::uint32_t __attribute__((vector_size(EA_VECTOR_BITS / 8)));
inline Mask at_most(Reals a, Reals b) { return Mask(a <= b); }
#if EA_VECTOR_BITS == 256
inline unsigned bits_of(Mask mask) { return _mm256_movemask_pd(Reals(mask)); }
inline Reals pick(Mask mask, Reals yes, Reals no) { return _mm256_blendv_pd(no, yes, Reals(mask)); }
#else
inline unsigned bits_of(Mask mask) { return (mask[0] & 1) | (mask[2] & 2); }
inline Reals pick(Mask mask, Reals yes, Reals no) {
  return Reals((Mask(yes) & mask) | (Mask(no) & ~mask));
}
#endif
#endif

inline bool any(Mask mask) { return bits_of(mask) != 0; }

/// Orders by distance and then by id. No distance is negative, so distances order as their bits do
/// when read as integers. A lower id can therefore count as one unit less in the distance's last
/// place.
inline Mask before(Reals a, Reals a_id, Reals b, Reals b_id) {
#if EA_VECTOR_BITS == 512
  return _mm512_cmplt_epi64_mask(__m512i(Words(a) + ((Words(a_id) - Words(b_id)) >> 63)),
                                 __m512i(b));
#elif EA_VECTOR_BITS == 256
  return Mask(Words(a) + (Words(a_id) < Words(b_id)) < Words(b));
#else
  return Mask(a < b) | (at_most(a, b) & Mask(a_id < b_id));
#endif
}

/// Adds one in the lanes of `mask`.
inline Words plus_one(Words words, Mask mask) {
#if EA_VECTOR_BITS == 512
  return Words(_mm512_mask_add_epi64(__m512i(words), mask, __m512i(words), _mm512_set1_epi64(1)));
#else
  return words - Words(mask);
#endif
}

/// Sets `bits` in the lanes of `mask`.
inline Words with_bits(Words words, Mask mask, std::int64_t bits) {
#if EA_VECTOR_BITS == 512
  return Words(_mm512_mask_or_epi64(__m512i(words), mask, __m512i(words), _mm512_set1_epi64(bits)));
#else
  return words | (Words(mask) & bits);
#endif
}

}  // namespace
}  // namespace epocharray::trees
