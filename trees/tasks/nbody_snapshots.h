// The names of the snapshots of `nbody`, and checks that they do no harm to its input or to other
// runs' snapshots.
#pragma once

#include "trees/tasks/tasks.h"

namespace epocharray::trees {

/// run.h5 gives run_000100.h5.
Destination snapshot_after(const Destination& output, std::uint64_t step);
/// run.h5 gives run_t0.5.h5, or run_z0.5.h5 in a comoving run, whose moments are redshifts.
Destination snapshot_at(const Destination& output, double moment, bool is_comoving);

/// The snapshots that a run may write.
struct SnapshotSeries {
  Destination output;
  std::uint64_t every = 0;
  std::uint64_t first_step = 1, last_step = UINT64_MAX;
  std::vector<double> moments;
  bool is_comoving = false;

  /// `name` must be spelled as `output` is.
  bool has(const std::string& name) const;
  /// Those that exist, in the order of their names.
  std::vector<std::string> existing(const Job& job) const;
  std::string description() const;
};
/// Why a run does not begin while these snapshots exist. Empty if there are none.
std::string refusal_to_replace(const std::vector<std::string>& snapshots);

/// These throw UsageError. Each snapshot is checked when it is due, but the second finds out at the
/// start.
void check_snapshot_keeps_input(const Destination& snapshot, const TableReader& input);
void check_snapshots(const NbodyTask& task, const TableReader& input, bool is_comoving);

}  // namespace epocharray::trees
