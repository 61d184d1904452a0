// Promise 1 at every step: the ledger may be lost at any moment, and the disks must then do.
#pragma once

#include "sim/job/ledger_loss.h"

namespace epocharray::sim {

/// Checks that each commit which an opening could choose is whole. It changes nothing in the run.
class OpeningAudit {
 public:
  explicit OpeningAudit(Cluster& cluster) : cluster_(cluster) {}

  /// Call it after each event. Whether a disk that it watches has changed since the last call.
  bool is_due();
  /// `may_lack_a_machine` is false if one has been lost already.
  void look(bool may_lack_a_machine);

 private:
  /// Returns whether any summary has changed.
  bool update();
  void open_without(const Machine* absent);

  Cluster& cluster_;
  // By node:
  std::vector<uint64_t> changes_;
  std::vector<DiskSummary> disks_;
  std::vector<std::optional<CommitId>> last_prepared_;
};

}  // namespace epocharray::sim
