// From the options of `nbody` and its input's header to what the integrator needs.
#pragma once

#include "trees/tasks/tasks.h"

namespace epocharray::trees {

struct NbodySetup {
  /// Throws UsageError if the options contradict each other or the header.
  /// A run that `has_begun` is not asked about a doubtful softening: version 0.1 did not ask, and
  /// `begin_task` refuses any other forces than those that the run began with.
  NbodySetup(const NbodyTask& task, const OpenedInputs& opened, bool has_begun);

  /// For a comoving run, once the bodies are loaded. If the header's units did not give H0, it
  /// follows from their density. Returns what the user should be told, if anything.
  std::optional<std::string> derive_hubble_constant(double total_mass, const Space& space);

  /// Collective, straight after `begin_task`. Throws UsageError if the run began with other steps.
  void agree_on_stepping(Job& job);

  /// The time of a *moment*, which is a redshift in a comoving run.
  double time_of(double moment) const;

  gravity::Physics physics;
  gravity::Goal goal;
  /// For a goal that has a time. A run of so many steps has only global ones.
  gravity::Stepping stepping = gravity::Stepping::global;
  std::vector<double> snapshot_at;  ///< Distinct moments, in the order of the run.
  bool is_periodic = false;
  TableHeader header;  ///< For the outputs, at the time of the start.
  std::vector<std::string> explanation;

 private:
  void choose_steps(const NbodyTask& task);
  void order_snapshots(const NbodyTask& task);
};

/// All that a resumed run must have in common with the run that it continues.
std::string describe(const gravity::Physics& physics);

}  // namespace epocharray::trees
