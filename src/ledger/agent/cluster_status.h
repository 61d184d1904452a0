// The key through which the controller of the launchers' own etcd (ledger/agent/controller.h) tells
// launchers and workers which members that etcd has, and how many losses it would survive.
#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "io/ledger.h"

namespace epocharray {

constexpr int kMostVoters = 5;
/// Only a live ledger takes a job back to a checkpoint. So with --may-go-back it outlasts three
/// losses at once, if there are enough hosts.
constexpr int kMostVotersToGoBack = 7;

inline int most_voters(int hosts, bool wants_seven) {
  return wants_seven && hosts >= kMostVotersToGoBack ? kMostVotersToGoBack : kMostVoters;
}

/// How many voters the ledger should have: one for each host, up to the most. Two hosts get one
/// voter, since two voters would be less safe than one. Four voters survive no more losses than
/// three, but a silent one of four can be removed without any risk.
inline int wanted_voters(int hosts, bool wants_seven = false) {
  return hosts < 3 ? 1 : std::min(hosts, most_voters(hosts, wants_seven));
}

struct EtcdMember {
  uint64_t id = 0;
  std::string host;
  /// It is catching up, and has no vote yet.
  bool learner = false;
  /// As its launcher has told the controller. etcd itself does not know it.
  std::string rack;
  bool operator==(const EtcdMember&) const = default;
};

/// Hosts without a rack share none.
inline int count_in_rack(const std::vector<EtcdMember>& members, const std::string& rack) {
  return rack.empty() ? 0 : int(std::ranges::count(members, rack, &EtcdMember::rack));
}

struct ClusterStatus {
  std::vector<EtcdMember> members;
  /// How many more voters could be lost without losing the quorum.
  int tolerance = 0;
  int healthy_voters = 0;
  /// The hosts of the other voters.
  std::set<std::string> hosts_down;
  /// A voter is down or was removed, and a spare host is to take its place.
  bool replacing = false;
  /// A voter is being moved out of a rack that has most of them.
  bool spreading = false;
  /// The controller is changing the members, or is about to, and expects that to succeed.
  bool reconfiguring = false;
  /// The ledger was created with --new while some hosts were silent, and a majority of the hosts
  /// has not joined it yet.
  bool tentative = false;
  /// It was created for a job with --may-go-back.
  bool wants_seven = false;
  /// The Raft term of the controller that wrote this.
  uint64_t term = 0;
  bool operator==(const ClusterStatus&) const = default;
};

/// The result of a linearizable read.
struct StatusReading {
  ClusterStatus status;
  /// The revision of the status key's last change; 0 if there is no such key.
  uint64_t revision = 0;
  /// The revision of etcd as a whole.
  uint64_t latest_revision = 0;
  uint64_t term = 0;

  /// Whether the controller of the present Raft term wrote the status.
  bool is_current() const { return status.term == term; }

  Ledger::Tolerance fault_tolerance(int machines) const {
    using enum Ledger::Tolerance;
    // Each Raft term since the status was written may mean that a leader was lost, which its own
    // controller could not record. So the tolerance counts as one less for each such term.
    if (status.tolerance <= int64_t(term - status.term))
      return is_current() && !status.reconfiguring ? wants_machine : not_yet;
    if (status.spreading) return growing;
    // A voter that is being replaced counts as healthy here, so that no commit waits after a first
    // loss.
    const int wanted = wanted_voters(machines, status.wants_seven);
    return status.healthy_voters + status.replacing < wanted ? growing : enough;
  }

  /// The controller may take seconds to notice a loss, and the job may recover sooner. So if a
  /// generation's first commit would rely on voters outside its `machines`, the root swaps in the
  /// status that this returns, which makes commits wait. The controller can replace that only with
  /// what it has found out since.
  std::optional<ClusterStatus> doubt(const std::set<std::string>& machines) const {
    const auto outside = std::ranges::count_if(status.members, [&](const EtcdMember& member) {
      return !member.learner && !machines.contains(member.host) &&
             !status.hosts_down.contains(member.host);
    });
    if (outside < status.tolerance || wanted_voters(int(machines.size())) == 1) return std::nullopt;
    ClusterStatus doubted = status;
    doubted.tolerance = 0;
    doubted.reconfiguring = true;
    return doubted;
  }
};

}  // namespace epocharray
