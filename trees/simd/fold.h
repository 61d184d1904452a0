// Reduces a vector of 32-bit lanes to one number.
//
// Compiled once for each instruction set: include it after simd/target_begin.h.
#pragma once

namespace epocharray::trees {
namespace {

/// Combines all lanes, halving their number at each step.
[[gnu::always_inline]] inline auto fold(auto all, auto combine) {
#if EA_VECTOR_BITS == 512
  const auto eight = combine(__builtin_shufflevector(all, all, 0, 1, 2, 3, 4, 5, 6, 7),
                             __builtin_shufflevector(all, all, 8, 9, 10, 11, 12, 13, 14, 15));
#elif EA_VECTOR_BITS == 256
  const auto eight = all;
#endif
#if EA_VECTOR_BITS > 128
  auto four = combine(__builtin_shufflevector(eight, eight, 0, 1, 2, 3),
                      __builtin_shufflevector(eight, eight, 4, 5, 6, 7));
#else
  auto four = all;
#endif
  four = combine(four, __builtin_shufflevector(four, four, 2, 3, 0, 1));
  return combine(four, __builtin_shufflevector(four, four, 1, 0, 3, 2))[0];
}

}  // namespace
}  // namespace epocharray::trees
