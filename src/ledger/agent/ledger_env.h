// The interface between a launcher's decisions about the ledger (ledger_agent.h, controller.h) and
// the world: the other launchers, this host's disk, its member of etcd, and etcd's API.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/log.h"
#include "io/task.h"
#include "ledger/agent/cluster_status.h"
#include "ledger/agent/job_identity.h"

namespace epocharray {

/// The states of a launcher. docs/architecture.md lists their transitions.
enum class LauncherState {
  checking,   ///< With --rebuild-ledger: it makes sure that the members left out don't answer.
  offering,   ///< With --rebuild-ledger: it shows the summaries of its disks.
  forgotten,  ///< With --rebuild-ledger: it has durably given up the old ledger.
  searching,  ///< It belongs to no ledger.
  creating,   ///< It is making a new ledger.
  waiting,    ///< It belongs to a ledger, which its workers may not use yet.
  ready,      ///< Its workers may run.
};

/// The states of a host's member of etcd.
enum class MemberState {
  none,         ///< The host has no member.
  quarantined,  ///< The launcher has not started it, because its disk might be old or damaged.
  started,      ///< It has no leader, or does not answer.
  failing,      ///< It has exited by itself, and has not been healthy since.
  healthy,
};

/// Which ledger a host belongs to. It is kept on the host's disk, as ledger.json.
struct LedgerBinding {
  /// etcd's cluster id, or a random number in a site's etcd. 0 if the host belongs to no ledger.
  uint64_t ledger = 0;
  /// As of this revision of the status key. Empty in a site's etcd.
  std::vector<EtcdMember> members;
  uint64_t revision = 0;
  /// The id of the member whose files are on this host.
  uint64_t member_id = 0;
  bool operator==(const LedgerBinding&) const = default;
};

/// For each *history*, which is one incarnation of one store, the highest epoch that some disk
/// records as committed.
using SavedEpochs = std::map<uint64_t, uint64_t>;

/// How a host's disks, or a ledger, came to their last commit. Copies of a store share their
/// ledger's id, so launchers can tell them apart only by this.
struct Lineage {
  uint64_t history = 0;
  uint64_t epoch = 0;
  /// By the first epoch of each (ledger/record/incarnation.h). Only the latest are sent to others.
  std::map<uint64_t, uint64_t> authors;
  bool operator==(const Lineage&) const = default;
};

/// The last entry of a member's Raft log. Raft takes the greater one for the better log.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const LogEnd&) const = default;
};

/// What a launcher tells any holder of the secret who asks. Launchers send each other nothing else.
struct LauncherStatus {
  std::string host;
  /// A random number that names this launcher process.
  uint64_t launcher = 0;
  JobIdentity job;
  /// It is the first of its own --hosts.
  bool is_listed_first = false;
  LauncherState state = LauncherState::searching;
  LedgerBinding binding;
  /// Its folder is a copy, and the keys that `binding` names in a site's etcd may still serve the
  /// original. That ends once it hears a launcher that has started workers on a folder that is no
  /// copy.
  bool is_copy = false;
  MemberState member = MemberState::none;
  /// Only while its member is quarantined.
  LogEnd log_end;
  bool has_data = false;
  /// What its own disks recorded when it started, or now if it was asked `with_disks`. That is
  /// merged with what the hosts that it has polled report.
  SavedEpochs saved_epochs;
  Lineage lineage;
  /// Where its folder is (`StoreFolder::place`), and where its disks say that each host's was. The
  /// latter is not sent.
  uint32_t folder_place = 0;
  std::map<std::string, uint32_t> recorded_places;
  /// If it was asked with a `folder`: in words for the operator, that one of the two hosts has a
  /// second folder of its ledger, just where the other's --dir points.
  std::string second_folder;
  /// In words for the operator, why it is not ready. If it has failed, why it never will be.
  std::string obstacle;
  bool has_failed = false;
  /// Brief summaries of its workers' disks, if it takes part in a rebuild and was asked for them.
  std::vector<std::string> disks;

  /// Its workers are running, or are yet to start.
  bool busy = true;
  /// Its workers are running the job, and have the ledger in reach.
  bool is_at_work = false;
  /// One of its workers is waiting for the ledger to answer.
  bool lacks_ledger = false;
  /// The latest that its workers have run in, or zeros.
  uint64_t generation = 0;
  uint64_t epoch = 0;
  /// Its workers have run in the job, or are entitled to and have asked to join.
  bool is_welcome = false;
  /// It knows that its job has ended or failed, though its workers may still be running.
  bool job_is_over = false;
  /// Since the launcher was started, and since it first started its workers (or else 0).
  int64_t age_ms = 0;
  int64_t workers_age_ms = 0;
};

/// The calls to one ledger's etcd. Each ends within a few seconds, or throws std::runtime_error.
class EtcdApi {
 public:
  virtual ~EtcdApi() = default;

  virtual Task<StatusReading> read_status() = 0;
  /// Throws unless the key is still at `revision`.
  virtual Task<> write_status(uint64_t revision, ClusterStatus status) = 0;
  /// Adds this host's name to a list. A host that joins a running job is in nobody's --hosts.
  virtual Task<> register_host() = 0;
  virtual Task<std::vector<std::string>> registered_hosts() = 0;
  /// The last commit in the ledger's record. Its history is 0 if there is no record yet.
  virtual Task<Lineage> last_commit() = 0;

