// The membership controller of the launchers' own etcd. It runs in the launcher beside etcd's
// leader, so etcd's election is the only one. It changes the list of members, and writes the status
// key, in which the other launchers read that they are to start or to erase a member.
#pragma once

#include "ledger/agent/reconfiguration.h"

namespace epocharray {

/// Works in the background, for one Raft term. Use it on the loop.
class Controller {
 public:
  struct Setup {
    uint64_t ledger = 0;
    uint64_t term = 0;
    Duration failure_timeout{};
    /// `listed_hosts` are those of --hosts. `known_hosts` also has the hosts that have joined
    /// since.
    const std::vector<std::string>& listed_hosts;
    const std::vector<std::string>& known_hosts;
    std::string open_ports_command;
    /// The launcher that this controller runs in.
    const LauncherStatus& self;
    bool adapts_timeouts = false;  ///< As in Settings.
  };
  Controller(Loop& loop, LedgerEnv& env, const Setup& setup);

  uint64_t term() const { return setup_.term; }

 private:
  Task<> reconcile_forever();
  /// Returns whether a change is under way.
  Task<bool> reconcile();
  void fill_in_racks(std::vector<EtcdMember>& members, const ClusterStatus& last) const;
  void note_in_status(const Reconfiguration& change);
  Task<> poll_hosts_forever();
  Task<> refresh(std::vector<std::string> hosts);

  Duration timeout_for_voter() const;
  /// The next change to the members in `status_`, given the hosts' latest answers.
  Reconfiguration plan();
  MemberHealth health_of(const EtcdMember& member);
  std::vector<std::string> find_spares() const;
  bool knows_enough_racks() const;
  bool has_failed_before(const std::string& name) const;
  void warn_of_broken_hosts(std::span<const MemberHealth> members);
  bool most_hosts_have_joined() const;
  Task<> check_own_member(std::vector<EtcdMember> members);
  Task<> hand_over();
  Task<> carry_out(Reconfiguration change);

  Loop& loop_;
  LedgerEnv& env_;
  EtcdApi& etcd_;
  const Setup setup_;
  const Time began_ = loop_.now();

  /// The answers to the latest poll, of the hosts that belong to this store, or to this job and to
  /// no store yet.
  std::map<std::string, LauncherStatus> hosts_;
  /// Polls overlap, and one that began earlier must not undo what a later one has found.
  uint64_t polls_ = 0;
  std::map<std::string, uint64_t> latest_poll_;
  bool has_polled_hosts_ = false;
  bool has_checked_own_member_ = false;
  /// True from when a voter is down and a spare host is known, until no change is left to make.
  bool is_replacing_ = false;
  ClusterStatus status_{.tentative = true};
  Time members_changed_at_ = began_;
  /// By member id.
  std::map<uint64_t, Time> down_since_;
  /// By host, the id of the launcher that failed to start a member. Commits wait only briefly when
  /// that host is tried again.
  std::map<std::string, uint64_t> failed_launchers_;
  uint64_t compacted_at_ = 0;
  Scope scope_;
};

}  // namespace epocharray
