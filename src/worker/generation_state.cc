#include "worker/generation_state.h"

#include <fmt/format.h>

#include "checkpoint/going_back.h"
#include "cluster/membership/timeouts.h"
#include "cluster/metadata/guarded_run.h"
#include "commit/derived_commit.h"
#include "commit/sync_times.h"
#include "ledger/record/quorum.h"
#include "ledger/record/runs.h"
#include "ledger/record/sick_leave.h"
#include "recovery/block_report.h"
#include "recovery/draining.h"

namespace epocharray {

GenerationState::GenerationState(Context& context, Network& network, LedgerClient& ledger,
                                 DurableState& durable_state, Memory& memory, Scrubber& scrubber,
                                 DownReplicas& down_replicas, checkpoint::Schedule& checkpoints,
                                 Patience& patience, health::SlowMachines& slow_machines,
                                 Observer observer)
    : context_(context),
      ledger_(ledger),
      durable_state_(durable_state),
      memory_(memory),
      scrubber_(scrubber),
      down_replicas_(down_replicas),
      observer_(std::move(observer)),
      roster_(ledger.record()),
      run_(ledger.record().run()),
      peers_(
          context, network, roster_, id_of(*find_member(ledger.record(), context.settings.name)),
          {Generation{ledger.record().generation()}, Epoch{ledger.record().commit_epoch()}},
          silence_timeout(ledger.record(), context.settings),
          [this](Cause cause) { abort(std::move(cause)); },
          [this](Incoming call) { handle(std::move(call)); }),
      sharing_(context, memory.shared, memory.directory ? &*memory.directory : nullptr, peers_,
               durable_state.store(), memory.cache),
      lease_(
          context, ledger, peers_, [this](Cause cause) { abort(std::move(cause)); },
          observer_.changed, [this] { admit_joiners_if_urgent(); }),
      machine_watch_(
          context, network, peers_, patience, [this] { return can_spare_machine(); },
          [this](Cause cause) { abort(std::move(cause)); }),
      rounds_(context, peers_),
      steps_(context, ledger, peers_, rounds_, durable_state, down_replicas,
             observer_.sync_observer, observer_.lacking_voter),
      confirmation_(context, peers_, rounds_, durable_state.store(), ledger.record()),
      checkpoint_member_{context, peers_, durable_state, ledger, checkpoints},
      checkups_(
          context, peers_, durable_state.store(), ledger, slow_machines,
          {.is_syncing = [this] { return is_syncing_; },
           .waiting_calls = observer_.waiting_calls,
           .heartbeat_times = [this] { return machine_watch_.take_heartbeat_times(); },
           .state_of_round = [this] { return rounds_.state(); },
           .lacks_copies = [this] { return is_repairing() || fewest_copies() < 2; },
           .are_disks_equal = [this] { return layout_ && !layout_->room().has_small_disks(); }},
          [&patience](Duration pause) { patience.note_delay(pause); }),
      scope_([this](const std::exception_ptr& error) { on_error(error); }) {
  steps_.before_end([this] { return checkpointer_.take_last(run_); });
}

void GenerationState::start(Time confirmed) {
  lease_.start(confirmed);
  if (ledger_.record().timeout_aborts() > 0) epoch_of_silence_ = stamp().epoch;
  machine_watch_.start();
  down_replicas_.note_members(roster_);
  if (rounds_.parent()) scope_.spawn(watch(*rounds_.parent()));
  for (const WorkerId child : rounds_.children()) scope_.spawn(watch(child));
  scope_.spawn(checkups_.run());  // It sets the weights, which the block report needs.
  scope_.spawn(assemble(ledger_.record()));
}

void GenerationState::abort(Cause cause) {
  if (abort_cause_ || job_ended_) return;
  if (cause.origin == Cause::Origin::worker) {
    cause.message = fmt::format("{} failed: {}", roster_.describe(self()), cause.message);
  }
  if (!cause.was_disconnected) note_silent(cause.suspected);
  abort_cause_ = std::move(cause);
  lease_.stop_adapting();
  observer_.changed();
}

void GenerationState::note_silent(WorkerId worker) {
  if (!roster_.contains(worker)) return;
  silent_worker_ = worker;
  ledger_.avoid(roster_.machine_name(worker));
}

/// Waits for a neighbour to announce a view change. The news is passed on at once, so that all
/// workers turn to the ledger at the same time.
Task<> GenerationState::watch(WorkerId neighbour) {
  const WorkerId silent = co_await peers_.watch(neighbour);
  note_silent(silent);
  announce_end();
  abort({ErrorKind::epoch_aborted, kGenerationEnded});
}

void GenerationState::announce_end() {
  is_end_announced_ = true;
  wire::Reply reply;
  reply.set_silent_worker(raw(silent_worker_));
  for (Incoming& watcher : std::exchange(watchers_, {})) watcher.reply(reply);
}

void GenerationState::keep_only_committed_frames() {
  if (!attempt_) return;
  Cache& cache = memory_.cache;
  // After the drain the epoch may still commit, and this worker may learn that only from the
  // ledger. So the changed blocks are dropped. They include this worker's own writes.
  if (drained_) {
    invalidate(cache, *drained_, durable_state_.metadata().block_bytes(),
               [](BlockId) { return false; });
  }
  cache.erase_if([&](const Cache::Entry& entry) {
    const bool is_committed =
        drained_ ? cache.is_visible(entry) : attempt_->view().committed(entry.block) != nullptr;
    // A checkout that is still held must go on showing its bytes, whatever the next attempt writes.
    // Nor does the cache show which of a remake's blocks count.
    const bool may_be_remade =
        !layout_->lost().empty() && layout_->is_derived(extent_of(entry.block));
    const bool is_kept = is_committed && !cache.is_pinned(entry) && !may_be_remade;
    if (is_kept) context_.counters.add(Counter::frames_kept);
    return !is_kept;
  });
}

void GenerationState::on_error(const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const DiskFailure&) {
    observer_.disk_failed(error);
  } catch (const std::exception&) {
    Cause cause = cause_of(error);
    if (cause.kind == ErrorKind::out_of_disk && context_.settings.start != Start::visit) {
      cause.full_disk = {.is_quota = Placer::is_near_quota(durable_state_.store().allocated_bytes(),
                                                           context_.settings.disk_bytes),
                         .others_take_its_copies = !layout_ || layout_->relieves_full_disks()};
    }
    abort(std::move(cause));
  }
}

