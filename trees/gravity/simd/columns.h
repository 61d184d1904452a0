// Moves words between records and the lanes of registers.
#pragma once

#include "trees/gravity/simd/lanes.h"
#include "trees/simd/compress.h"

namespace epocharray::trees::gravity {
namespace {

using FourFloats = float __attribute__((vector_size(16)));
using FourDoubles = double __attribute__((vector_size(32)));

template <class Vector>
EA_INLINE inline Vector load(const void* from) {
  Vector result;
  __builtin_memcpy(&result, from, sizeof result);
  return result;
}

/// Does the same shuffle in each run of four lanes. The indices 4 to 7 are those of `b`.
template <int... kIndices, int... kLane>
EA_INLINE inline Register shuffle_fours(Register a, Register b,
                                        std::integer_sequence<int, kLane...>) {
  constexpr int kPattern[] = {(kIndices % 4 + kIndices / 4 * kWidth)...};
  return __builtin_shufflevector(a, b, (kLane / 4 * 4 + kPattern[kLane % 4])...);
}

/// Transposes each square of four lanes of four registers.
EA_INLINE inline void transpose_squares(const Register* from, Register* to) {
  constexpr auto kAll = std::make_integer_sequence<int, kWidth>{};
  const Register low[2] = {shuffle_fours<0, 4, 1, 5>(from[0], from[1], kAll),
                           shuffle_fours<0, 4, 1, 5>(from[2], from[3], kAll)};
  const Register high[2] = {shuffle_fours<2, 6, 3, 7>(from[0], from[1], kAll),
                            shuffle_fours<2, 6, 3, 7>(from[2], from[3], kAll)};
  to[0] = shuffle_fours<0, 1, 4, 5>(low[0], low[1], kAll);
  to[1] = shuffle_fours<2, 3, 6, 7>(low[0], low[1], kAll);
  to[2] = shuffle_fours<0, 1, 4, 5>(high[0], high[1], kAll);
  to[3] = shuffle_fours<2, 3, 6, 7>(high[0], high[1], kAll);
}

/// `row_of(lane)` points at four words, which go to that lane of the four `columns`. Gather
/// instructions would take several times as long.
EA_INLINE inline void load_columns(const auto& row_of, Register* columns) {
  Register rows[4];
  unroll<0, 4>([&](auto i) EA_INLINE {
    const auto row = [&](int square) EA_INLINE { return load<FourFloats>(row_of(4 * square + i)); };
#if EA_VECTOR_BITS == 512
    rows[i] = _mm512_maskz_broadcast_f32x4(kAllLanes, row(0));
    unroll<1, 4>([&](auto square) EA_INLINE {
      rows[i] = _mm512_mask_broadcast_f32x4(rows[i], 15 << 4 * square, row(square));
    });
#elif EA_VECTOR_BITS == 256
    rows[i] = _mm256_insertf128_ps(_mm256_castps128_ps256(row(0)), row(1), 1);
#else
    rows[i] = row(0);
#endif
  });
  transpose_squares(rows, columns);
}

/// The opposite of load_columns.
class Rows {
 public:
  Rows() = default;
  EA_INLINE explicit Rows(const Register* four_columns) { transpose_squares(four_columns, rows_); }

  EA_INLINE FourFloats of(unsigned lane) const {
    return load<FourFloats>(reinterpret_cast<const FourFloats*>(&rows_[lane % 4]) + lane / 4);
  }

 private:
  Register rows_[4];
};

/// The lanes in which `a` and `b` have a bit in common.
EA_INLINE inline Mask sharing(Integers a, Integers b) {
#if EA_VECTOR_BITS == 512
  return _mm512_test_epi32_mask(__m512i(a), __m512i(b));
#elif EA_VECTOR_BITS == 256
  return _mm256_movemask_ps(Register((a & b) == 0)) ^ first_lanes(kWidth);
#else
  const Integers bits = ((a & b) != 0) & Integers{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
#endif
}

/// 1 << lane in every lane. From a table, that is a single load.
EA_INLINE inline Integers bit_of(int lane) {
  static constexpr auto kBits = [] {
    std::array<std::int32_t, kLanes> bits{};
    for (int i = 0; i < kLanes; ++i) bits[i] = 1 << i;
    return bits;
  }();
  return Integers{} + kBits[lane];
}

/// Adds `bit` to `bits` in the lanes where a <= b.
EA_INLINE inline void mark_at_most(Register a, Register b, Integers bit, Integers& bits) {
#if EA_VECTOR_BITS == 512
  bits = Integers(_mm512_mask_or_epi32(__m512i(bits), at_most(a, b), __m512i(bits), __m512i(bit)));
#else
  bits |= (a <= b) & bit;
#endif
}

}  // namespace
}  // namespace epocharray::trees::gravity
