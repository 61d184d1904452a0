// The steps of a sync, as one worker goes through them. docs/architecture.md tells the whole.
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

/// An account rides up the tree with the prepare round and its sum comes back down, but no
/// decision depends on it and it is never saved. This base class sends none, and hears nothing.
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

/// What the program's other threads do during a sync. If their reads go on, each sees the epoch or
/// its commit, so they must keep to blocks that no other worker changes.
enum class Reads { stop, go_on };

/// Lives for one generation. What a step throws must abort that generation. Up to the end of
/// `commit` nothing has changed that a rollback could not forget: the caller then puts the commit
/// in force.
class SyncSteps {
 public:
  /// What the block report has left for a generation's first sync to see to.
  struct Repairs {
    std::optional<Repairer> repairer;  ///< If this worker has extents to rebuild.
    std::vector<ExtentId> strays;      ///< On its disk, but given to others.
  };

  /// Make it when the generation's list has been seen closed.
  SyncSteps(Context& context, LedgerClient& ledger, Peers& peers, Rounds& rounds,
            DurableState& durable_state, DownReplicas& down_replicas, SyncObserver& sync_observer);

  /// Returns what all workers have changed, once all their writes have reached both replicas.
  /// If the step is LEAVE, the job has then ended, and nothing follows.
  Task<wire::Changes> drain(Attempt& attempt, wire::Outcome contribution, Reads reads);
  /// Returns the new map's digest, once the disk durably holds all that this map gives the worker.
  Task<uint64_t> prepare(Attempt& attempt, const Layout& layout, Repairs& repairs,
                         const wire::Changes& changes);
  /// Returns once all workers have prepared, and the root has made the commit in the ledger.
  Task<> commit(uint64_t map_digest);
  bool awaits_stale_leases() const { return commit_point_.awaits_stale_leases(); }

 private:
  Task<> decide_on_changes(wire::Changes& changes);
  Task<> wait_if_curable(Task<> step);
  Task<> finish_blocks(Merger& merger, Repairs& repairs, const CommitPlan& plan,
                       const Layout& layout, const wire::Delta& delta);
  Task<> restore_damaged_blocks(Merger& merger, const CommitPlan& plan, const Layout& layout,
                                const wire::Delta& delta);

  Peers& peers_;
  Rounds& rounds_;
  DurableState& durable_state_;
  DownReplicas& down_replicas_;
  SyncObserver& sync_observer_;
  const uint64_t run_;
  CommitPoint commit_point_;
};

}  // namespace epocharray
