// Sixteen floats, in one register with AVX-512 and in several without.
//
// The headers of this folder are parts of kernels.cc, which is compiled once for each instruction
// set. EA_VECTOR_BITS says which: 512 for AVX-512, 256 for AVX2, and 128 for any processor.
#pragma once

#include "trees/gravity/cell.h"
#include "trees/gravity/operators.h"
#include "trees/simd/fold.h"

namespace epocharray::trees::gravity {
namespace {

using Register = float __attribute__((vector_size(EA_VECTOR_BITS / 8)));
using Integers = std::int32_t __attribute__((vector_size(EA_VECTOR_BITS / 8)));
constexpr int kWidth = EA_VECTOR_BITS / 32;
constexpr int kRegisters = kLanes / kWidth;

constexpr int slices_for(int lanes) { return kRegisters == 1 ? 1 : (lanes + kWidth - 1) / kWidth; }

using Mask = std::uint32_t;  // One bit for each lane.
constexpr Mask kAllLanes = (1 << kLanes) - 1;
constexpr Mask first_lanes(int count) { return count >= kLanes ? kAllLanes : (1u << count) - 1; }

/// A reciprocal for dividing by a mass or a radius. It returns 0 for 0, since whatever is divided
/// is then 0 too.
template <class T>
EA_INLINE inline T reciprocal(const T& value) {
  return value > 1e-37f ? 1 / value : T{};
}

EA_INLINE inline Register splat(float value) { return value - Register{}; }

EA_INLINE inline Register load_register(const float* from) {
  Register result;
  __builtin_memcpy(&result, from, sizeof result);
  return result;
}

struct Lanes {
  Register part[kRegisters];

