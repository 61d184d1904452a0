// The key through which the controller of the launchers' own etcd (ledger/agent/controller.h) tells
// launchers and workers how that etcd stands. A site's etcd has the key too, and it never changes.
#pragma once

#include <algorithm>

#include "io/ledger.h"

namespace epocharray {

/// Each host has a voter, up to five. But two voters would be less safe than one. Four survive no
/// more losses than three do, but a silent one of four can be removed without any risk.
inline int wanted_voters(int hosts) { return hosts < 3 ? 1 : std::min(hosts, 5); }

struct EtcdMember {
  uint64_t id = 0;
  std::string host;
  /// It is catching up, and has no vote yet.
  bool learner = false;
  bool operator==(const EtcdMember&) const = default;
};

struct ClusterStatus {
  std::vector<EtcdMember> members;
  /// How many more voters could be lost without losing the quorum.
  int tolerance = 0;
  int healthy_voters = 0;
  /// A voter is down or was removed, and a spare host is to take its place.
  bool replacing = false;
  /// The controller is changing the members, or is about to, and expects that to succeed.
  bool reconfiguring = false;
  /// The ledger was made without an answer from every host, and most have yet to join it.
  bool tentative = false;
  /// A worker's disk records a later commit than the ledger does. Only a rebuilding mends that.
  bool outdated = false;
  /// The Raft term of the controller that wrote this.
  uint64_t term = 0;
  bool operator==(const ClusterStatus&) const = default;
};

/// The result of a linearizable read.
struct StatusReading {
  ClusterStatus status;
  /// Of the key's last change; 0 if there is no such key.
  uint64_t revision = 0;
  /// Of etcd as a whole.
  uint64_t latest_revision = 0;
  uint64_t term = 0;

  /// Whether a controller of the present term wrote it.
  bool is_current() const { return status.term == term; }

  Ledger::Tolerance fault_tolerance(int machines) const {
    using enum Ledger::Tolerance;
    if (status.outdated) return not_yet;
    // Each new term may mean that a leader was lost, before its controller could say so.
    if (status.tolerance <= int64_t(term - status.term))
      return is_current() && !status.reconfiguring ? wants_machine : not_yet;
    // The voter that is being replaced counts, so that a first loss makes no commit wait.
    return status.healthy_voters + status.replacing < wanted_voters(machines) ? growing : enough;
  }
};

}  // namespace epocharray
