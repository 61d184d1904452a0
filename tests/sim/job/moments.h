#pragma once

#include "sim/job/cluster.h"

namespace epocharray::sim {

/// Steps of the protocol at which a fault does the most harm. A sync takes milliseconds and a
/// recovery seconds, so faults at random times would nearly all fall into the waits.
enum class Moment {
  ping,
  claim,
  recall,
  write,
  fetch,
  drain,
  prepare,
  commit,
  confirm,
  view_change_start,
  view_change_finish,
  block_report,
  snapshot,
  repair,
  end
};
const char* name_of(Moment moment);

/// Watches the network and the ledger for those steps.
class Moments {
 public:
  /// Gets the machine that sent the message or, for a step of the ledger, that of the tree's root.
  using Action = std::function<void(Machine&)>;

  explicit Moments(Cluster& cluster);

  /// Runs `action` once, outside any process, when `skip` such moments have passed and the next one
  /// comes. At a step of the ledger, nobody has heard of it yet. It replaces any action that is
  /// still waiting.
  void at(Moment moment, uint64_t skip, Action action);
  void cancel() { action_ = nullptr; }
  /// Whether an action is still waiting for its moment.
  bool is_waiting() const { return action_ != nullptr; }

 private:
  void on_request(const std::string& head, MachineId sender);
  void on_swap(const wire::LedgerRecord& before);
  bool is_due(Moment moment);

  Cluster& cluster_;
  Moment wanted_{};
  uint64_t skip_ = 0;
  Action action_;
};

}  // namespace epocharray::sim