  Lanes() = default;
  EA_INLINE Lanes(float value) {  // NOLINT: a scalar stands for itself in every lane.
    unroll<0, kRegisters>([&](auto i) EA_INLINE { part[i] = splat(value); });
  }
  EA_INLINE static Lanes load(const float* from) {
    Lanes result;
    unroll<0, kRegisters>([&](auto i)
                              EA_INLINE { result.part[i] = load_register(from + i * kWidth); });
    return result;
  }
  void set(int lane, float value) {
    __builtin_memcpy(reinterpret_cast<char*>(part) + lane * sizeof value, &value, sizeof value);
  }
  EA_INLINE float operator[](int lane) const {
    float value;
    __builtin_memcpy(&value, reinterpret_cast<const char*>(part) + lane * sizeof value,
                     sizeof value);
    return value;
  }
};

template <class Operation>
EA_INLINE inline Lanes zip(const Lanes& a, const Lanes& b, Operation operation) {
  Lanes result;
  unroll<0, kRegisters>([&](auto i)
                            EA_INLINE { result.part[i] = operation(a.part[i], b.part[i]); });
  return result;
}

// The last two return `y` if `x` is not a number.
constexpr auto kAdd = [](auto x, auto y) EA_INLINE { return x + y; };
constexpr auto kSmaller = [](auto x, auto y) EA_INLINE { return x < y ? x : y; };
constexpr auto kLarger = [](auto x, auto y) EA_INLINE { return x > y ? x : y; };

EA_INLINE inline Lanes operator+(const Lanes& a, const Lanes& b) { return zip(a, b, kAdd); }
EA_INLINE inline Lanes operator-(const Lanes& a, const Lanes& b) {
  return zip(a, b, [](Register x, Register y) EA_INLINE { return x - y; });
}
EA_INLINE inline Lanes operator*(const Lanes& a, const Lanes& b) {
  return zip(a, b, [](Register x, Register y) EA_INLINE { return x * y; });
}
EA_INLINE inline Lanes min(const Lanes& a, const Lanes& b) { return zip(a, b, kSmaller); }
EA_INLINE inline Lanes max(const Lanes& a, const Lanes& b) { return zip(a, b, kLarger); }
EA_INLINE inline Lanes reciprocal(const Lanes& a) {
  return zip(a, a, [](Register x, Register) EA_INLINE { return reciprocal(x); });
}
EA_INLINE inline Lanes abs(const Lanes& a) { return max(a, 0.0f - a); }

/// The lanes where a <= b, which is false if either is not a number.
EA_INLINE inline Mask at_most(Register a, Register b) {
#if EA_VECTOR_BITS == 512
  return _mm512_cmp_ps_mask(a, b, _CMP_LE_OQ);
#elif EA_VECTOR_BITS == 256
  return _mm256_movemask_ps(_mm256_cmp_ps(a, b, _CMP_LE_OQ));
#else
  const Integers bits = (a <= b) & Integers{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
#endif
}

EA_INLINE inline Mask at_most(const Lanes& a, const Lanes& b) {
  Mask mask = 0;
  unroll<0, kRegisters>([&](auto i)
                            EA_INLINE { mask |= at_most(a.part[i], b.part[i]) << i * kWidth; });
  return mask;
}

/// `a` in the lanes of `mask`, and `b` in the others.
EA_INLINE inline Register select(Mask mask, Register a, Register b) {
#if EA_VECTOR_BITS == 512
  return _mm512_mask_blend_ps(mask, b, a);
#else
  Integers bit{};
  unroll<0, kWidth>([&](auto i) EA_INLINE { bit[int{i}] = 1 << i; });
  return (bit & static_cast<int>(mask)) != 0 ? a : b;
#endif
}

EA_INLINE inline Lanes select(Mask mask, const Lanes& a, const Lanes& b) {
  Lanes result;
  unroll<0, kRegisters>(
      [&](auto i) EA_INLINE { result.part[i] = select(mask >> i * kWidth, a.part[i], b.part[i]); });
  return result;
}

EA_INLINE inline Register square_root(Register x) {
#if EA_VECTOR_BITS == 512
  return _mm512_maskz_sqrt_ps(kAllLanes, x);
#elif EA_VECTOR_BITS == 256
  return _mm256_sqrt_ps(x);
#else
  return Register{std::sqrt(x[0]), std::sqrt(x[1]), std::sqrt(x[2]), std::sqrt(x[3])};
#endif
}

/// About the largest relative error of an `inverse_root` that is not refined.
constexpr float kRootError = EA_VECTOR_BITS == 256 ? 0x1p-12f : 0x1p-14f;

/// 1 / sqrt(x), to 12 bits or more; or to all of them if `kRefined`.
template <bool kRefined = false>
EA_INLINE inline Register inverse_root(Register x) {
#if EA_VECTOR_BITS == 512
  const Register y = _mm512_maskz_rsqrt14_ps(kAllLanes, x);
#elif EA_VECTOR_BITS == 256
  const Register y = _mm256_rsqrt_ps(x);
#else
  const Register y = 1 / square_root(x);
#endif
  return kRefined && EA_VECTOR_BITS > 128 ? y * (1.5f - 0.5f * x * y * y) : y;
}

EA_INLINE inline Lanes inverse_root(const Lanes& x) {
  return zip(x, x, [](Register part, Register) EA_INLINE { return inverse_root<false>(part); });
}

/// Combines the lanes into as many as one register holds.
template <class Operation>
EA_INLINE inline Register narrow(const Lanes& a, Operation operation) {
  Register all = a.part[0];
  unroll<1, kRegisters>([&](auto i) EA_INLINE { all = operation(a.part[i], all); });
  return all;
}

/// Combines all lanes.
template <class Operation>
EA_INLINE inline float fold(const Lanes& a, Operation operation) {
  return trees::fold(narrow(a, operation), operation);
}

/// Combines neighbouring lanes: those of `a` for the lower half of the result, and `b` for the
/// upper. With AVX2 that holds within each half of a register.
EA_INLINE inline Register fold_neighbours(Register a, Register b, auto operation) {
#if EA_VECTOR_BITS == 512
  return operation(
      __builtin_shufflevector(a, b, 0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30),
      __builtin_shufflevector(a, b, 1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31));
#elif EA_VECTOR_BITS == 256
  return operation(__builtin_shufflevector(a, b, 0, 2, 8, 10, 4, 6, 12, 14),
                   __builtin_shufflevector(a, b, 1, 3, 9, 11, 5, 7, 13, 15));
#else
  return operation(__builtin_shufflevector(a, b, 0, 2, 4, 6),
                   __builtin_shufflevector(a, b, 1, 3, 5, 7));
#endif
}

/// Combines the lanes of each row into one lane of the result. Rows are paired as they shrink.
EA_INLINE inline Lanes fold_rows(Register (&rows)[kLanes], auto operation) {
  constexpr int kRounds = kWidth == 16 ? 4 : 2;
  unroll<0, kRounds>([&](auto round) EA_INLINE {
    unroll<0, (kLanes / 2 >> round)>([&](auto i) EA_INLINE {
      rows[i] = fold_neighbours(rows[2 * i], rows[2 * i + 1], operation);
    });
  });
#if EA_VECTOR_BITS == 256
  unroll<0, 2>([&](auto i) EA_INLINE {
    rows[i] = operation(Register(_mm256_permute2f128_ps(rows[2 * i], rows[2 * i + 1], 0x20)),
                        Register(_mm256_permute2f128_ps(rows[2 * i], rows[2 * i + 1], 0x31)));
  });
#endif
  Lanes result;
  unroll<0, kRegisters>([&](auto i) EA_INLINE { result.part[i] = rows[i]; });
  return result;
}

/// Kahan's sum: `lost` keeps what rounding has taken from `sum`, for the next addition.
template <class T>
EA_INLINE inline void add_compensated(T& sum, T& lost, T term) {
  const T before = sum;
  term += lost;
  sum += term;
  lost = term - (sum - before);
}

template <class T>
EA_INLINE inline T squared_length(const T (&v)[3], const T& plus) {
  return plus + v[0] * v[0] + v[1] * v[1] + v[2] * v[2];
}

/// A vector's length is within a third of this times the `sum_of_sizes` of its parts.
constexpr double kLengthOverSizes = 0.7;

template <class Vector>
EA_INLINE inline Vector sum_of_sizes(const Vector (&v)[3]) {
  using Bits = decltype(v[0] > 0);
  const auto size = [&](int i) EA_INLINE { return Vector(Bits(v[i]) & ~Bits(-Vector{})); };
  return size(0) + size(1) + size(2);
}

/// Within a quarter of the length, and without the squares that could overflow.
EA_INLINE inline Lanes rough_length(const Lanes* v) {
  return 0.7f * (abs(v[0]) + abs(v[1]) + abs(v[2]));
}

}  // namespace
}  // namespace epocharray::trees::gravity
