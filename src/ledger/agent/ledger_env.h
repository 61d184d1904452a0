// The interface between a launcher's decisions about the ledger (ledger_agent.h, controller.h) and
// the world: the other launchers, this host's disk, its member of etcd, and etcd's API.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/log.h"
#include "io/task.h"
#include "ledger/agent/cluster_status.h"
#include "ledger/agent/job_identity.h"
#include "rpc/wire/records.pb.h"

namespace epocharray {

/// The states of a launcher. docs/architecture.md lists their transitions.
enum class LauncherState {
  searching,  ///< It has no ledger. It looks for a live one, and offers its disks for a new one.
  proposing,  ///< It asks the hosts that have made offers to promise themselves to its opening.
  creating,   ///< All have promised, and it is making the new ledger.
  waiting,    ///< It belongs to a ledger, which its workers may not use yet.
  ready,      ///< Its workers may run.
};

/// The states of a host's member of etcd. One that has been healthy is never started again.
enum class MemberState {
  none,     ///< The host has no member, or it has ended.
  started,  ///< It has no leader, or does not answer.
  failing,  ///< It has exited before it was healthy, and is tried again without its files.
  healthy,
};

/// An opening, as its coordinator proposes it and as a host promises itself to it.
struct Proposal {
  uint64_t id = 0;  ///< Random, since openings that were abandoned may share a number.
  uint64_t number = 0;
  std::map<std::string, std::string> witnesses;  ///< With their racks.
  std::map<std::string, uint64_t> folder_ids;    ///< Of the witnesses.
  std::map<std::string, uint32_t> mark_series;   ///< Likewise.
  /// The listed hosts that are no witnesses. A witness's own --hosts may lack them.
  std::set<std::string> others;
};

/// The ledger that a launcher belongs to.
struct LedgerBinding {
  /// etcd's cluster id. 0 for no ledger.
  uint64_t ledger = 0;
  /// As of this revision of the status key.
  std::vector<EtcdMember> members;
  uint64_t revision = 0;
  /// The id of the member that was last started on this host.
  uint64_t member_id = 0;
  uint64_t store = 0;
  /// The id and the number of the opening that made it.
  uint64_t opening = 0;
  uint64_t number = 0;
  uint32_t copyings = 0;  ///< As in the offers of its opening.
  uint64_t copy_id = 0;
  bool operator==(const LedgerBinding&) const = default;
};

/// A host's latest promise, until it joins a ledger.
struct OpenPromise {
  uint64_t id = 0;
  std::string coordinator;
  uint64_t number_before = 0;  ///< Of the HostRecord.
};

/// What a host must remember besides its workers' disks. It is kept as ledger.json.
struct HostRecord {
  /// The host serves no job whose opening has a lower number.
  uint64_t number = 0;
  /// The openings that it was a witness of, until its workers' disks tell of a later one.
  std::vector<Proposal> promises;
  /// The last ledger that it belonged to,
  LedgerBinding binding;
  /// and the last end of a job that it has seen.
  wire::Ending ending;
  /// Random. It names this folder, whatever its host is called.
  uint64_t folder_id = 0;
  /// Its --hosts in that ledger, and at each promise since. The store may have moved to those.
  std::set<std::string> once_listed;
  OpenPromise open_promise;
};

/// The number of an opening, and an epoch of its ledger.
using PointInHistory = std::pair<uint64_t, uint64_t>;

/// What the last head in the run's folder of checkpoints tells a launcher with --may-go-back.
struct GoingBack {
  std::set<uint64_t> given_up;  ///< Stores.
  /// The hosts that have given the last of those up, while no new store has taken the head.
  std::vector<std::string> survivors;
};

/// What that head says of a host's disks.
struct DiskStanding {
  /// The store that the head names, or 0.
  uint64_t live_store = 0;
  /// The disks have another store of that run, and give way to the live one.
  bool yields = false;
  /// The job may restore the checkpoint in their place.
  bool is_dispensable = false;
  /// For the operator, why their store must not be opened. Empty if it may.
  std::string why_outdated;
  GoingBack going_back;
  bool is_given_up = false;
};

/// What a launcher tells any holder of the secret who asks. Launchers send each other nothing else.
struct LauncherStatus {
  std::string host;
  std::string rack;
  /// A random number that names this launcher process.
  uint64_t launcher = 0;
  JobIdentity job;
  /// Its index in its own --hosts.
  uint64_t order = 0;
  LauncherState state = LauncherState::searching;
  /// That of its ledger, or else of its disks. 0 if they are empty.
  uint64_t store = 0;
  LedgerBinding binding;
  uint64_t number = 0;  ///< As in its HostRecord.
  MemberState member = MemberState::none;
  /// Names its present offer. 0 if it makes none.
  uint64_t offer_id = 0;
  /// That offer and its --hosts, if it was asked for them.
  wire::Offer offer;
  std::vector<std::string> listed;
  /// While it makes an offer: the store of each unlisted host that has called it (callers.h).
  std::map<std::string, uint64_t> callers;
  /// With the offer: its workers' folders have been empty ever since then. Zeros if that is
  /// unknown.
  PointInHistory empty_since;
  /// Its own opening, while it is `proposing`.
  Proposal proposal;
  /// The ids of the last opening that it has promised itself to, and of the offer that it had then.
  std::pair<uint64_t, uint64_t> promised;
  /// Its last ledger was of no use, so for a while it leaves the next opening to others.
  bool gives_way = false;
  /// The ids of its latest own openings that have not taken effect, and never will.
  std::vector<uint64_t> abandoned;
  /// In words for the operator, why it is not ready. If it has failed, why it never will be.
  std::string obstacle;
  bool has_failed = false;
  /// Its age when it failed for a reason that holds for all hosts of its job. Otherwise 0.
  int64_t refused_job_at_ms = 0;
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
  /// Its host is being drained, and so is to have no member of etcd.
  bool is_leaving = false;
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
  struct Probe {
    uint64_t ledger = 0;
    uint64_t member_id = 0;
    uint64_t leader_id = 0;
    uint64_t term = 0;
  };
  /// These two tell what the member that answers believes, and need no quorum.
  virtual Task<Probe> probe() = 0;
  virtual Task<std::vector<EtcdMember>> list_members() = 0;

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

/// What the launchers know of an opening besides the offers.
struct OpeningTerms {
  /// The hosts in the --hosts of any launcher that makes an offer.
  std::vector<std::string> listed;
  /// Those on which each of them is sure to look later.
  std::vector<std::string> listed_by_all;
  /// The other hosts that have the store, and have called one of them. They count as listed.
  std::vector<std::string> callers;
  /// As in GoingBack. No other host has a store that counts.
  std::vector<std::string> survivors;
  /// The operator's word: --new, and --rebuild-ledger.
  bool silent_are_empty = false;
  bool unlisted_are_gone = false;
  /// The survivors that are silent have had their time.
  bool are_survivors_late = false;
  /// By host, as in LauncherStatus.
  std::map<std::string, PointInHistory> empty_since;
};

struct DiskPlace {
  std::string host;
  size_t index = 0;
};

struct OpeningPlan {
  /// The new ledger's first record. Nothing if the store can't be opened from these offers.
  std::optional<wire::LedgerRecord> record;
  /// If set, there is no plan yet: it needs the whole summary of this disk.
  std::optional<DiskPlace> needs_whole;
  /// The hosts that are missed: those that made no offer, those that have lost their part of the
  /// store, and those that look for it in another folder than they had.
  std::set<std::string> silent;
  std::set<std::string> empty;
  std::set<std::string> misplaced;
  /// The offers show no commit.
  bool is_new = false;
  /// The store would open, but the `silent` hosts may be running this job on another one.
  bool may_have_rival = false;
  /// The store would open, but all hosts that answer are in this rack.
  std::string lone_rack;
  /// Why the job can't start as it was asked for, however long it waits.
  std::string refusal;
  uint32_t copyings = 0;
  uint64_t copy_id = 0;
  /// For the operator: the epoch, and what was left out.
  std::string description;
};

/// Use it on the loop. Calls that return no task may block on the disk, and throw if that fails.
class LedgerEnv {
 public:
  virtual ~LedgerEnv() = default;

