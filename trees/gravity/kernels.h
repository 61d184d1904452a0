// The vector code, which exists once for each instruction set.
#pragma once

#include <memory>

#include "trees/gravity/settings.h"
#include "trees/node.h"

namespace epocharray::trees::gravity {

/// Copies of some points of the solver's tree, which need not be consecutive in it.
struct Targets {
  std::span<const Point> points;
  std::span<const std::uint64_t> indices;  ///< Of each point in the solver's tree.
  /// A tree over `points`, with tight boxes and leaves of at most kLeafPoints.
  std::span<const Node> nodes;
};

class CellCache;

/// See Solver, which chooses one of these.
class Kernels {
 public:
  virtual ~Kernels() = default;
  virtual void expect(Range points) = 0;
  virtual void expect(const Targets& targets) = 0;
  /// The points' leaves hold only that `kind`. `share` is a factor on the tolerance.
  virtual void evaluate(Range points, int kind, float share, std::span<Force> forces,
                        Work& work) = 0;
  /// The targets are all of that `kind`.
  virtual void evaluate(const Targets& targets, int kind, float share, std::span<Force> forces,
                        Work& work) = 0;
  virtual CellCache& cells() = 0;
};

/// Defined for 128 bits everywhere, and for 256 (AVX2) and 512 (AVX-512) on x86-64.
template <int VectorBits>
std::unique_ptr<Kernels> make_kernels(TreeReader& tree, const Settings& settings,
                                      std::span<std::byte> memory);

}  // namespace epocharray::trees::gravity