void GenerationState::handle(Incoming call) try {
  const wire::Request& request = call.request();
  const Epoch epoch{request.epoch()};
  if (!roster_.contains(call.from())) return call.refuse();
  if (!roster_.same_machine(call.from(), self())) call.count_in(context_.counters);
  if (request.has_ping()) return lease_.answer_ping(std::move(call));
  if (request.has_confirm_silence()) return machine_watch_.answer(std::move(call));
  if (request.has_watch()) {
    watchers_.push_back(std::move(call));
    return is_end_announced_ ? announce_end() : void();
  }
  if (request.round().kind() == wire::Round::CHECKPOINT) {
    return checkpoint_member_.rounds.receive(std::move(call));
  }
  if (request.round().kind() == wire::Round::HEALTH) return checkups_.receive(std::move(call));
  if (request.write().is_restored()) return scope_.spawn(restorer_.stage(std::move(call)));
  if (epoch < stamp().epoch) return context_.counters.add(Counter::requests_late);

  const bool needs_attempt = !request.has_round() && !request.has_get_snapshot();
  if (epoch > stamp().epoch || (needs_attempt && !attempt_)) {
    // Its sender has seen a commit or a block report that is still on its way here.
    context_.counters.add(Counter::requests_held);
    early_.push_back(std::move(call));
  } else if (request.has_round()) {
    rounds_.receive(std::move(call));
  } else if (request.has_confirm_commit()) {
    confirmation_.receive(std::move(call));
  } else if (request.has_get_snapshot()) {
    snapshots_.answer(std::move(call));
  } else {
    attempt_->handle(std::move(call));
  }
} catch (const Malformed&) {
  on_error(std::current_exception());
}

