#pragma once

#include "sim/job/fault_kinds.h"
#include "sim/job/moments.h"

namespace epocharray::sim {

/// Draws a scenario's faults one after another, aims each at a step of the protocol, and keeps them
/// within the scenario's severity. A fault often strikes while the last one is still in force.
class Nemesis {
 public:
  explicit Nemesis(Cluster& cluster);

  /// Whether there will be no more faults, and all have been undone.
  bool is_done() const { return left_ == 0 && faults_.are_over(); }
  /// Whether the faults so far can explain that a program got this error.
  bool explains(const Error& error) const;
  /// Whether the faults so far let the disks stand in for the ledger, and do so without any one
  /// machine.
  bool do_disks_suffice() const;
  bool do_disks_suffice_without_any_one() const;

 private:
  using Kind = FaultKind;

  void aim();
  Moment draw_moment();
  uint64_t draw_skip(Moment moment);
  void strike(Machine& involved);
  void inflict(const Kind& kind, Machine& victim);
  bool is_allowed(const Kind& kind, const Machine& victim) const;
  bool is_fully_copied() const;
  bool may_lose_ledger(const Kind& kind, const Machine& victim) const;
  int recent_losses() const;
  void note_losses(int machines);
  bool can_lose(const Machine& machine) const;
  Machine& any_machine();
  Duration draw_duration(const Kind& kind);
  bool explains_abort(std::string_view cause) const;
  bool damaged_live_file() const;
  bool inflicted(const std::string& kind) const;

  Cluster& cluster_;
  Random& random_;
  const Severity severity_;
  const Duration timeout_;
  Faults faults_;
  Moments moments_;
  std::vector<Kind> kinds_;
  uint64_t left_;
  uint64_t aims_ = 0;

  Machine& rotting_;
  std::optional<Generation> last_loss_;
  int recent_losses_ = 0;  // As of `last_loss_`.
  std::set<MachineId> struck_;
  std::map<MachineId, Duration> time_struck_;
  bool has_struck_widely_ = false;
  bool inflicted_rot_ = false;
  bool recovery_is_due_ = false;
};

}  // namespace epocharray::sim
