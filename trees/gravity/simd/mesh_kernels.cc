// Compiled once for each instruction set.
#include <algorithm>
#include <bit>
#include <cmath>

#include "base/check.h"
#include "trees/gravity/mesh/kernels.h"
#include "trees/gravity/softening.h"
#include "trees/gravity/tuning.h"

#include "trees/simd/target_begin.h"

#include "trees/gravity/simd/doubles.h"
#include "trees/gravity/simd/short_range.h"
#include "trees/gravity/simd/stencil.h"

namespace epocharray::trees::gravity {
namespace {

template <Kernel kKernel>
ShortRange sum_pairs_with(const PairLaw& law, const FloatPoints& targets, std::size_t first,
                          const FloatPoints& sources) {
  ShortRange result{};
  for (int lane = 0; lane < kLanes && first + lane < targets.count; lane += kWidth) {
    ShortRangeSum<kKernel> sum(law, targets, first + lane, /*is_lone=*/false);
    sum.add(sources);
    sum.template store<kWidth>(result, lane);
  }
  return result;
}

template <Kernel kKernel>
ShortRange sum_lone_pairs_with(const PairLaw& law, const FloatPoints& targets, std::size_t first,
                               const FloatPoints& sources) {
  ShortRange result{};
  for (int lane = 0; lane < kLanes && first + lane < targets.count; ++lane) {
    ShortRangeSum<kKernel> sum(law, targets, first + lane, /*is_lone=*/true);
    sum.add_across_lanes(sources);
    sum.template store<1>(result, lane);
  }
  return result;
}

class VectorMeshKernels final : public MeshKernels {
 public:
  void deposit(std::span<const SourcePoint> points, const Position& shift, const Position& scale,
               double per_mass, Block& block) const override {
    for (const SourcePoint& point : points) {
      Position place;
      for (int axis = 0; axis < 3; ++axis)
        place[axis] = (point.position[axis] + shift[axis]) * scale[axis];
      const Stencil stencil(place);
      if (stencil.fits(block)) stencil.deposit(point.mass * per_mass, block);
    }
  }

  std::array<float, 4> interpolate(Block& block, const Position& place) const override {
    return Stencil(place).interpolate(block);
  }

  void append(std::span<const SourcePoint> points, const Position& origin, double scale,
              double per_mass, FloatPoints& to) const override {
    PointColumns<double> exact;
    exact.assign(points);
    for (int first = 0; first < exact.count; first += kDoubles) {
      unroll<0, 3>([&](auto i) EA_INLINE {
        store_rounded((load<Doubles>(exact.position[i] + first) - origin[i]) * scale,
                      &to.position[i][to.count + first]);
      });
      store_rounded(load<Doubles>(exact.mass + first) * per_mass, &to.mass[to.count + first]);
    }
    to.count += points.size();
  }

  ShortRange sum_pairs(const PairLaw& law, const FloatPoints& targets, std::size_t first,
                       const FloatPoints& sources) const override {
    return law.kernel == Kernel::spline
               ? sum_pairs_with<Kernel::spline>(law, targets, first, sources)
               : sum_pairs_with<Kernel::plummer>(law, targets, first, sources);
  }

  ShortRange sum_lone_pairs(const PairLaw& law, const FloatPoints& targets, std::size_t first,
                            const FloatPoints& sources) const override {
    return law.kernel == Kernel::spline
               ? sum_lone_pairs_with<Kernel::spline>(law, targets, first, sources)
               : sum_lone_pairs_with<Kernel::plummer>(law, targets, first, sources);
  }
};

constinit const VectorMeshKernels kMeshKernels;

}  // namespace
}  // namespace epocharray::trees::gravity

#include "trees/simd/target_end.h"

namespace epocharray::trees::gravity {

template <>
const MeshKernels& mesh_kernels<EA_VECTOR_BITS>() {
  return kMeshKernels;
}

}  // namespace epocharray::trees::gravity
