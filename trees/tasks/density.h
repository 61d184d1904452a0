// Densities from nearest neighbours, from a table to a table: like the tasks of tasks.h.
#pragma once

#include "trees/tasks/searches.h"

namespace epocharray::trees {

struct Process;

/// Its members are the options of `epocharray density`, which docs/searches.md explains.
struct DensityTask {
  PointInput points;
  int k = 32;
  std::string kernel = "wendland";  ///< Or "spline".
  /// Adds a point's own mass. It is off since that makes the density of random points too high, by
  /// 14 / k of it. Turn it on for the evenly spaced particles of SPH (journal/joins.md).
  bool with_self = false;
  /// Gets `density` and `smoothing_length`, in the order of the points.
  Destination output;
  InputOptions input;
};

TreeOutcome run_density(Job& job, const DensityTask& task);
/// As in in_process.h.
void run_density(const Process& process, const DensityTask& task);

}  // namespace epocharray::trees
