// Whole computations, from a table to a table: what the command line and Python both call.
// Collective, and called between phases. A row that can't be used is named, and leaves no trace.
#pragma once

#include "trees/files/output.h"
#include "trees/gravity/simulation.h"
#include "trees/tasks/inputs.h"

namespace epocharray::trees {

struct KnnTask {
  PointInput queries;
  /// Without a name, the queries are searched among themselves.
  PointInput references;
  int k = 8;
  bool kth_only = false;
  /// Gets `ids` and `distances`, nearest first, in the order of the queries.
  Destination output;
  InputOptions input;
};

struct KnnOutcome {
  std::uint64_t rows = 0;
  bool in_degrees = false;  ///< The points were directions, and the distances are angles.
  std::uint64_t skipped_rows = 0;
};
KnnOutcome run_knn(Job& job, const KnnTask& task);

struct NbodyTask {
  PointInput bodies;
  gravity::Simulation simulation;  ///< Its own gravitational constant is not used.
  /// If it has a name, it gets the final `point_columns()`, in the order of the input.
  Destination output;
  InputOptions input;
  /// By default it follows from the input's units, and is 1 if that has none.
  std::optional<double> gravitational_constant;
};

struct NbodyOutcome {
  std::uint64_t rows = 0;
  double gravitational_constant = 1;
};
NbodyOutcome run_nbody(Job& job, const NbodyTask& task);

}  // namespace epocharray::trees
