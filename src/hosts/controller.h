// The membership controller of the launchers' own etcd. It runs in the launcher beside etcd's
// leader, so etcd's election is the only one. It changes the list of members, and writes the status
// key, in which the other launchers read that they are to start or to erase a member.
#pragma once

#include <span>

#include "hosts/ledger_env.h"

namespace epocharray {

struct MemberHealth {
  EtcdMember member;
  /// Nothing if it is healthy.
  std::optional<Duration> down_for;
  /// Its launcher answers that this member is not there, or that it keeps exiting.
  bool is_gone = false;
  bool is_failing = false;
};

/// A host that has no member, and could take one.
struct Spare {
  std::string host;
  /// Since the ledger last answered its launcher.
  Duration out_of_touch_for{};
};

struct Reconfiguration {
  enum class Step { none, wait, add, promote, remove };
  Step step = Step::none;
  /// The one that the step is about. For `add` it has no id yet.
  EtcdMember member;
  /// As in ClusterStatus.
  int tolerance = 0;
  bool operator==(const Reconfiguration&) const = default;
};

/// The next change to the members, which aims at five voters from five hosts up, and at three from
/// three. A voter may be down for `patience`, or three times that while the ledger can spare it. It
/// is replaced by remove, add as a learner, promote, so no step raises the quorum before the new
/// member can vote. `spares` has the best first. Does no I/O.
Reconfiguration plan_reconfiguration(std::span<const MemberHealth> members,
                                     std::span<const Spare> spares, Duration patience);

/// Works in the background, for one Raft term. Use it on the loop.
class Controller {
 public:
  struct Setup {
    uint64_t ledger = 0;
    uint64_t term = 0;
    Duration failure_timeout{};
    /// The hosts of --hosts, and those together with the hosts that have joined since.
    const std::vector<std::string>& listed_hosts;
    const std::vector<std::string>& known_hosts;
  };
  Controller(Loop& loop, LedgerEnv& env, const Setup& setup);

  uint64_t term() const { return setup_.term; }

 private:
  Task<> reconcile_forever();
  /// Returns whether a change is under way.
  Task<bool> reconcile();
  Task<> survey_forever();
  Task<> refresh(std::vector<std::string> hosts);

  /// For the members in `status_`, by the latest answers.
  Reconfiguration plan();
  MemberHealth judge(const EtcdMember& member);
  std::vector<Spare> find_spares() const;
  bool has_failed_before(const std::string& name) const;
  void warn_of_broken_hosts(std::span<const MemberHealth> members);
  bool most_hosts_have_joined() const;
  Task<bool> is_outdated();
  Task<> carry_out(Reconfiguration change);

  Loop& loop_;
  LedgerEnv& env_;
  EtcdApi& etcd_;
  const Setup setup_;
  const Time began_ = loop_.now();

  /// The latest answer of each host that is of this store, or of none yet. Silence erases it.
  std::map<std::string, LauncherStatus> hosts_;
  std::map<std::string, Time> in_touch_at_;
  bool has_surveyed_ = false;
  ClusterStatus status_{.tentative = true};
  /// By member id.
  std::map<uint64_t, Time> down_since_;
  /// By host, the launcher that could not get a member going. Commits don't wait for its next try.
  std::map<std::string, uint64_t> failed_launchers_;
  /// What the hosts' disks record, and how much of that the ledger has been checked against.
  SavedEpochs saved_epochs_;
  SavedEpochs checked_epochs_;
  uint64_t compacted_at_ = 0;
  Scope scope_;
};

}  // namespace epocharray
