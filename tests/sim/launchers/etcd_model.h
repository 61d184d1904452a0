// A model of etcd, as exact as the launchers' decisions need it to be: Raft's elections, its commit
// rule and its changes of members, with learners and pre-votes. Like the real one, it trusts every
// member to remember its log, so members with old disks can make it lose commits.
//
// Messages between members take no time, but each is lost with some chance, so followers lag.
#pragma once

#include <deque>
#include <set>

#include "ledger/agent/ledger_env.h"
#include "sim/world.h"

namespace epocharray::sim {

/// An entry of the log, as the whole state that applying the log up to there gives.
struct Entry {
  const Entry* parent = nullptr;
  uint64_t term = 0;
  uint64_t index = 0;

  std::vector<EtcdMember> members;
  std::set<uint64_t> removed;
  uint64_t revision = 0;
  ClusterStatus status;
  uint64_t status_revision = 0;
  std::set<std::string> hosts;
  /// The workers' record, if there is one yet.
  std::shared_ptr<const wire::LedgerRecord> record;
};

/// What etcd keeps on the disk. `id` is 0 if there is nothing.
struct MemberFiles {
  uint64_t cluster = 0;
  uint64_t id = 0;
  uint64_t term = 0;
  const Entry* last = nullptr;
  const Entry* applied = nullptr;
  /// Its database has lost revisions, or else `has_changed_record`. Its log is sound.
  bool is_damaged = false;
  bool has_changed_record = false;
};

class EtcdModel {
 public:
  /// A process. If it dies before it was healthy, its launcher tries again without its files.
  struct Member {
    std::string host;
    MemberFiles* files = nullptr;
    /// If it has no files, it can join only a cluster of as many members as it was told of.
    size_t cluster_size = 0;
    bool has_waited_for_paused = false;
    bool is_failing = false;
    bool has_ended = false;
    bool was_noted_healthy = false;
    Duration runs_from{};
    /// It serves clients only once it has had a leader.
    bool serves = false;
    uint64_t leader_id = 0;
    Duration election_due{};
    /// While it leads: how much of the log each member has acknowledged.
    std::map<uint64_t, uint64_t> acknowledged;

    bool leads() const { return leader_id != 0 && leader_id == files->id; }
  };
  /// Whether etcd's traffic gets from one host to the other and back, both being awake.
  using Reaches = std::function<bool(const std::string&, const std::string&)>;

  EtcdModel(World& world, Reaches reaches);

  void start(const std::string& host, MemberFiles& files, size_t cluster_size);
  void start_new_cluster(const std::string& host, MemberFiles& files);
  void stop(const std::string& host) { members_.erase(host); }
  /// As by SIGKILL.
  void kill(const std::string& host);
  /// As by a panic.
  void exit(Member& member);
  /// Null if the host's launcher has started none.
  Member* member_on(const std::string& host);

  /// The member on `host`, if it is of that cluster and answers a client on `client`.
  Member* serving(const std::string& client, const std::string& host, uint64_t cluster);
  /// The leader to which that member would pass a request, if it can still reach a quorum.
  Member* leader_for(const Member& member);
  /// Appends what `change` makes of the last entry, unless that returns false. Null if refused.
  const Entry* propose(Member& leader, const std::function<bool(Entry&)>& change);
  void hand_leadership(Member& leader, const std::string& to);
  static bool has_applied(const Member& member, const Entry* entry);

 private:
  void tick();
  bool is_up(const Member& member) const;
  Member* peer(const Member& from, const EtcdMember& listed);
  void boot(Member& member);
  void lead(Member& leader);
  void replicate(Member& leader, Member& follower);
  void campaign(Member& candidate);
  void postpone_election(Member& member);

  World& world_;
  const Reaches reaches_;
  std::map<std::string, Member> members_;
  std::deque<Entry> entries_;
};

}  // namespace epocharray::sim
