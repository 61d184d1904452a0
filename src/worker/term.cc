#include "worker/term.h"

#include <fmt/format.h>

#include "base/run_list.h"
#include "membership/patience.h"
#include "membership/transitions.h"
#include "sync/changes.h"
#include "worker/muster.h"

namespace epocharray {
namespace {

WorkerId own_id(const wire::LedgerRecord& record, const Settings& settings) {
  return WorkerId{static_cast<uint16_t>(find_member(record, settings.name)->worker())};
}

}  // namespace

Term::Term(Context& context, Network& network, LedgerClient& ledger, Replica& replica,
           Memory& memory, Absentees& absentees, Observer observer)
    : context_(context),
      ledger_(ledger),
      replica_(replica),
      memory_(memory),
      absentees_(absentees),
      observer_(std::move(observer)),
      roster_(ledger.record()),
      run_(ledger.record().run()),
      peers_(
          context, network, roster_, own_id(ledger.record(), context.settings),
          {Generation{ledger.record().generation()}, Epoch{ledger.record().commit_epoch()}},
          patience(ledger.record(), context.settings),
          [this](Cause cause) { abort(std::move(cause)); },
          [this](Incoming call) { handle(std::move(call)); }),
      lease_(
          context, ledger, peers_, [this](Cause cause) { abort(std::move(cause)); },
          observer_.changed, [this] { admit_latecomers_if_blocked(); }),
      rounds_(context, peers_),
      commit_point_(context, ledger, peers_.stamp().generation),
      scope_([this](const std::exception_ptr& error) { on_error(error); }) {}

void Term::start(Time confirmed) {
  lease_.start(confirmed);
  if (rounds_.parent()) peers_.watch(*rounds_.parent());
  for (const WorkerId child : rounds_.children()) peers_.watch(child);
  const wire::LedgerRecord& record = ledger_.record();
  scope_.spawn(assemble(StoreId{record.store()}, record.map_digest(), record.copies()));
}

void Term::abort(Cause cause) {
  if (abort_cause_ || job_ended_) return;
  abort_cause_ = std::move(cause);
  observer_.changed();
}

/// For when the ledger has left this generation: waits to be cancelled.
Task<> Term::stop() {
  abort({ErrorKind::epoch_aborted, "the generation has ended"});
  Signal never(context_.loop);
  co_await never.wait();
}

void Term::on_error(const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const DiskFailure&) {
    observer_.disk_failed(error);
  } catch (const std::exception&) {
    abort(cause_of(error));
  }
}

void Term::handle(Incoming call) try {
  const wire::Request& request = call.request();
  const Epoch epoch{request.epoch()};
  if (!roster_.contains(call.from())) return call.refuse();
  if (request.has_ping()) return lease_.answer_ping(std::move(call));
  if (request.has_watch()) return watchers_.push_back(std::move(call));
  if (epoch < stamp().epoch) return context_.counters.add(Counter::requests_late);

  const bool needs_attempt = !request.has_round() && !request.has_get_snapshot();
  if (epoch > stamp().epoch || (needs_attempt && !attempt_)) {
    // Its sender has seen a commit or a muster that is still on its way here.
    context_.counters.add(Counter::requests_held);
    early_.push_back(std::move(call));
  } else if (request.has_round()) {
    rounds_.receive(std::move(call));
  } else if (request.has_get_snapshot()) {
    call.reply({}, Payload::of(Buffer::of(replica_.metadata().snapshot())));
  } else {
    attempt_->handle(std::move(call));
  }
} catch (const Malformed&) {
  on_error(std::current_exception());
}

