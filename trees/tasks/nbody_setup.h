// From the options of `nbody` and its input's header to what the integrator needs.
#pragma once

#include "trees/tasks/tasks.h"

namespace epocharray::trees {

struct NbodySetup {
  /// Throws UsageError if the options contradict each other or the header.
  /// The `next_saved_phase` tells whether the run has begun. It is then not asked about a doubtful
  /// softening, nor about missing matter if an earlier version began it: those did not ask, and
  /// `begin_task` refuses any other forces than those that the run began with.
  NbodySetup(const NbodyTask& task, const OpenedInputs& opened,
             const std::optional<std::string>& next_saved_phase);

  /// For a comoving run, once the bodies are loaded. If the header's units did not give H0, it
  /// follows from their density. Returns what the user should be told, if anything. Throws
  /// UsageError if their masses are not the universe's, unless the user has chosen that.
  std::optional<std::string> derive_hubble_constant(double total_mass, const Space& space);

  /// Collective, straight after `begin_task`. A resumed run keeps the steps that it began with.
  /// Throws UsageError if the task asks for others.
  void agree_on_stepping(Job& job, const NbodyTask& task);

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

  /// `goal`, unless that counts steps of --dt, of which an earlier command has shortened some.
  gravity::Goal goal_for(const gravity::Leapfrog& run) const;

 private:
  double time_after(std::uint64_t steps) const;
  void choose_steps(const NbodyTask& task);
  void order_snapshots(const NbodyTask& task);

  std::optional<double> end_of_steps_;  // Of --steps and --dt.
  bool allows_partial_matter_ = false;
};

/// All that a resumed run must have in common with the run that it continues.
std::string describe(const gravity::Physics& physics);

}  // namespace epocharray::trees
