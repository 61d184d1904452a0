// The loss of every member of the ledger, and the operator who then reopens the store.
#pragma once

#include "recovery/reopen/reopen.h"
#include "sim/job/cluster.h"

namespace epocharray::sim {

DiskSummary summarize(const SimDisk& disk, const std::string& name);
inline DiskSummary summarize(const Node& node) { return summarize(node.disk, node.name); }

/// Does what the launchers do for `--rebuild-ledger`, with the same functions. Call it from outside
/// any process.
class Operator {
 public:
  explicit Operator(Cluster& cluster) : cluster_(cluster) {}

  /// From now on no call reaches the ledger.
  void lose_ledger();

  /// Stops the workers of all machines that are left but `absent`, makes a new ledger from their
  /// disks, and starts them on it. Throws the plan's refusal. The workers of `absent` go on, and
  /// never see the new ledger.
  ReopenPlan reopen(const Machine* absent = nullptr);
  /// If that is refused, tries all machines, and then all but each one in turn. Fails the run if
  /// none of that works.
  void reopen_somehow(const Machine* absent);
  /// Restarts the processes that belong to an older ledger.
  void restart_old_workers();

 private:
  Cluster& cluster_;
};

}  // namespace epocharray::sim