Task<> Term::assemble(StoreId store, uint64_t map_digest, uint32_t copies) {
  const Stamp last = wire::last_commit(ledger_.record());
  const bool caught_up = co_await catch_up(context_, peers_, replica_, store, last);
  if (!caught_up) {
    co_return block(
        fmt::format("none of the {} workers that are here has the store's last commit "
                    "(epoch {}) on its disk",
                    roster_.size(), raw(last.epoch)));
  }
  const Metadata& metadata = replica_.metadata();
  EA_CHECK(metadata.map().digest() == map_digest);

  const wire::Muster holdings = co_await muster(rounds_, replica_, self());
  layout_.emplace(metadata.map(), roster_, copies);
  layout_->amend(holdings);
  if (!layout_->unavailable().empty()) co_return block(describe_unavailable(*layout_, metadata));
  if (copies > 1 && roster_.machines() == 1) {
    co_return block(fmt::format("the store keeps two copies, but only machine {} is here",
                                roster_.machine_name(self())));
  }

  Duties duties(*layout_, replica_, self());
  strays_ = std::move(duties.strays);
  layout_->amendments().for_each([&](ExtentId extent, Placement placement) {
    if (placement.includes(self()) && !metadata.map().at(extent).includes(self()) &&
        replica_.store().holds(extent)) {
      context_.counters.add(Counter::seals_reused);
    }
  });
  context_.counters.add(Counter::generations_joined);
  begin_attempt();
  if (duties.to_rebuild.empty()) co_return;
  repairer_.emplace(
      context_, peers_, *layout_, replica_.store(), memory_.bases, [&](BlockId block) {
        return describe_blocks(metadata.catalogue(), metadata.block_bytes(), block, next(block));
      });
  scope_.spawn(repairer_->run(std::move(duties.to_rebuild)));
}

void Term::block(std::string obstacle) {
  obstacle_ = std::move(obstacle);
  context_.counters.add(Counter::generations_blocked);
  if (!rounds_.parent()) context_.log(obstacle_ + ". Waiting for them to come back");
  observer_.changed();
}

/// Latecomers normally join at a commit, but there will be none.
void Term::admit_latecomers_if_blocked() {
  if (obstacle_.empty() || ledger_.record().waiting().empty()) return;
  abort({ErrorKind::epoch_aborted, "worker " + ledger_.record().waiting(0) + " is joining"});
}

Task<> Term::wait_if_curable(std::exception_ptr error) {
  const Cause cause = cause_of(error);
  if (cause.kind != ErrorKind::data_unavailable) co_return;
  co_await absentees_.wait(roster_, replica_.metadata().map(), stamp().epoch, cause.message);
}

void Term::begin_attempt() {
  attempt_ =
      std::make_unique<Attempt>(context_, peers_, *layout_, replica_, memory_, fetch_experience_,
                                [this](const std::exception_ptr& error) { on_error(error); });
  is_syncing_ = false;
  for (Incoming& call : std::exchange(early_, {})) handle(std::move(call));
  observer_.changed();
}

void Term::begin_sync(wire::Outcome contribution) {
  is_syncing_ = true;
  observer_.witness.sync_called();
  observer_.changed();
  scope_.spawn(sync(std::move(contribution)));
}

Task<> Term::sync(wire::Outcome contribution) {
  const wire::Changes changes = co_await drain(std::move(contribution));
  if (changes.outcome().step().kind() == wire::Step::LEAVE) {
    job_ended_ = true;
    co_return observer_.changed();
  }
  observer_.witness.all_drained();
  const uint64_t map_digest = co_await prepare(changes);

  wire::Prepared prepared;
  prepared.set_map_digest(map_digest);
  if (wire::Account account = observer_.witness.own_account(); account.workers() != 0) {
    *prepared.mutable_account() = std::move(account);
  }
  Task<wire::Prepared> commit = rounds_.exchange<wire::Prepared>(
      wire::Round::PREPARE, prepared,
      [this](wire::Prepared& mine, const wire::Prepared& theirs) {
        EA_CHECK(mine.map_digest() == theirs.map_digest());
        if (theirs.has_account()) observer_.witness.add(*mine.mutable_account(), theirs.account());
      },
      [this](wire::Prepared& all) { return decide_on_commit(all); });
  const wire::Prepared all = co_await commit;
  observer_.witness.all_prepared(all.account());
  apply_commit(changes, map_digest);
}