/// No disk is changed until the members are known to have all that the job needs. A disk that has
/// missed a change of blocks counts as empty, but if the others lack something, it may be the
/// operator's last hope.
Task<> GenerationState::assemble(wire::LedgerRecord record) {
  std::optional<Metadata> fetched;
  if (!durable_state_.has_last_commit(record)) {
    checkpoint_member_.schedule.changed.reset();
    checkpoint_member_.schedule.own_files.clear();
    fetched = co_await fetch_metadata(context_, peers_, record);
    if (!fetched) {
      block(fmt::format("none of the {} workers that are here has the store's last commit "
                        "(epoch {}) on its disk",
                        roster_.size(), record.commit_epoch()),
            0);
      co_return co_await go_back_if_allowed(record);
    }
  }
  const Metadata& metadata = durable_state_.metadata();
  const Metadata& last_commit = fetched ? *fetched : metadata;
  EA_CHECK(last_commit.map().digest() == record.map_digest());

  Store& store = durable_state_.store();
  const bool keeps_blocks = !fetched || durable_state_.keeps_blocks_for(*fetched);
  std::vector<ExtentId> held = store.held();
  const bool is_old =
      !keeps_blocks && (!held.empty() || store.prepared() || !store.damage().empty());
  if (!keeps_blocks) held.clear();
  leave_out_damaged_derived(held, last_commit.derived(), store);
  const Epoch began_at = durable_state_.note_job_began_by(Epoch{record.commit_epoch()});
  const DiskSpace space{
      room_of(store, roster_, self(), context_.settings.disk_bytes, observer_.free_disk_bytes()),
      store.bytes_in_use(), last_commit.block_bytes(), peers_.weight(self())};
  const wire::BlockReport holdings =
      co_await exchange_block_reports(rounds_, last_commit.map(), held, self(), is_old, began_at,
                                      space, observer_.failures.since(stamp().epoch));
  observer_.failures.learn(holdings.failures());
  durable_state_.note_job_began_by(Epoch{holdings.job_began_at()});
  const auto lay_out = [&](const Metadata& commit) {
    layout_.emplace(commit.map(), roster_, record.copies(), &commit.derived()).amend(holdings);
  };
  lay_out(last_commit);
  std::string obstacle = find_obstacle(*layout_, last_commit, context_.settings);
  if (obstacle.empty()) obstacle = why_no_quorum(record);
  const int copies = !obstacle.empty() && layout_->unavailable().empty() ? 1 : 0;
  if (obstacle.empty()) {
    obstacle = co_await find_need_for_old_disks(context_, rounds_, *layout_, last_commit, holdings,
                                                store, memory_.bases, std::move(held), self());
  }
  if (obstacle.empty() && record.cause().has_lost_data()) obstacle = record.cause().message();
  if (fetched) layout_.reset();  // It refers to the fetched map.
  if (!obstacle.empty()) {
    block(obstacle, copies);
    if (copies == 0) co_await go_back_if_allowed(record);
    co_return;
  }

  co_await catch_up(context_, durable_state_, record, std::move(fetched));
  if (!layout_) lay_out(metadata);
  if (roster_.has_leavers()) {
    check_room_for_drain(*layout_, durable_state_, self(), context_.settings.disk_bytes,
                         observer_.free_disk_bytes());
  }
  co_await wait_until_all_have_caught_up(rounds_, lease_);
  // Only now can no later opening choose an epoch that this ledger's opening has undone.
  co_await durable_state_.give_back_inherited_space();
  co_await begin_work(record);
}

Task<> GenerationState::begin_work(const wire::LedgerRecord& record) {
  if (!rounds_.parent()) scope_.spawn(confirm_drains(ledger_, stamp().generation));
  checkpoint_member_.schedule.blocked_since.reset();
  durable_state_.note_confirmed();
  context_.settings.is_marked = context_.settings.has_opening = true;
  const checkpoint::Restorer::Commit commit =
      std::bind_front(&CommitPoint::commit_restore, &steps_.commit_point());
  co_await restorer_.restore_if_needed(record, layout_->room(), commit);
  scope_.spawn(checkpoint::keep_making_room(checkpoint_member_));

  Duties duties(*layout_, durable_state_, self());
  repairs_.strays = std::move(duties.strays);
  context_.counters.add(Counter::seals_reused, duties.seals_reused);
  context_.counters.add(Counter::generations_joined);
  const uint64_t succeeded = succeeded_run(record, context_.settings);
  is_beginning_ = is_syncing_ =
      must_commit_beginning(record, durable_state_.metadata(), context_.settings);
  begin_attempt();
  start_repairs(std::move(duties.to_rebuild));
  if (is_beginning_) {
    wire::Outcome beginning;
    beginning.mutable_step()->set_begins_run(true);
    observer_.sync_observer.sync_called();
    co_await sync(std::move(beginning));
    is_beginning_ = false;
    observer_.changed();
  }
  scope_.spawn(checkpointer_.run(*layout_, succeeded, [this] { return wait_for_repairs(); }));
}

void GenerationState::start_repairs(std::vector<ExtentId> to_rebuild) {
  if (to_rebuild.empty() && !durable_state_.store().is_suspect()) return;
  const Metadata& metadata = durable_state_.metadata();
  repairs_.repairer.emplace(
      context_, peers_, *layout_, durable_state_.store(), memory_.bases, [&](BlockId block) {
        return describe_blocks(metadata.catalogue(), metadata.block_bytes(), block, next(block));
      });
  scope_.spawn(repairs_.repairer->run(std::move(to_rebuild)));
}

