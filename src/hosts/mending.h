// Decides, without any I/O, the next change to the members of the launchers' own etcd.
#pragma once

#include <optional>
#include <span>

#include "ledger/bulletin.h"

namespace epocharray {

struct MemberHealth {
  EtcdMember member;
  /// Nothing if it answered just now.
  std::optional<Duration> silent_for;
  /// As in Mending, when it was added.
  bool on_trial = false;
};

struct MendingRules {
  int wanted_voters = 3;
  /// How long a voter may be silent before it is replaced.
  Duration patience{};
};

struct Mending {
  enum class Step { none, add, promote, remove };
  Step step = Step::none;
  /// The one that the step is about. For `add` only its host is known.
  EtcdMember member;
  /// As in Bulletin.
  bool slack = false;
  bool wants_host = false;
  /// The learner to add is on a host where one has failed. Commits don't wait for it while it is
  /// silent, and it keeps its place, so that it votes as soon as its host's trouble is over.
  bool on_trial = false;
};

/// 3, or 5 where two hosts might well be lost close together.
int wanted_voters(size_t hosts);

/// Whether `plan_mending` could have a use for spare hosts. Looking for them takes time.
bool needs_spares(std::span<const MemberHealth> members, const MendingRules& rules);

/// One member is replaced at a time, by remove, add as a learner, promote: no step raises the
/// quorum before the new member can vote. `spares` could each take a member, the best first.
/// `barred` are hosts that are up too, but on which a learner has lately come to nothing.
Mending plan_mending(std::span<const MemberHealth> members, std::span<const std::string> spares,
                     const MendingRules& rules, std::span<const std::string> barred = {});

}  // namespace epocharray
