// Which change to make next to the members of the launchers' own etcd. Does no I/O.
#pragma once

#include <span>

#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// How long a new member gets to start and answer. Commits may be waiting meanwhile, so this also
/// caps the controller's timeout for a silent voter, however long the failure timeout is.
constexpr Duration kTimeToStart = std::chrono::seconds(10);

struct MemberHealth {
  EtcdMember member;
  /// Nothing if it is healthy.
  std::optional<Duration> down_for;
  /// Its launcher answers that this member is not there, or that it keeps exiting.
  bool is_gone = false;
  bool is_failing = false;
  /// Its host is being drained.
  bool is_leaving = false;
  bool leads = false;
  /// For a leaver: a spare host has not yet failed to start a member.
  bool has_successor = false;
};

struct Reconfiguration {
  enum class Step { none, wait, add, promote, remove };
  Step step = Step::none;
  /// The member that the step is about. For `add` it has no id yet.
  EtcdMember member;
  int voters = 0;
  int healthy_voters = 0;
  /// The ledger has all of its voters, but one rack has most of them.
  bool is_lopsided = false;

  /// How many more voters could be lost without losing the quorum.
  int tolerance() const { return healthy_voters - (voters / 2 + 1); }
  bool operator==(const Reconfiguration&) const = default;
};

/// The next step toward `wanted_voters`. A new member is added as a learner, and promoted once it
/// has caught up. A voter is removed after it has been down for `timeout`, or for three times that
/// while the ledger would survive another loss. `spares` are the hosts that have no member and
/// could take one, the best first.
///
/// A silent voter may only be paused. If it were removed from three, and another voter were then
/// lost, the quorum would be gone for good. So it is removed only once a fourth has a vote. So is
/// a voter that is leaving, unless no other host could take its place. It even waits for a fifth:
/// if the leader died just as the leaver has ended, the two others might not know of the removal.
///
/// If a rack has three of five voters, and the first spare's rack has at most one, a sixth is added
/// there, and then one of the three is removed.
Reconfiguration plan_reconfiguration(std::span<const MemberHealth> members,
                                     std::span<const std::string> spares, Duration timeout,
                                     const std::string& rack_of_spare = "",
                                     bool wants_seven = false);

}  // namespace epocharray