void GenerationState::block(std::string obstacle, int fewest_copies) {
  copies_when_blocked_ = fewest_copies;
  obstacle_ = std::move(obstacle);
  context_.counters.add(Counter::generations_blocked);
  if (!rounds_.parent()) {
    context_.log(LogLevel::warning, obstacle_ + ". Waiting for them to come back");
    scope_.spawn(ledger_.note_blocked(stamp().generation));
    scope_.spawn(ledger_.update(end_all_sick_leaves));
  }
  observer_.changed();
}

Task<> GenerationState::go_back_if_allowed(const wire::LedgerRecord& record) {
  const bool is_alone = roster_.machines() == 1 && context_.settings.expected_machines > 1;
  if (!record.purpose().may_go_back() || is_alone || !why_no_quorum(record).empty()) co_return;
  way_back_ = WayBack::is_open;
  const std::string why_not = co_await checkpoint::go_back(checkpoint_member_, obstacle_);
  obstacle_ += ". The job can't go back, since " + why_not;
  way_back_ = WayBack::has_failed;
  observer_.changed();
}

std::optional<int> GenerationState::fewest_copies() const {
  if (!obstacle_.empty()) return copies_when_blocked_;
  if (!attempt_) return std::nullopt;
  if (!layout_->unavailable().empty()) return 0;
  const bool lacks_copies = repairs_.repairer && repairs_.repairer->lacks_copies();
  return lacks_copies ? 1 : static_cast<int>(layout_->copies());
}

/// Between two commits at most one machine is given up early. So false alarms can't keep a job from
/// committing, or take a second machine from it. Nor may their repairs fill the disks.
bool GenerationState::can_spare_machine() const {
  return attempt_ && !abort_cause_ && !awaits_repairs() && stamp().epoch != epoch_of_silence_ &&
         has_room_without_a_machine(roster_, durable_state_, self(), context_.settings.disk_bytes,
                                    observer_.free_disk_bytes());
}

/// Whether the machine that was given up early is back, before a commit has outdated its disks.
bool GenerationState::is_false_alarm_over() const {
  const wire::LedgerRecord& record = ledger_.record();
  if (early_suspicion(record) == nullptr || !awaits_repairs() || !record.unfit().empty())
    return false;
  for (int index = 0; index < record.identities_size(); ++index) {
    const WorkerId worker{static_cast<uint16_t>(index + 1)};
    const bool is_missed =
        !roster_.contains(worker) && durable_state_.metadata().map().tally().held(worker) > 0;
    if (is_missed && std::ranges::count(record.waiting(), roster_.name(worker)) == 0) return false;
  }
  return true;
}

/// Joiners are normally admitted at a commit. But a blocked generation will never commit, and after
/// a false alarm an abort costs less than to rebuild a machine's copies and then refill it.
void GenerationState::admit_joiners_if_urgent() {
  if (ledger_.record().waiting().empty() || (obstacle_.empty() && !is_false_alarm_over())) return;
  abort({ErrorKind::epoch_aborted, "worker " + ledger_.record().waiting(0) + " is joining"});
}

Task<> GenerationState::wait_if_curable(std::exception_ptr error) {
  return down_replicas_.wait_if_curable(std::move(error), peers_, durable_state_.metadata().map());
}

/// A snapshot holds the map's list and the checksums twice more while it is encoded. A commit's
/// moves are in the round's message, the delta, its encoding and the manifest's record.
void GenerationState::pay_for_metadata(uint64_t moves_bytes) {
  const Metadata& metadata = durable_state_.metadata();
  const uint64_t kept_bytes = metadata.map().bytes() + metadata.derived().checksums().size();
  memory_.pay_for_metadata(4 * kept_bytes + 7 * moves_bytes, metadata.block_bytes());
}

void GenerationState::begin_attempt() {
  pay_for_metadata(0);
  EA_CHECK(durable_state_.store().committed().epoch == stamp().epoch &&
           !durable_state_.store().prepared());
  if (!layout_->lost().empty()) forget_unowned_blocks(memory_.cache, *layout_);
  sharing_.open(*layout_);
  attempt_ = std::make_unique<Attempt>(
      context_, peers_, rounds_, *layout_, durable_state_, memory_, sharing_, fetch_peer_stats_,
      part_policy_, [this](const std::exception_ptr& error) { on_error(error); });
  const size_t workers_here = roster_.members_on(roster_.member(self()).machine).size();
  attempt_->spawn(scrubber_.run(attempt_->fetcher(), workers_here));
  for (Incoming& call : std::exchange(early_, {})) handle(std::move(call));
  observer_.changed();
}

