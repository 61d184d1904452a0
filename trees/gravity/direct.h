// Direct summation in float64, to check the solver against. The two share no code.
#pragma once

#include <span>
#include <vector>

#include "trees/gravity/settings.h"
#include "trees/point.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees::gravity {

struct ProbeGroup {
  static constexpr std::size_t kProbes = 8;

  std::uint64_t id[kProbes];
  double position[3][kProbes];
  double sum[4][kProbes];
};

/// DirectSum's inner loop, for each InstructionSet.
template <int VectorBits>
void add_directly(ProbeGroup& group, std::span<const Point> sources, double softening_squared);

/// The forces of any number of points on a few probes. Not thread-safe.
class DirectSum {
 public:
  /// For each probe: the acceleration, and then the potential.
  static constexpr std::size_t kValues = 4;

  /// A source with a probe's id is that probe, and does not act on it.
  DirectSum(std::span<const Point> probes, double softening,
            InstructionSet instructions = instruction_sets().back());

  void add(std::span<const Point> sources);
  /// kValues for each probe. The sums of several DirectSums can be added up.
  std::vector<double> sums() const;

 private:
  void (*add_to_group_)(ProbeGroup&, std::span<const Point>, double);
  std::vector<ProbeGroup> groups_;
  std::size_t probes_;
  double softening_squared_;
};

/// Statistics of |error| / |acceleration|.
struct ForceErrors {
  double rms = 0;
  double median = 0;
  double p99 = 0;
  double worst = 0;
};

/// `exact` is as DirectSum::sums gives it.
ForceErrors compare(std::span<const Force> forces, std::span<const double> exact);

}  // namespace epocharray::trees::gravity
