#pragma once

#include <map>
#include <set>
#include <utility>

#include "sim/world.h"

namespace epocharray::sim {

enum class MachineId : int {};
/// The ledger is reached over the network too, and can be cut off like any machine.
constexpr MachineId kLedgerMachine{-1};

/// Which machine's packets reach which, and how fast. A machine always reaches itself.
class Links {
 public:
  Links(World& world, Duration typical_latency) : world_(world), typical_(typical_latency) {}

  /// One direction only. Cuts are counted, so that faults can overlap and be undone one by one.
  void cut(MachineId from, MachineId to) { cuts_.insert({from, to}); }
  void heal(MachineId from, MachineId to);
  /// A machine without power answers nothing, not even with a refusal.
  void set_power(MachineId machine, bool on);
  /// Holds up all that a machine sends to others.
  void set_extra_delay(MachineId from, Duration delay) { extra_delay_[from] = delay; }

  /// Faults on the way into a machine that let heartbeats through.
  struct Filter {
    bool drops_new_connections = false;  ///< A firewall. The machine can still connect to others.
    bool drops_large_packets = false;    ///< A wrong MTU.
  };
  Filter& filter(MachineId machine) { return filters_[machine]; }

  /// Faults of a machine's link, both ways, that let everything through in the end.
  struct Sickness {
    uint64_t loss_percent = 0;  ///< A lost message is sent again, after ever longer pauses.
    uint64_t bytes_per_s = 0;   ///< 0 is no limit.
  };
  Sickness& sickness(MachineId machine) { return sicknesses_[machine]; }

  /// No write from another machine arrives at this one before that time, on any connection.
  Duration& writes_held_until(MachineId machine) { return writes_held_until_[machine]; }

  /// Until that time the machine's kernel stands still, and acknowledges nothing.
  Duration& frozen_until(MachineId machine) { return frozen_until_[machine]; }

  bool reaches(MachineId from, MachineId to) const;
  bool can_connect(MachineId from, MachineId to) const;
  bool is_too_large(MachineId from, MachineId to, size_t bytes) const;
  Duration latency(MachineId from, MachineId to);
  /// How long these bytes wait for narrow links, behind those that were sent before.
  Duration time_in_queues(MachineId from, MachineId to, size_t bytes);

 private:
  World& world_;
  Duration typical_;
  std::multiset<std::pair<MachineId, MachineId>> cuts_;
  std::set<MachineId> without_power_;
  std::map<MachineId, Duration> extra_delay_;
  std::map<MachineId, Filter> filters_;
  std::map<MachineId, Sickness> sicknesses_;
  std::map<MachineId, Duration> busy_until_;
  std::map<MachineId, Duration> writes_held_until_;
  std::map<MachineId, Duration> frozen_until_;
};

}  // namespace epocharray::sim