void GenerationState::begin_sync(wire::Outcome contribution, Reads reads) {
  EA_CHECK(attempt_ && !is_syncing_);
  is_syncing_ = true;
  reads_in_sync_ = reads;
  observer_.sync_observer.sync_called();
  observer_.changed();
  scope_.spawn(sync(std::move(contribution)));
}

Task<> GenerationState::sync(wire::Outcome contribution) {
  SyncTimes times(context_, stamp().epoch, contribution.step());
  if (contribution.step().kind() == wire::Step::LEAVE && context_.settings.leaves_two_copies) {
    if (is_repairing()) context_.log(LogLevel::info, "rebuilding lost copies before the job ends");
    co_await steps_.finish_repairs(repairs_);
  }
  drained_ =
      co_await steps_.drain(*attempt_, *layout_, repairs_, std::move(contribution), reads_in_sync_);
  times.end_drain(steps_.drained_at());
  const wire::Changes& changes = *drained_;
  pay_for_metadata(changes.moves().size());
  if (changes.outcome().step().kind() == wire::Step::LEAVE) {
    job_ended_ = true;
    co_return observer_.changed();
  }
  TaskGroup checking(context_.loop);
  checking.spawn(lease_.check_reach_of_ledger());
  const uint64_t map_digest = co_await steps_.prepare(*attempt_, *layout_, repairs_, changes);
  co_await checking.wait();
  times.end_prepare();
  co_await checkpointer_.before_commit(changes);
  co_await steps_.commit(map_digest);
  confirmation_.pass_on_commit();
  times.end_commit();
  // The layout then stays in use. If it names extents that are gone, a view change must renew it.
  const bool is_layout_stale =
      changes.skips_repairs() && has_edit(changes.outcome().step(), wire::Edit::DROP);
  apply_commit(changes, map_digest);
  drained_.reset();
  co_await confirmation_.confirm();
  times.end_confirmation();
  durable_state_.note_confirmed();
  checkpointer_.after_confirmation();
  recall_sick_if_data_outgrow_disk();
  if (is_layout_stale) {
    co_return abort(
        {ErrorKind::epoch_aborted, "arrays were dropped, which makes room for repairs"});
  }
  is_syncing_ = false;
  observer_.changed();
}

/// A machine that returns makes room on the others only two commits later. So once they are full,
/// it is too late to take it back.
void GenerationState::recall_sick_if_data_outgrow_disk() {
  constexpr uint64_t kCommitsAhead = 4;
  const Store& store = durable_state_.store();
  if (!misses_room_of_sick(ledger_.record()) || layout_->room().is_small(self())) return;
  uint64_t bytes = 0;
  for (const ExtentId extent : store.held()) bytes += store.stored_bytes(extent);
  const uint64_t before = std::exchange(bytes_at_last_commit_, bytes);
  if (bytes <= before) return;
  const uint64_t usable_bytes = Room::usable_part(
      room_of(store, roster_, self(), context_.settings.disk_bytes, observer_.free_disk_bytes()));
  if (2 * bytes > usable_bytes && bytes + kCommitsAhead * (bytes - before) > usable_bytes)
    scope_.spawn(ledger_.update(recall_sick_for_good));
}

void GenerationState::apply_commit(const wire::Changes& changes, uint64_t map_digest) {
  const uint64_t dropped =
      invalidate(memory_.cache, changes, durable_state_.metadata().block_bytes(),
                 [&](BlockId block) { return attempt_->writer().is_sole_writer(block); });
  context_.counters.add(Counter::blocks_invalidated, dropped);
  attempt_.reset();
  part_policy_.forget(changes.blocks());
  sharing_.close();
  if (!changes.skips_repairs()) {
    // With two copies, the prepare has shown that every lost block was written again or dropped.
    if (layout_->copies() > 1) durable_state_.store().clear_suspicion();
    repairs_.repairer.reset();
    repairs_.strays.clear();
  } else if (!rounds_.parent() && layout_->unavailable().empty() &&
             !std::exchange(has_warned_of_one_copy_, true)) {
    context_.log(
        LogLevel::warning,
        "there is no room to rebuild lost copies, so some blocks may be on one machine only. "
        "The next job rebuilds them, once arrays have been dropped or room has been made");
  }
  scrubber_.note_prepared_blocks();
  durable_state_.commit();
  if (!changes.skips_repairs()) layout_->forget_amendments();
  if (may_lose_derived(changes)) forget_unowned_blocks(memory_.cache, *layout_);
  EA_CHECK(durable_state_.metadata().map().digest() == map_digest);
  peers_.enter_next_epoch();
  begin_attempt();
}

}  // namespace epocharray
