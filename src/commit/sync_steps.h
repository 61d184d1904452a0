// The steps of a sync, as one worker goes through them. docs/architecture.md gives the overview.
#pragma once

#include <string>

#include "base/ids.h"
#include "commit/commit_plan.h"
#include "commit/commit_point.h"
#include "data/attempt.h"
#include "recovery/down_replicas.h"
#include "recovery/repairer.h"
#include "rpc/rounds.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

/// Lets the monitoring follow a sync. Each worker's wire::Account goes up the tree with the prepare
/// round, and the sum comes back down. No decision depends on an account, and it is never saved.
/// This base class sends no account, and ignores all events.
class SyncObserver {
 public:
  virtual ~SyncObserver() = default;

  virtual void sync_called() {}
  virtual void drained() {}
  virtual void all_drained() {}
  /// This worker has prepared, so it has done all that the epoch asks of it.
  virtual wire::Account own_account() { return {}; }
  virtual void add(wire::Account& /*into*/, const wire::Account& /*other*/) {}
  virtual void all_prepared(const wire::Account& /*all*/) {}
  virtual void aborted(Generation /*ended*/, const std::string& /*cause*/) {}
};

/// Whether the program's other threads may go on reading during a sync. If they do, each read sees
/// the state either before or after the commit, so they must read only blocks that no other worker
/// changes.
enum class Reads { stop, go_on };

/// Lives for one generation. If a step throws, the caller must abort that generation. Up to the end
/// of `commit`, the steps change nothing that a rollback could not discard. The caller then applies
/// the commit.
class SyncSteps {
 public:
  /// The work that the block report leaves for a generation's first sync.
  struct Repairs {
    std::optional<Repairer> repairer;  ///< If this worker has extents to rebuild.
    std::vector<ExtentId> strays;      ///< On its disk, but given to others.
  };

  /// Construct it after seeing the view change finish.
  SyncSteps(Context& context, LedgerClient& ledger, Peers& peers, Rounds& rounds,
            DurableState& durable_state, DownReplicas& down_replicas, SyncObserver& sync_observer,
            MachineNames& lacking_voter);

  /// Before the drain that ends the job: returns once the disk has all the copies that the layout
  /// gives this worker. Their seals are durable, so the next job finds them without a commit.
  Task<> finish_repairs(Repairs& repairs);
  /// Returns what all workers have changed, once all their writes have reached both replicas.
  /// If the step is LEAVE, the job has then ended, and nothing follows.
  Task<wire::Changes> drain(Attempt& attempt, const Layout& layout, Repairs& repairs,
                            wire::Outcome contribution, Reads reads);
  /// Returns the new map's digest, once the disk durably holds all that this map gives the worker.
  Task<uint64_t> prepare(Attempt& attempt, const Layout& layout, Repairs& repairs,
                         const wire::Changes& changes);
  /// Returns once all workers have prepared, and the root has made the commit in the ledger.
  Task<> commit(uint64_t map_digest);
  /// When this worker's own writes had reached their replicas, in the last `drain`.
  Time drained_at() const { return drained_at_; }
  bool awaits_stale_leases() const { return commit_point_.awaits_stale_leases(); }

  CommitPoint& commit_point() { return commit_point_; }
  /// The root awaits this once all workers have come to the job's end, before it ends the job.
  void before_end(std::function<Task<>()> step) { before_end_ = std::move(step); }

  /// As in GenerationState.
  void give_up_unavailable() { gives_up_unavailable_ = true; }

 private:
  Task<bool> cannot_repair(const Layout& layout, Repairs& repairs, const wire::Step& step);
  Task<> decide_on_changes(wire::Changes& changes, const Layout& layout);
  void decide_on_unavailable(wire::Changes& changes, const Layout& layout) const;
  Task<> wait_if_curable(Task<> step);
  Task<> finish_blocks(Merger& merger, const CommitPlan& plan, const Layout& layout,
                       const wire::Delta& delta);
  Task<> add_repairs(CommitPlan& plan, const Layout& layout, Repairs& repairs);
  Task<> restore_damaged_blocks(Merger& merger, const CommitPlan& plan, const Layout& layout,
                                const wire::Delta& delta);

  Peers& peers_;
  Rounds& rounds_;
  DurableState& durable_state_;
  DownReplicas& down_replicas_;
  SyncObserver& sync_observer_;
  const wire::Run run_;
  /// Whether an epoch that changes no block may commit if there is no room for the repairs. Without
  /// that, an array could not be dropped to make the room.
  const bool is_visit_;
  const bool may_skip_repairs_;
  bool gives_up_unavailable_ = false;
  Time drained_at_{};
  std::function<Task<>()> before_end_;
  CommitPoint commit_point_;
};

}  // namespace epocharray
