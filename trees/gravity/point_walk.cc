#include "trees/gravity/point_walk.h"

#include <cmath>

#include "trees/gravity/spline.h"

namespace epocharray::trees::gravity {

std::pair<double, double> pair_field(Kernel kernel, double squared, double length) {
  if (squared + length == 0) return {};
  if (kernel == Kernel::plummer) {
    const double inverse = 1 / std::sqrt(squared + length * length);
    return {inverse, power<3>(inverse)};
  }
  const double distance = std::sqrt(squared), r = std::max(distance, kSplineReach * length);
  const SplineFactors<1, double> factors(distance / r);
  return {factors.of[0] / r, factors.of[1] / power<3>(r)};
}

std::vector<CellImage> whole_tree(const CellCache& cells, std::span<const Cell> roots) {
  std::vector<CellImage> sources;
  for (int image = 0; image < std::ssize(cells.shifts()); ++image) {
    for (const Cell& root : roots) sources.push_back({&root, image});
  }
  return sources;
}

PointWalker point_walker_for([[maybe_unused]] InstructionSet instructions) {
#ifdef __x86_64__
  if (instructions == InstructionSet::avx512) return &walk_points<512>;
  if (instructions == InstructionSet::avx2) return &walk_points<256>;
#endif
  return &walk_points<128>;
}

}  // namespace epocharray::trees::gravity
