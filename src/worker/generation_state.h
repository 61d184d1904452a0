// A worker's membership of one generation: from the block report, through its epochs, to the abort.
#pragma once

#include "checkpoint/checkpointer.h"
#include "checkpoint/restorer.h"
#include "cluster/health/checkups.h"
#include "cluster/membership/lease.h"
#include "cluster/membership/machine_watch.h"
#include "commit/commit_confirmation.h"
#include "commit/sync_steps.h"
#include "recovery/catch_up.h"
#include "recovery/scrubber.h"
#include "worker/failure_log.h"

namespace epocharray {

/// Runs the block report, and then one Attempt after another, each of which ends with a sync. On a
/// failure this class only notes the cause. The Worker then starts a view change, and destroys the
/// GenerationState.
class GenerationState {
 public:
  struct Observer {
    /// Something that the accessors below report has changed.
    std::function<void()> changed;
    std::function<void(std::exception_ptr)> disk_failed;
    std::function<int()> waiting_calls;  ///< As in Checkups::Questions.
    SyncObserver& sync_observer;
    std::function<uint64_t()> free_disk_bytes;  ///< As in Worker::Hooks.
    FailureLog& failures;
    MachineNames& lacking_voter;  ///< As in CommitPoint.
  };

  /// The ledger's record must list this worker.
  GenerationState(Context& context, Network& network, LedgerClient& ledger,
                  DurableState& durable_state, Memory& memory, Scrubber& scrubber,
                  DownReplicas& down_replicas, checkpoint::Schedule& checkpoints,
                  Patience& patience, health::SlowMachines& slow_machines, Observer observer);
  /// `confirmed` is the start time of a read of the ledger that showed this generation running.
  void start(Time confirmed);

  const Roster& roster() const { return roster_; }
  WorkerId self() const { return peers_.self(); }
  Stamp stamp() const { return peers_.stamp(); }
  uint64_t run() const { return run_; }
  Time lease_until() const { return lease_.until(); }
  const MachineWaits& machine_waits() const { return peers_.machine_waits(); }
  float own_weight() const { return peers_.weight(self()); }
  std::optional<Holdup> longest_holdup() const { return peers_.longest_holdup(); }
  void note_wait_for_lease() { lease_.note_wait(); }

  /// Null until the block report is over. A commit replaces it.
  Attempt* attempt() { return attempt_.get(); }
  const Attempt* attempt() const { return attempt_.get(); }
  const Layout& layout() const { return *layout_; }
  /// Why the job can't go on with these members; empty if it can.
  const std::string& obstacle() const { return obstacle_; }
  /// Whether a blocked job is on its way back to a checkpoint, or has waited for that in vain.
  enum class WayBack { none, is_open, has_failed };
  WayBack way_back() const { return way_back_; }
  /// The fewest copies that any block has, as far as this worker knows. Nothing before the block
  /// report.
  std::optional<int> fewest_copies() const;
  /// Whether some worker had copies to rebuild, and no commit has shown yet that it has finished.
  bool awaits_repairs() const { return layout_ && layout_->needs_rebuilding(); }

  /// Await this before passing `error` on. If the error is a DataUnavailable that the return of an
  /// absent worker could cure, this waits for such a worker, and throws EpochAborted if one comes.
  Task<> wait_if_curable(std::exception_ptr error);

  /// Makes this generation's next commit release the layout's unavailable extents, which then read
  /// as zeros. Every member must call it.
  void give_up_unavailable() { steps_.give_up_unavailable(); }

  /// For each request from a peer.
  void receive(Incoming call) {
    if (call.is_admitted_by(peers_.resender())) handle(std::move(call));
  }
  /// The sync ends in one of three ways: a confirmed commit of the DurableState, `job_ended`, or an
  /// abort.
  void begin_sync(wire::Outcome contribution, Reads reads);
  bool is_syncing() const { return is_syncing_; }
  /// Whether that sync is the commit of the run's beginning, which the program must wait for.
  bool is_beginning() const { return is_beginning_; }
  bool allows_reads() const { return !is_syncing_ || reads_in_sync_ == Reads::go_on; }
  /// Whether a commit would have to wait for repairs, or for old leases to expire.
  bool is_slow() const { return peers_.is_slow(peers_.self()); }
  bool is_recovering() const { return is_repairing() || steps_.awaits_stale_leases(); }
  bool is_repairing() const { return repairs_.repairer && repairs_.repairer->is_running(); }
  Task<> wait_for_repairs() const {
    if (is_repairing()) co_await repairs_.repairer->wait();
  }
  bool job_ended() const { return job_ended_; }

  /// Only the first cause is kept.
  void abort(Cause cause);
  const std::optional<Cause>& abort_cause() const { return abort_cause_; }
  /// Tells the neighbours in the tree that a view change has started.
  void announce_end();
  /// Call it just before this object is destroyed. It leaves in the cache only the blocks that are
  /// valid at the last commit, and also at the next commit if this worker may have prepared that.
  void keep_only_committed_frames();

 private:
  void handle(Incoming call);
  Task<> assemble(wire::LedgerRecord record);
  Task<> begin_work(const wire::LedgerRecord& record);
  Task<> watch(WorkerId neighbour);
  void note_silent(WorkerId worker);
  void block(std::string obstacle, int fewest_copies);
  /// For a generation that is blocked for lack of data.
  Task<> go_back_if_allowed(const wire::LedgerRecord& record);
  bool can_spare_machine() const;
  bool is_false_alarm_over() const;
  void admit_joiners_if_urgent();
  void recall_sick_if_data_outgrow_disk();
  void start_repairs(std::vector<ExtentId> to_rebuild);
  void pay_for_metadata(uint64_t moves_bytes);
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
  std::optional<Epoch> epoch_of_silence_;    // In which an earlier generation has ended in silence.
  WorkerId silent_worker_ = WorkerId::none;  // The worker whose silence caused the abort, if any.
  bool is_end_announced_ = false;
  std::optional<wire::Changes> drained_;  // All workers' changes, until the commit is applied.
  std::string obstacle_;
  WayBack way_back_ = WayBack::none;
  int copies_when_blocked_ = 0;
  uint64_t bytes_at_last_commit_ = UINT64_MAX;  // Known only while a sick machine is out.
  bool is_syncing_ = false;
  bool is_beginning_ = false;
  bool has_warned_of_one_copy_ = false;
  Reads reads_in_sync_ = Reads::stop;
  bool job_ended_ = false;
  Fetcher::PeerStats fetch_peer_stats_{FetchTimes(roster_)};
  PartPolicy part_policy_{memory_.cache.frames(), durable_state_.metadata().block_bytes()};

  Peers peers_;
  MachineSharing sharing_;
  Lease lease_;
  MachineWatch machine_watch_;
  Rounds rounds_;
  SyncSteps steps_;
  CommitConfirmation confirmation_;
  SnapshotServer snapshots_{durable_state_};
  std::vector<Incoming> watchers_;  // Answered by `announce_end`.
  std::vector<Incoming> early_;     // For an epoch that this worker has not begun yet.
  std::optional<Layout> layout_;
  SyncSteps::Repairs repairs_;
  checkpoint::Member checkpoint_member_;
  checkpoint::Restorer restorer_{checkpoint_member_};
  checkpoint::Checkpointer checkpointer_{checkpoint_member_};
  health::Checkups checkups_;
  std::unique_ptr<Attempt> attempt_;
  Scope scope_;
};

}  // namespace epocharray
