// Compiled once for each instruction set.
#include "trees/gravity/kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstddef>
#include <numeric>
#include <vector>

#include "trees/gravity/point_walk.h"
#include "trees/gravity/target_cells.h"
#include "trees/gravity/tuning.h"

#include "trees/simd/target_begin.h"

#include "trees/gravity/simd/descent.h"

namespace epocharray::trees::gravity {
namespace {

Kernels* new_descent(TreeReader& tree, const Settings& settings, std::span<std::byte> memory) {
  return new Descent(tree, settings, memory);
}

}  // namespace
}  // namespace epocharray::trees::gravity

#include "trees/simd/target_end.h"

namespace epocharray::trees::gravity {

template <>
std::unique_ptr<Kernels> make_kernels<EA_VECTOR_BITS>(TreeReader& tree, const Settings& settings,
                                                      std::span<std::byte> memory) {
  return std::unique_ptr<Kernels>(new_descent(tree, settings, memory));
}

}  // namespace epocharray::trees::gravity