  struct Probe {
    uint64_t ledger = 0;
    uint64_t member_id = 0;
    uint64_t leader_id = 0;
    uint64_t term = 0;
  };
  /// These two tell what the member that answers believes, and need no quorum.
  virtual Task<Probe> probe() = 0;
  virtual Task<std::vector<EtcdMember>> list_members() = 0;

  /// False if the last `list_members` found a ledger that an older version may still want to use.
  /// That version could not dial a member that this one has added.
  virtual bool may_add_members() const { return true; }
  virtual Task<> add_learner(std::string host) = 0;
  /// etcd refuses this until the learner has caught up.
  virtual Task<> promote(uint64_t member_id) = 0;
  virtual Task<> remove(uint64_t member_id) = 0;
  virtual Task<> compact(uint64_t revision) = 0;
  /// Only the leader does this.
  virtual Task<> hand_leadership_to(uint64_t member_id) = 0;
  /// The next call begins with another member.
  virtual void move_on() = 0;
};

/// Use it on the loop. Calls that return no task may block on the disk, and throw if that fails.
class LedgerEnv {
 public:
  virtual ~LedgerEnv() = default;

  virtual void log(LogLevel level, std::string_view message) = 0;

  struct PollOptions {
    Duration timeout = std::chrono::seconds(1);
    bool with_disks = false;
    /// In a rebuild, the one of those disks whose summary is wanted whole.
    std::optional<size_t> whole_disk;
    /// Of the launchers to ask, if it is not this job's.
    std::optional<uint16_t> port;
    /// This host's --dir, if `LauncherStatus::second_folder` is wanted.
    std::string folder;
  };
  /// The status of those launchers that answer, in the order of `hosts`.
  virtual Task<std::vector<LauncherStatus>> poll(std::vector<std::string> hosts,
                                                 PollOptions options) = 0;

  /// What the host's folder held when the launcher started.
  struct Found {
    LedgerBinding binding;
    bool has_data = false;
    SavedEpochs saved_epochs;
    /// The member's files are known to be exactly as its last launcher left them.
    bool member_is_intact = false;
    /// The hosts that hold the store's blocks, as of the last commit that its disks record.
    std::set<std::string> hosts_with_blocks;
    Lineage lineage;
    /// The name that this host had then. Empty if they record none.
    std::string host;
    uint32_t folder_place = 0;
    std::map<std::string, uint32_t> recorded_places;
    /// As in LauncherStatus. `save` ends it.
    bool is_copy = false;
    /// The folder that it was copied from, if that is still on this host.
    std::string original_beside;
  };
  virtual Found examine_folder() = 0;
  /// Only what the workers' disks tell, as they are now. They may be in use.
  virtual Found examine_disks() = 0;
  /// Writes ledger.json durably.
  virtual void save(const LedgerBinding& binding) = 0;

  /// Never `healthy`: it is the caller who probes. `note_healthy` ends the state `failing`.
  virtual MemberState member_state() const = 0;
  virtual void note_healthy() = 0;
  /// Why the member last failed to start or to go on, in its own words. Empty if that is not known.
  virtual std::string member_trouble() const { return ""; }
  /// Whether the process that was last noted healthy still runs. A probe would take a second to
  /// notice its death, and by then the job may have recovered and committed, counting on that
  /// member.
  virtual bool healthy_process_runs() const = 0;
  /// Of a quarantined member. Zeros if its files can't be read.
  virtual LogEnd log_end() = 0;
  /// Whether the member is quarantined because a healthy process has exited with an error.
  virtual bool member_has_crashed() const = 0;
  /// Starts the member with the files that it has, or restarts it. It is restarted when it dies,
  /// unless it has crashed. If it has no files, it joins the members of `cluster`, and fails if
  /// there are none.
  virtual void start_member(const std::vector<EtcdMember>& cluster) = 0;
  virtual void erase_member() = 0;
  /// Its next start makes its database anew from as far back in its log as possible.
  virtual void suspect_database() {}

  /// Makes a ledger with that status, and with that record unless it is empty. Unless it is in a
  /// site's etcd, its only member is on this host. Throws std::runtime_error.
  virtual Task<LedgerBinding> create_ledger(ClusterStatus status, std::string record) = 0;
  /// Clients of a ledger. The first uses any of its voters, and the second only this host's member.
  virtual EtcdApi& etcd(const LedgerBinding& binding) = 0;
  virtual EtcdApi& local_etcd(uint64_t ledger) = 0;

  /// What one member holds of the status and the record.
  struct Sample {
    uint64_t revision = 0;
    uint64_t digest = 0;
    /// The status is there, and all checksums hold.
    bool is_intact = false;
    /// Of the record's last commit.
    uint64_t epoch = 0;
  };
  /// A linearizable read through the member on that host, of its latest state unless a `revision`
  /// is given. Nothing if there is no answer within a second.
  virtual Task<std::optional<Sample>> sample(std::string host, uint64_t ledger,
                                             uint64_t revision) = 0;

  /// As in recovery/reopen/reopen.h. Both throw UsageError for a refusal.
  struct Summary {
    std::string brief;
    std::string whole;
  };
  struct Rebuilt {
    std::string record;
    std::string description;
    /// If set, there is no plan yet: it needs the whole summary of the disk with this index.
    std::optional<size_t> needs_whole;
  };
  virtual std::vector<Summary> summarize_disks() = 0;
  virtual Rebuilt plan_rebuild(const std::vector<std::string>& disks) = 0;
};

}  // namespace epocharray
