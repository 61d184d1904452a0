// Loads the ids and positions of some points into the lanes of vectors.
//
// Compiled once for each instruction set: include it after simd/target_begin.h.
#pragma once

#include "trees/simd/reals.h"

namespace epocharray::trees {
namespace {

/// The first bytes of a Point, and of a SourcePoint.
struct PointHead {
  std::uint64_t id;
  Position position;
};
static_assert(offsetof(Point, position) == offsetof(PointHead, position) &&
              offsetof(SourcePoint, position) == offsetof(PointHead, position));

struct PointsInLanes {
  Words id;
  Reals position[3];
};

/// Two adjacent words of each point, starting at `word`, from every second lane on from `first`.
[[gnu::always_inline]] inline Reals load_pairs(const void* const (&points)[kLanes],
                                               std::size_t first, std::size_t word) {
  using Pair = double __attribute__((vector_size(16)));
  const auto pair = [&](std::size_t lane) {
    Pair result;
    __builtin_memcpy(&result, static_cast<const char*>(points[first + lane]) + 8 * word, 16);
    return result;
  };
#if EA_VECTOR_BITS == 512
  Reals all = _mm512_maskz_broadcast_f64x2(0xff, pair(0));
  all = _mm512_mask_broadcast_f64x2(all, 0x0c, pair(2));
  all = _mm512_mask_broadcast_f64x2(all, 0x30, pair(4));
  return _mm512_mask_broadcast_f64x2(all, 0xc0, pair(6));
#elif EA_VECTOR_BITS == 256
  return _mm256_insertf128_pd(_mm256_castpd128_pd256(pair(0)), pair(2), 1);
#else
  return pair(0);
#endif
}

/// Takes the lanes `kFirst`, `kFirst` + 2, ... of `a` and `b` in turn.
template <int kFirst>
[[gnu::always_inline]] inline Reals interleave(Reals a, Reals b) {
  constexpr int i = kFirst, j = kFirst + kLanes;
#if EA_VECTOR_BITS == 512
  return __builtin_shufflevector(a, b, i, j, i + 2, j + 2, i + 4, j + 4, i + 6, j + 6);
#elif EA_VECTOR_BITS == 256
  return __builtin_shufflevector(a, b, i, j, i + 2, j + 2);
#else
  return __builtin_shufflevector(a, b, i, j);
#endif
}

/// `point_of(lane)` points at something that begins with a PointHead. Gather instructions would
/// take several times as long.
[[gnu::always_inline]] inline PointsInLanes load_points(auto point_of) {
  const void* points[kLanes];
#pragma GCC unroll 8
  for (std::size_t lane = 0; lane < kLanes; ++lane) points[lane] = point_of(lane);
  const Reals even[2] = {load_pairs(points, 0, 0), load_pairs(points, 0, 2)};
  const Reals odd[2] = {load_pairs(points, 1, 0), load_pairs(points, 1, 2)};
  return {Words(interleave<0>(even[0], odd[0])),
          {interleave<1>(even[0], odd[0]), interleave<0>(even[1], odd[1]),
           interleave<1>(even[1], odd[1])}};
}

}  // namespace
}  // namespace epocharray::trees