/// When this returns, every write of the epoch has reached both of its holders.
Task<wire::Changes> Term::drain(wire::Outcome contribution) {
  attempt_->work().close();
  co_await attempt_->view().close();
  wire::Changes mine;
  if (contribution.step().kind() != wire::Step::LEAVE) {
    Writer::Report report = co_await attempt_->writer().drain();
    mine.set_blocks(std::move(report.blocks));
    mine.set_moves(std::move(report.moves));
    mine.set_loops_digest(attempt_->work().digest());
    contribution.mutable_step()->mutable_edits()->Assign(attempt_->edits().begin(),
                                                         attempt_->edits().end());
  }
  *mine.mutable_outcome() = std::move(contribution);
  mine.set_reporter(raw(self()));
  observer_.witness.drained();
  Task<wire::Changes> all = rounds_.exchange<wire::Changes>(
      wire::Round::DRAIN, std::move(mine),
      [this](wire::Changes& into, wire::Changes other) {
        combine(into, std::move(other), roster_);
      },
      [this](wire::Changes& changes) { return decide_on_changes(changes); });
  co_return co_await all;
}

Task<> Term::decide_on_changes(wire::Changes& changes) {
  finish(*changes.mutable_outcome());
  if (changes.outcome().step().kind() != wire::Step::LEAVE) co_return;
  const bool ended = co_await commit_point_.end_job();
  if (!ended) co_await stop();
}

/// When this returns, the disk durably holds every extent that the new map gives this worker.
Task<uint64_t> Term::prepare(const wire::Changes& changes) {
  wire::Delta delta;
  delta.set_run(run_);
  *delta.mutable_outcome() = changes.outcome();
  delta.set_moves(merge_runs(layout_->amendments().encode(), changes.moves()));
  Transition transition(replica_.metadata(), *layout_, delta, self(), strays_);

  co_await attempt_->close_claims();
  co_await finish_blocks(transition);

  const Store& store = replica_.store();
  std::erase_if(transition.arriving, [&](ExtentId extent) { return store.holds(extent); });
  std::erase_if(transition.leaving, [&](ExtentId extent) { return !store.holds(extent); });
  const Stamp commit{stamp().generation, next(stamp().epoch)};
  co_await replica_.prepare(commit, std::move(delta), std::move(transition.arriving),
                            std::move(transition.leaving));
  co_return transition.map_digest;
}

Task<> Term::finish_blocks(const Transition& transition) {
  std::exception_ptr error;
  try {
    Merger& merger = attempt_->merger();
    co_await merger.finish();
    for (const Cut cut : transition.cuts) co_await merger.truncate(cut.block, cut.offset);
    if (repairer_) co_await repairer_->finish(transition.leaving);
    co_return;
  } catch (const DataUnavailable&) {
    error = std::current_exception();
  }
  co_await wait_if_curable(error);
  std::rethrow_exception(error);
}

Task<> Term::decide_on_commit(wire::Prepared& prepared) {
  const bool goes_on = co_await commit_point_.commit(next(stamp().epoch), prepared.map_digest());
  if (!goes_on) co_await stop();
}

void Term::apply_commit(const wire::Changes& changes, uint64_t map_digest) {
  const uint64_t dropped =
      invalidate(memory_.cache, changes, replica_.metadata().block_bytes(),
                 [&](BlockId block) { return attempt_->writer().is_sole_writer(block); });
  context_.counters.add(Counter::blocks_invalidated, dropped);
  attempt_.reset();
  repairer_.reset();
  strays_.clear();
  replica_.commit();
  EA_CHECK(replica_.metadata().map().digest() == map_digest);
  layout_->forget_amendments();
  peers_.enter_next_epoch();
  begin_attempt();
}

}  // namespace epocharray
