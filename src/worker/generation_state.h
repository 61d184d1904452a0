// A worker's membership of one generation: from the block report, through its epochs, to the abort.
#pragma once

#include "cluster/membership/lease.h"
#include "commit/commit_confirmation.h"
#include "commit/sync_steps.h"
#include "recovery/catch_up.h"
#include "recovery/scrubber.h"

namespace epocharray {

/// It holds the block report, and then one Attempt after another, each of which a sync ends. On a
/// failure it only notes the cause: the Worker starts a view change, and then destroys the
/// generation state.
class GenerationState {
 public:
  struct Observer {
    /// Something that the accessors below report has changed.
    std::function<void()> changed;
    std::function<void(std::exception_ptr)> disk_failed;
    SyncObserver& sync_observer;
  };

  /// The ledger's record must list this worker.
  GenerationState(Context& context, Network& network, LedgerClient& ledger,
                  DurableState& durable_state, Memory& memory, Scrubber& scrubber,
                  DownReplicas& down_replicas, Observer observer);
  /// `confirmed` is when a read began that showed this generation running.
  void start(Time confirmed);

  const Roster& roster() const { return roster_; }
  WorkerId self() const { return peers_.self(); }
  Stamp stamp() const { return peers_.stamp(); }
  uint64_t run() const { return run_; }
  Time lease_until() const { return lease_.until(); }

  /// Null until the block report is over. A commit replaces it.
  Attempt* attempt() { return attempt_.get(); }
  const Attempt* attempt() const { return attempt_.get(); }
  const Layout& layout() const { return *layout_; }
  /// Why the job can't go on with these members; empty if it can.
  const std::string& obstacle() const { return obstacle_; }
  /// The fewest copies that any block has, as far as this worker knows. Nothing before the block
  /// report.
  std::optional<int> fewest_copies() const;

  /// To be awaited before `error` is passed on. If it is a DataUnavailable that a worker who is
  /// away could cure, this waits, and throws EpochAborted if one comes.
  Task<> wait_if_curable(std::exception_ptr error);

  void handle(Incoming call);
  /// Ends in a confirmed commit of the replica, in `job_ended`, or in an abort.
  void begin_sync(wire::Outcome contribution, Reads reads);
  bool is_syncing() const { return is_syncing_; }
  bool allows_reads() const { return !is_syncing_ || reads_in_sync_ == Reads::go_on; }
  /// Whether a commit would wait for what a failure has left behind.
  bool is_recovering() const { return is_repairing() || steps_.awaits_stale_leases(); }
  bool is_repairing() const { return repairs_.repairer && repairs_.repairer->is_running(); }
  Task<> wait_for_repairs() const {
    if (is_repairing()) co_await repairs_.repairer->wait();
  }
  bool job_ended() const { return job_ended_; }

  /// The first cause counts.
  void abort(Cause cause);
  const std::optional<Cause>& abort_cause() const { return abort_cause_; }
  /// Tells the neighbours in the tree that a view change has started.
  void announce_end();
  /// For a generation state that is about to be destroyed. Leaves in the cache only what is right
  /// both at the last commit, and at the next one if this worker has prepared that.
  void keep_only_committed_frames();

 private:
  Task<> assemble(wire::LedgerRecord record);
  Task<> watch(WorkerId neighbour);
  void note_silent(WorkerId worker);
  void block(std::string obstacle);
  void admit_joiners_if_blocked();
  void begin_attempt();

  Task<> sync(wire::Outcome contribution);
  void apply_commit(const wire::Changes& changes, uint64_t map_digest);

  void on_error(const std::exception_ptr& error);

  Context& context_;
  LedgerClient& ledger_;
  DurableState& durable_state_;
  Memory& memory_;
  Scrubber& scrubber_;
  DownReplicas& down_replicas_;
  Observer observer_;
  const Roster roster_;
  const uint64_t run_;
  std::optional<Cause> abort_cause_;
  WorkerId silent_worker_ = WorkerId::none;  // If its silence is the cause.
  bool is_end_announced_ = false;
  std::optional<wire::Changes> drained_;  // All workers' changes, until the commit is applied.
  std::string obstacle_;
  bool is_syncing_ = false;
  Reads reads_in_sync_ = Reads::stop;
  bool job_ended_ = false;
  Fetcher::PeerStats fetch_peer_stats_{FetchTimes(roster_)};
  PartPolicy part_policy_{memory_.cache.frames(), durable_state_.metadata().block_bytes()};

  Peers peers_;
  MachineSharing sharing_;
  Lease lease_;
  Rounds rounds_;
  SyncSteps steps_;
  CommitConfirmation confirmation_;
  SnapshotServer snapshots_{durable_state_};
  std::vector<Incoming> watchers_;  // Answered by `announce_end`.
  std::vector<Incoming> early_;     // For an epoch that this worker has not begun yet.
  std::optional<Layout> layout_;
  SyncSteps::Repairs repairs_;
  std::unique_ptr<Attempt> attempt_;
  Scope scope_;
};

}  // namespace epocharray
