#pragma once

#include "sim/job/faults.h"

namespace epocharray::sim {

/// The victims of one fault, and for how long it lasts.
struct Blow {
  Cluster& cluster;
  Faults& faults;
  Random& random;
  Machine& machine;
  Node& node;  ///< On `machine`.
  Machine& other;
  Duration duration;
};

struct FaultKind {
  enum Class {
    slowness,      ///< Must not cause an abort.
    outage,        ///< Of one machine, which comes back with its disks.
    joint_outage,  ///< Of several machines, or of the ledger.
    loss,          ///< Of one machine's disks.
    ledger_loss,   ///< Of all its members, and of the disks of `machines_lost` machines.
    rot,           ///< Of some bytes on them.
  };
  const char* name;
  Class of;
  void (*strike)(const Blow&);
  /// Whether a job must finish even if this is never undone.
  bool may_stay = false;
  /// For a `ledger_loss`: how many machines the reopenings must do without.
  int machines_lost = 0;
};

/// All that the nemesis can draw from. The first is a slowness, and so is always allowed.
std::vector<FaultKind> all_fault_kinds();

}  // namespace epocharray::sim
