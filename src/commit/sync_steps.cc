#include "commit/sync_steps.h"

#include "base/run_list.h"
#include "cluster/collectives/changes.h"
#include "commit/derived_commit.h"
#include "ledger/record/runs.h"
#include "recovery/block_report.h"

namespace epocharray {
namespace {

bool changes_blocks(const wire::Changes& changes) {
  return !changes.blocks().empty() || !changes.moves().empty() ||
         has_edit(changes.outcome().step(), wire::Edit::SHRINK);
}

void note_first_writes(const wire::Changes& changes, const Metadata& metadata, wire::Delta& delta) {
  for (RunReader runs(changes.blocks()); runs.peek();) {
    const ArrayId array = array_of(BlockId{runs.peek()->begin});
    if (!metadata.was_written_by(delta.run(), array)) delta.add_first_written(raw(array));
    runs.skip_to((uint64_t{raw(array)} + 1) * kMaxArrayBlocks);
  }
}

/// Writers choose and change placements by themselves, so the root checks where each extent ends
/// up.
void check_final_placements(const wire::Changes& changes, const Layout& layout) {
  for (RunReader runs(changes.moves()); runs.peek(); runs.skip_to(runs.peek()->end)) {
    const Placement placement = Placement::unpack(runs.peek()->value);
    EA_CHECK(!placement || layout.is_safe(placement) ||
             layout.is_derived(ExtentId{runs.peek()->begin}));
  }
}

}  // namespace

SyncSteps::SyncSteps(Context& context, LedgerClient& ledger, Peers& peers, Rounds& rounds,
                     DurableState& durable_state, DownReplicas& down_replicas,
                     SyncObserver& sync_observer, MachineNames& lacking_voter)
    : peers_(peers),
      rounds_(rounds),
      durable_state_(durable_state),
      down_replicas_(down_replicas),
      sync_observer_(sync_observer),
      run_(run_after_commit(ledger.record())),
      is_visit_(context.settings.start == Start::visit),
      may_skip_repairs_(!context.settings.leaves_two_copies),
      commit_point_(context, ledger, peers.stamp().generation, lacking_voter) {}

Task<> SyncSteps::finish_repairs(Repairs& repairs) {
  if (repairs.repairer) {
    co_await wait_if_curable(repairs.repairer->finish({}, Repairer::Staged::are_dropped));
  }
  co_await durable_state_.store().confirm_copies();
}

Task<wire::Changes> SyncSteps::drain(Attempt& attempt, const Layout& layout, Repairs& repairs,
                                     wire::Outcome contribution, Reads reads) {
  attempt.work().close();
  if (contribution.step().kind() != wire::Step::LEAVE) {
    co_await wait_if_curable(attempt.accumulations().apply());
  }
  if (reads == Reads::go_on) {
    co_await attempt.view().close_own_writes();
  } else {
    attempt.scattered_reads().close();
    co_await attempt.view().close();
  }
  wire::Changes mine;
  if (contribution.step().kind() != wire::Step::LEAVE) {
    Writer::Report report = co_await attempt.writer().drain();
    mine.set_blocks(std::move(report.blocks));
    mine.set_moves(std::move(report.moves));
    mine.set_loops_digest(attempt.work().digest());
    contribution.mutable_step()->mutable_edits()->Assign(attempt.edits().begin(),
                                                         attempt.edits().end());
    if (may_skip_repairs_ && repairs.repairer) {
      const bool must_skip = co_await cannot_repair(layout, repairs, contribution.step());
      mine.set_skips_repairs(must_skip);
    }
  }
  check_size(contribution);  // It may be too large even to send.
  *mine.mutable_outcome() = std::move(contribution);
  limit_lists(mine);
  mine.set_reporter(raw(peers_.self()));
  drained_at_ = peers_.loop().now();
  sync_observer_.drained();
  Task<wire::Changes> all = rounds_.exchange<wire::Changes>(
      wire::Round::DRAIN, std::move(mine),
      [this](wire::Changes& into, wire::Changes other) {
        combine(into, std::move(other), peers_.roster());
      },
      [this, &layout](wire::Changes& changes) { return decide_on_changes(changes, layout); });
  co_return co_await all;
}

Task<bool> SyncSteps::cannot_repair(const Layout& layout, Repairs& repairs,
                                    const wire::Step& step) {
  wire::Delta edits;
  *edits.mutable_outcome()->mutable_step() = step;
  CommitPlan plan(durable_state_.metadata(), layout, edits, peers_.self(), {});
  return repairs.repairer->cannot_finish(std::move(plan.leaving));
}

/// The disks that have the unavailable extents may only be late. A commit that changes a block
/// would make them old, and so lose those extents for good. Only the operator may decide that.
void SyncSteps::decide_on_unavailable(wire::Changes& changes, const Layout& layout) const {
  if (gives_up_unavailable_) {
    changes.set_moves(merge_runs(changes.moves(), layout.unavailable()));
    changes.set_blocks(merge_runs(changes.blocks(), blocks_of(layout.unavailable())));
  } else if (changes_blocks(changes)) {
    throw DataUnavailable(describe_unavailable(layout, durable_state_.metadata()));
  } else {
    changes.set_skips_repairs(true);
  }
}

Task<> SyncSteps::decide_on_changes(wire::Changes& changes, const Layout& layout) {
  check_final_placements(changes, layout);
  if (!layout.unavailable().empty()) decide_on_unavailable(changes, layout);
  if (changes_blocks(changes)) changes.clear_skips_repairs();
  finish(*changes.mutable_outcome());
  check_room_in_catalogue(changes.outcome(), durable_state_.metadata().catalogue());
  check_room_to_save(changes.outcome(), durable_state_.metadata().bytes_saved_by(run_.id()));
  if (changes.outcome().step().kind() != wire::Step::LEAVE) co_return;
  co_await before_end_();
  co_await commit_point_.end_job();
}

Task<uint64_t> SyncSteps::prepare(Attempt& attempt, const Layout& layout, Repairs& repairs,
                                  const wire::Changes& changes) {
  sync_observer_.all_drained();
  wire::Delta delta;
  delta.set_run(run_.id());
  delta.set_is_of_visit(is_visit_);
  const bool is_guest = changes.outcome().step().is_of_guest();
  if (!is_guest &&
      run_.SerializeAsString() != durable_state_.metadata().run().SerializeAsString()) {
    *delta.mutable_changed_run() = run_;
  }
  *delta.mutable_outcome() = changes.outcome();
  if (!is_guest && !is_visit_) note_first_writes(changes, durable_state_.metadata(), delta);
  // Without the repairs the map stays as it is, and every disk keeps the copies that it has.
  std::vector<ExtentId> strays = repairs.strays;
  if (changes.skips_repairs()) {
    *delta.mutable_same_blocks_as() = encode(durable_state_.committed());
    strays = dropped_among(std::move(strays), changes.outcome().step());
  } else {
    delta.set_moves(merge_runs(layout.amendments().encode(), moves_with_losses(changes, layout)));
  }
  CommitPlan plan(durable_state_.metadata(), layout, delta, peers_.self(), strays);

  co_await attempt.close_claims();
  co_await wait_if_curable(finish_blocks(attempt.merger(), plan, layout, delta));
  // A derived extent's checksum covers its old blocks too, which may be on their way from a leaver.
  if (repairs.repairer && peers_.roster().has_leavers()) {
    co_await repairs.repairer->wait_without(plan.leaving);
  }
  co_await record_derived(rounds_, durable_state_.store(), durable_state_.metadata(), layout,
                          changes, attempt.finished_recipes(), delta);
  if (may_lose_derived(changes)) {
    plan = CommitPlan(durable_state_.metadata(), layout, delta, peers_.self(), strays);
  }
  if (!changes.skips_repairs()) co_await wait_if_curable(add_repairs(plan, layout, repairs));

  EA_CHECK(plan.arriving.empty() || !peers_.roster().is_leaving(peers_.self()));
  const Store& store = durable_state_.store();
  std::erase_if(plan.arriving, [&](ExtentId extent) { return store.holds(extent); });
  std::erase_if(plan.leaving, [&](ExtentId extent) { return !store.holds(extent); });
  const Stamp commit{peers_.stamp().generation, next(peers_.stamp().epoch)};
  if (!rounds_.parent()) commit_point_.plan(commit.epoch, plan.map_digest, is_guest);
  co_await durable_state_.prepare(commit, std::move(delta), std::move(plan.arriving),
                                  std::move(plan.leaving));
  co_return plan.map_digest;
}

Task<> SyncSteps::finish_blocks(Merger& merger, const CommitPlan& plan, const Layout& layout,
                                const wire::Delta& delta) {
  co_await merger.finish();
  co_await restore_damaged_blocks(merger, plan, layout, delta);
  for (const Cut cut : plan.cuts) co_await merger.truncate(cut.block, cut.offset);
}

Task<> SyncSteps::add_repairs(CommitPlan& plan, const Layout& layout, Repairs& repairs) {
  std::vector<ExtentId> completed;
  if (repairs.repairer) {
    co_await repairs.repairer->finish(plan.leaving, Repairer::Staged::are_committed);
    completed = repairs.repairer->gained();
  }
  // Every copy that the recovery gave this worker is rebuilt, or it would be committed as zeros.
  layout.amendments().scan([&](ExtentId extent, Placement placement) {
    EA_CHECK(!placement.includes(peers_.self()) || durable_state_.store().holds(extent) ||
             std::ranges::binary_search(plan.leaving, extent) ||
             std::ranges::binary_search(completed, extent));
  });
  plan.arriving.insert(plan.arriving.end(), completed.begin(), completed.end());
}

/// Runs `step`. If it needs a block whose only sound copy is on an absent worker, this waits for
/// that worker to come back.
Task<> SyncSteps::wait_if_curable(Task<> step) {
  std::exception_ptr error;
  try {
    co_await step;
    co_return;
  } catch (const DataUnavailable&) {
    error = std::current_exception();
  }
  co_await down_replicas_.wait_if_curable(error, peers_, durable_state_.metadata().map());
  std::rethrow_exception(error);
}

Task<> SyncSteps::restore_damaged_blocks(Merger& merger, const CommitPlan& plan,
                                         const Layout& layout, const wire::Delta& delta) {
  const std::set<BlockId> damaged = merger.damaged();
  RunReader moves(delta.moves());
  for (const BlockId block : damaged) {
    const ExtentId extent = extent_of(block);
    const Placement replicas =
        moves.contains(raw(extent)) ? Placement::unpack(moves.peek()->value) : layout.at(extent);
    if (!replicas.includes(peers_.self()) || std::ranges::binary_search(plan.leaving, extent))
      continue;
    co_await merger.restore(block, peers_, replicas.other_than(peers_.self()));
  }
}

Task<> SyncSteps::commit(uint64_t map_digest) {
  wire::Prepared prepared;
  prepared.set_map_digest(map_digest);
  if (wire::Account account = sync_observer_.own_account(); account.workers() != 0) {
    *prepared.mutable_account() = std::move(account);
  }
  Task<wire::Prepared> round = rounds_.exchange<wire::Prepared>(
      wire::Round::PREPARE, prepared,
      [this](wire::Prepared& mine, const wire::Prepared& theirs) {
        EA_CHECK(mine.map_digest() == theirs.map_digest());
        if (theirs.has_account()) sync_observer_.add(*mine.mutable_account(), theirs.account());
      },
      [this](wire::Prepared&) { return commit_point_.commit(); });
  const wire::Prepared all = co_await round;
  sync_observer_.all_prepared(all.account());
}

}  // namespace epocharray
