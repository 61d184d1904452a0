// Whole computations, from a table to a table: what the command line and Python both call.
// Collective, and called between phases. If a row can't be used, the error names it, and the task
// leaves no array or file behind.
#pragma once

#include "trees/files/output.h"
#include "trees/gravity/simulation.h"
#include "trees/tasks/given_cosmology.h"
#include "trees/tasks/inputs.h"

namespace epocharray::trees {

struct KnnTask {
  PointInput queries;
  /// Without a name, the queries are searched among themselves.
  PointInput references;
  int k = 8;
  bool kth_only = false;
  /// Gets `ids` and `distances`, nearest first, in the order of the queries. The columns that the
  /// inputs `keep` follow, as for MatchTask.
  Destination output;
  InputOptions input;
};

struct KnnOutcome {
  std::uint64_t rows = 0;
  bool in_degrees = false;  ///< The points were directions, and the distances are angles.
  std::uint64_t skipped_rows = 0;
};
KnnOutcome run_knn(Job& job, const KnnTask& task);

/// Its members are the options of `epocharray nbody`, which docs/nbody.md explains.
struct NbodyTask {
  PointInput bodies;
  InputOptions input;
  /// By default it follows from the input's units, and is 1 if the input has no units.
  std::optional<double> gravitational_constant;
  /// One length, or one for each kind of particle. By default the header's, or else 0.
  std::vector<double> softening;
  /// "plummer" or "spline". By default that of the run that wrote the input, or else the spline if
  /// the lengths come from the header.
  std::string kernel;
  /// By default that of the run that wrote the input, if any. So is `step_accuracy`.
  std::optional<double> accuracy;
  /// Space does not expand, although the header has a cosmology.
  bool is_static = false;
  GivenCosmology cosmology;
  /// Runs although the bodies lack a snapshot's gas, or don't add up to its Omega_m. It is off
  /// since the forces are then wrong (journal/bugs/cosmological-run-leaves-out-the-gas.md).
  bool partial_matter = false;

  /// Without any of these three, it takes one step. With `steps` and an end, the steps are equal.
  std::optional<std::uint64_t> steps;
  std::optional<double> until;
  std::optional<double> to_redshift;
  /// In a comoving run, a step in ln a. By default the accelerations choose each step.
  std::optional<double> dt;
  std::optional<double> step_accuracy;
  /// On the way to an end, each body takes its own steps by default, so that one hard orbit does
  /// not set the pace of all. This insists on that: it refuses to resume a run with global steps.
  bool individual_steps = false;
  /// All bodies take the shortest step that any needs. Beside a hard orbit, that keeps the others'
  /// energy better. It is off since it takes up to 100 times as many forces. Turn it on to check a
  /// result (journal/individual-steps.md).
  bool global_step = false;

  /// If it has a name, it gets the final bodies, in the order of the input.
  Destination output;
  /// Unless it is 0, NAME.EXT is also written as NAME_STEP.EXT after every so many steps.
  std::uint64_t snapshot_every = 0;
  /// It is also written as NAME_tTIME.EXT at these times, or in a comoving run as
  /// NAME_zREDSHIFT.EXT at these redshifts. Without `steps` or an end, the last of them is the end.
  std::vector<double> snapshot_at;
  /// Snapshots may replace what has their names. It is off since those may be all that is left of
  /// another run (journal/bugs/continued-run-replaces-the-earlier-snapshots.md).
  bool overwrite = false;
  bool with_forces = false;
  /// Leaves the bodies in the store, so that a resumed run can take more steps.
  bool keeps_bodies = false;
  /// As Simulation::Report.
  std::function<void(const gravity::Totals& totals, bool is_comoving)> report = nullptr;
};

struct NbodyOutcome {
  std::uint64_t rows = 0;
  double gravitational_constant = 1;
  bool is_comoving = false;
  gravity::Totals first, last;
  double worst_energy_change = 0;
  std::uint64_t skipped_rows = 0;
  std::uint64_t individual_forces = 0;  ///< As in Simulation.
};
NbodyOutcome run_nbody(Job& job, const NbodyTask& task);

}  // namespace epocharray::trees