  virtual void log(LogLevel level, std::string_view message) = 0;

  struct PollOptions {
    Duration timeout = std::chrono::seconds(1);
    bool with_offer = false;
    /// The one of the offer's disks whose summary is wanted whole.
    std::optional<size_t> whole_disk;
    bool with_list = false;
    /// If not empty, this host has a proposal that the launchers should come and read.
    std::string proposer;
    /// If not empty, the host that asks, with the store of its ledger or disks.
    std::string caller;
    uint64_t callers_store = 0;
  };
  /// The status of those launchers that answer, in the order of `hosts`.
  virtual Task<std::vector<LauncherStatus>> poll(std::vector<std::string> hosts,
                                                 PollOptions options) = 0;

  /// Reads ledger.json, and writes it durably.
  virtual HostRecord load() = 0;
  virtual void save(const HostRecord& record) = 0;
  /// What this host offers, but for what is in ledger.json. No worker may be running.
  virtual wire::Offer examine_disks() = 0;
  /// As in launcher/hosts/folder_home.h.
  virtual PathChange path_change() const { return {}; }
  virtual bool has_gone_elsewhere(PathChange /*other*/) const { return false; }
  /// As in launcher/superseded_disks.h.
  virtual DiskStanding consult_head() { return {}; }
  virtual void set_disks_aside() {}
  /// As in recovery/reopen.
  virtual wire::DiskSummary in_brief(const wire::DiskSummary& disk) const = 0;
  virtual OpeningPlan plan_opening(std::span<const wire::Offer> offers,
                                   const OpeningTerms& terms) = 0;

  /// Never `healthy`: it is the caller who probes. `note_healthy` ends the state `failing`.
  virtual MemberState member_state() const = 0;
  virtual void note_healthy() = 0;
  /// Why the member last failed to start or to go on, in its own words. Empty if that is not known.
  virtual std::string member_trouble() const { return ""; }
  /// Starts a member without any files, which joins the members of `cluster`.
  virtual void start_member(const std::vector<EtcdMember>& cluster) = 0;
  virtual void erase_member() = 0;
  /// While this is set, the member's end is no reason for a warning.
  virtual void expect_removal_of_member(bool /*is_expected*/) {}

  /// Makes a ledger with that status and that record. Its only member is on this host. Throws
  /// std::runtime_error.
  virtual Task<LedgerBinding> create_ledger(ClusterStatus status, wire::LedgerRecord record) = 0;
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
};

}  // namespace epocharray
