#include "worker/worker.h"

#include <fmt/format.h>

#include "base/free_space.h"
#include "checkpoint/choice.h"
#include "checkpoint/format/descent.h"
#include "ledger/record/drains.h"
#include "ledger/record/inputs.h"
#include "ledger/record/transitions.h"

namespace epocharray {
namespace {

/// A disk gets longer than a peer does, since nothing else can do its work.
constexpr int kTimeoutsForDisk = 6;
constexpr Duration kQuietWait = std::chrono::seconds(5);

/// How often the store checks its files between syncs; zero means never. A lone worker has no other
/// copy to go on with, so it gains nothing by finding damage before its sync.
Duration watch_period(const Settings& settings) {
  return settings.expected_workers > 1 ? Duration(settings.failure_timeout) / 2 : Duration::zero();
}

std::set<uint64_t> processes_of(const wire::LedgerRecord& record) {
  std::set<uint64_t> processes;
  for (const wire::Member& member : record.members()) processes.insert(member.process());
  return processes;
}

Worker::Ending ending_in(const wire::LedgerRecord& record) {
  Worker::Ending ending{{record.generation() - 1, uint32_t(record.last_members_size())}};
  for (const wire::Member& member : record.last_members())
    ending.machines.push_back(member_identity(record, member).machine());
  ending.machines.erase(std::ranges::unique(ending.machines).begin(), ending.machines.end());
  return ending;
}

}  // namespace

Worker::Worker(Context& context, Seams seams, Hooks hooks)
    : context_(context),
      seams_(seams),
      hooks_(std::move(hooks)),
      changed_(context.loop),
      ledger_(context, seams.ledger),
      admission_(
          context, ledger_, seams.network,
          [this](const wire::LedgerRecord& record) { return check_disk(record); },
          std::bind_front(&Worker::is_outdone, this)),
      router_(context, seams.network, admission_),
      down_replicas_(context, ledger_),
      scope_([this](const std::exception_ptr& error) { stop_for(error); }) {
  scope_.spawn(live());
}

Worker::~Worker() {
  scope_.clear();
  end_generation();
  checkpoints_.own_files.clear();
  seams_.network.receive_writes_into(nullptr);
}

// ---- The worker's own life

Task<> Worker::live() {
  const Finally fall_silent([this] { end_generation(); });
  co_await open();
  co_await admission_.begin_replay();
  while (!admission_.job_is_over() && !job_succeeded() && !abort_state_.is_stopped()) {
    const bool admitted = co_await join();
    if (admitted) co_await serve_generation();
  }
  end_generation();
  checkpoints_.own_files.clear();
  co_await durable_state_->store().quiesce();
  if (!durable_state_->store().prepared()) durable_state_->store().rollback();
  if (ends_saved_run_ || has_read_end_of_run()) co_await durable_state_->finish_run();
  co_await durable_state_->store().close();
  throw_end_of_job();
}

Task<bool> Worker::join() {
  Scope recovery([this](const std::exception_ptr& error) { stop_for(error); });
  recovery.spawn(slow_machines_.end_own_leaves(seams_.network));
  co_return co_await admission_.join();
}

/// A worker that has missed the job's last reply learns from the ledger that the run has finished.
bool Worker::has_read_end_of_run() {
  const wire::LedgerRecord& record = ledger_.record();
  return context_.settings.start != Start::visit && !abort_state_.is_stopped() &&
         admission_.own_job_has_ended() && record.saved_run().state() == wire::Run::FINISHED &&
         durable_state_->has_last_commit(record) && !durable_state_->store().prepared();
}

Task<> Worker::open() {
  const Settings& settings = context_.settings;
  const auto on_failure = [this](const DiskFailure& failure) {
    stop_for(std::make_exception_ptr(failure));
  };
  const Store::Options options{.worker_name = settings.name,
                               .quota_bytes = settings.disk_bytes,
                               .hang_timeout = settings.failure_timeout * kTimeoutsForDisk,
                               .log_bytes = settings.manifest_log_bytes,
                               .on_failure = on_failure,
                               .on_commit_recorded = [this] { durable_state_->tell_position(); },
                               .counters = &context_.counters,
                               .watch_period = watch_period(settings),
                               .table_bytes = store_table_bytes(settings)};
  std::unique_ptr<Store> store = co_await Store::open(context_.loop, seams_.disk, options);
  co_await ledger_.refresh();
  if (settings.launcher_port != 0 && !settings.etcd_endpoints.empty())
    co_await ledger_.wait_for_record();
  if (!ledger_.exists() && store->id() != StoreId::none) {
    throw UsageError(settings.data_folder +
                     " belongs to a store, but the ledger is empty. Nothing was erased, and "
                     "`epocharray run --rebuild-ledger` makes a new one");
  }
  co_await ledger_.create(settings.block_bytes != 0 ? settings.block_bytes : kDefaultBlockBytes);
  peer_processes_ = processes_of(ledger_.record());

  const uint32_t block_bytes = ledger_.record().block_bytes();
  if (settings.block_bytes != 0 && settings.block_bytes != block_bytes) {
    throw UsageError(
        fmt::format("the store has blocks of {} bytes, not {}", block_bytes, settings.block_bytes));
  }
  memory_.emplace(context_, block_bytes, seams_.shared_memory, admission_.process());
  context_.settings.shared_memory = seams_.shared_memory.handle();
  seams_.network.receive_writes_into(&memory_->incoming);
  durable_state_.emplace(context_, std::move(store), block_bytes, hooks_.has_reached);
  scrubber_.emplace(context_, *durable_state_, memory_->bases);
}

Task<> Worker::serve_generation() {
  GenerationState::Observer observer{[this] { on_change(); },
                                     [this](const std::exception_ptr& error) { stop_for(error); },
                                     [this] { return operations_; },
                                     *hooks_.sync_observer,
                                     hooks_.free_disk_bytes,
                                     abort_state_.failures(),
                                     lacking_voter_};
  // A disk that is at the last commit has prepared every commit so far, and each of those has
  // dropped its changed blocks from the cache. Otherwise any cached block may be stale.
  if (!durable_state_->has_last_commit(ledger_.record())) {
    memory_->cache.erase_if([](const Cache::Entry&) { return true; });
  }
  drop_connections_to_former_members();
  patience_.note_members(ledger_.record());
  generation_state_ = std::make_unique<GenerationState>(
      context_, seams_.network, ledger_, *durable_state_, *memory_, *scrubber_, down_replicas_,
      checkpoints_, patience_, slow_machines_, observer);
  served_ = generation_state_->stamp().generation;
  const wire::Run run = run_after_commit(ledger_.record());
  generation_state_->start(admission_.confirmed_at());
  router_.connect(*generation_state_);
  while (!generation_state_->abort_cause() && !generation_state_->job_ended() &&
         !abort_state_.is_stopped()) {
    co_await changed_.wait();
  }
  if (abort_state_.is_stopped()) co_return;
  if (generation_state_->job_ended()) {
    co_await flush_replies();
    const Roster& roster = generation_state_->roster();
    ending_ = Ending{{raw(served_), uint32_t(roster.size())}};
    for (int machine = 0; machine < roster.machines(); ++machine)
      ending_->machines.push_back(roster.machine_name(roster.members_on(machine).front().id));
    const wire::Run& saved = metadata().run();
    ends_saved_run_ = context_.settings.start != Start::visit && saved.id() == run.id() &&
                      is_same(saved.command(), run.command());
  } else {
    co_await roll_back(*generation_state_->abort_cause());
  }
}

/// A new process may listen at an old address, on a machine that never closed our connections.
void Worker::drop_connections_to_former_members() {
  std::set<std::string> staying;
  for (const wire::Member& member : ledger_.record().members()) {
    if (peer_processes_.contains(member.process())) staying.insert(member.address());
  }
  seams_.network.keep_only(staying);
  peer_processes_ = processes_of(ledger_.record());
  if (served_ == Generation{} && !staying.empty()) abort_state_.failures().fall_behind();
}

/// Ends the generation, learns from the ledger whether its last epoch committed, and sets the cause
/// that the program will get.
Task<> Worker::roll_back(Cause cause) {
  const bool is_disk_full = cause.kind == ErrorKind::out_of_disk;
  if (is_disk_full) {
    const bool may_have_room_again = co_await wait_for_suspect();
    if (may_have_room_again) cause.kind = ErrorKind::epoch_aborted;
  }
  // The view change is started before the connections are broken. Otherwise the peers would race to
  // record a cause of their own, namely that this worker is lost.
  TaskGroup view_change(context_.loop);
  view_change.spawn(start_view_change(cause, generation_state_->self()));
  const bool has_started = co_await view_change.wait_for(context_.settings.failure_timeout);
  if (has_started) generation_state_->announce_end();
  generation_state_->keep_only_committed_frames();
  // Repeated silence suggests a network partition. Finding out which side is cut off takes new
  // connections.
  end_generation(has_started && ledger_.record().timeout_aborts() < 2 ? Connections::keep_idle
                                                                      : Connections::break_all);
  if (!has_started) {
    // A request that is still under way has left no error.
    const std::string why = ledger_.trouble().empty() ? "no answer in time" : ledger_.trouble();
    interrupt({ErrorKind::fenced, fmt::format("worker {} can't reach the ledger ({}) after: {}",
                                              context_.settings.name, why, cause.message)});
    co_await view_change.wait();
  }
  co_await durable_state_->store().quiesce();
  const bool has_commit = durable_state_->reconcile(ledger_.record());
  const bool is_retried = last_cause(ledger_.record()).value_or(Cause()).worth_retrying();
  if (has_commit && (!is_retried || is_disk_full)) {
    // No retry will reuse the epoch's space: the Placer shuns a disk that looks full. And the
    // program may exit once it has the cause. The wait is bounded, because the program may also go
    // on, and the view change would not wait.
    TaskGroup releasing(context_.loop);
    releasing.spawn(durable_state_->store().give_back_space());
    co_await releasing.wait_for(Duration(context_.settings.failure_timeout) / 4);
  }
  set_abort_cause(has_commit);
}

/// A machine that was given up early gets the rest of the failure timeout to come back.
Task<bool> Worker::wait_for_suspect() {
  while (patience_.awaits_suspect() && epocharray::is_running(ledger_.record(), served_)) {
    if (!ledger_.record().waiting().empty()) co_return true;
    co_await sleep(context_.loop, Duration(context_.settings.failure_timeout) / 20);
    co_await ledger_.try_refresh();
  }
  co_return false;
}

/// The wait is bounded, since a machine that has just died accepts no bytes. A worker that misses
/// the last reply learns of the job's end from the ledger.
Task<> Worker::flush_replies() {
  const auto flushed = std::make_shared<Signal>(context_.loop);
  seams_.network.flush([flushed] { flushed->notify_all(); });
  co_await flushed->wait_for(context_.settings.failure_timeout);
}

Task<> Worker::start_view_change(Cause cause, WorkerId self) {
  // Most workers find that another has started the view change already, and a read costs the ledger
  // less than a failed swap.
  if (cause.worth_retrying()) co_await ledger_.refresh();
  co_await ledger_.start_view_change(served_, cause, self);
  const std::optional<Cause> recorded = last_cause(ledger_.record());
  if (recorded && recorded->worth_retrying() && recorded->message.ends_with(cause.message)) {
    context_.log(LogLevel::warning, "rolling back to the last commit: " + recorded->message);
  }
}

Task<bool> Worker::check_disk(const wire::LedgerRecord& record) {
  const bool has_commit = durable_state_->reconcile(ledger_.record());
  // To register with the commit confirms it. The last process may have died between its two
  // records.
  if (has_commit && record.state() == wire::LedgerRecord::OPEN)
    durable_state_->store().adopt_commit();
  const Stamp commit = durable_state_->store().committed();
  const bool is_confirmed = shows_confirmed(record, commit, context_.settings.machine);
  const Generation generation{record.generation()};
  const bool is_generation_running = record.state() == wire::LedgerRecord::RUNNING;
  co_await durable_state_->store().record_commit();
  if (is_confirmed) durable_state_->note_confirmed();
  if (is_generation_running) last_running_checked_ = generation;
  changed_.notify_all();
  co_return has_commit;
}

Task<bool> Worker::is_outdone(bool has_commit) {
  const Store& store = durable_state_->store();
  std::optional<checkpoint::Manifest> commit;
  if (has_commit) commit = checkpoint::name_commit(store.id(), store.committed(), metadata());
  return checkpoint::is_outdone(checkpoints_.seams().folder, ledger_.record().commit_epoch(),
                                std::move(commit));
}

void Worker::end_generation(Connections connections) {
  connections == Connections::keep_idle ? seams_.network.reset_busy() : seams_.network.reset();
  router_.disconnect();
  generation_state_.reset();
  on_change();
}

void Worker::set_abort_cause(bool has_commit) {
  if (admission_.job_is_over()) return;
  const wire::LedgerRecord& record = ledger_.record();
  Cause abort_cause = last_cause(record).value_or(Cause());
  const bool is_own_generations = record.generation() == raw(served_) + 1;
  // A disk may lack the commit though the job has not gone on: it had no room to catch up, or the
  // workers of a new store have given up before they could meet.
  const bool has_job_stayed =
      abort_cause.kind == ErrorKind::out_of_disk ||
      (abort_cause.kind == ErrorKind::data_unavailable && record.commit_epoch() == 0);
  if (!has_commit && !(is_own_generations && has_job_stayed)) {
    abort_state_.failures().fall_behind();
    abort_cause = {ErrorKind::fenced,
                   fmt::format("the job has gone on to epoch {} without worker {}",
                               record.commit_epoch(), context_.settings.name)};
  } else if (is_own_generations && record.cause().is_for_drain()) {
    abort_state_.pass(std::move(abort_cause));
    return on_change();
  } else {
    context_.counters.add(Counter::aborts);
    // If later generations have ended too, the recorded cause is theirs. The next block report
    // tells of the failures among them.
    if (!is_own_generations) abort_cause.kind = ErrorKind::epoch_aborted;
  }
  interrupt(std::move(abort_cause));
}

void Worker::interrupt(Cause abort_cause) {
  hooks_.sync_observer->aborted(served_, abort_cause.message);
  if (abort_cause.kind == ErrorKind::fenced) {
    context_.counters.add(Counter::fenced);
    context_.log(LogLevel::warning, abort_cause.message);
  }
  if (!abort_cause.worth_retrying()) {
    abort_state_.failures().add(abort_cause, Epoch{ledger_.record().commit_epoch()});
    abort_cause.kind = ErrorKind::epoch_aborted;
  }
  abort_state_.pass(std::move(abort_cause));
  on_change();
}

/// What this throws stops the worker, and is what the program gets from then on.
void Worker::throw_end_of_job() {
  const wire::LedgerRecord& record = ledger_.record();
  const bool has_ended = admission_.own_job_has_ended();
  if (const std::optional<Cause> failure = last_cause(record);
      has_ended && failure && !job_succeeded()) {
    throw_error(failure->worth_retrying() ? ErrorKind::job_failed : failure->kind,
                failure->message);
  }
  if (has_ended && !ending_ && !record.last_members().empty()) ending_ = ending_in(record);
  throw Fenced(job_succeeded() ? "the job is over" : "the job is over, and another has begun");
}

void Worker::stop_for(const std::exception_ptr& error) {
  if (abort_state_.is_stopped()) return;
  abort_state_.stop(error);
  router_.hold_no_more();
  on_change();
  try {
    std::rethrow_exception(error);
  } catch (const DiskFailure& failure) {
    hooks_.disk_failed(failure);
  } catch (const Outdated& outdated) {
    hooks_.is_outdated(outdated);
  } catch (const std::exception&) {
    // The program will get it from its next call.
  }
}

// ---- What the program calls

bool Worker::is_running() const {
  return !abort_state_.is_stopped() && generation_state_ &&
         generation_state_->attempt() != nullptr && !generation_state_->abort_cause() &&
         !generation_state_->job_ended() && !generation_state_->is_beginning();
}

/// A commit that is not confirmed may yet be undone by a reopening, so no read may see it.
bool Worker::has_confirmed_epoch() const { return is_running() && durable_state_->is_confirmed(); }

Attempt* Worker::attempt() {
  return is_running() && !abort_state_.has_abort_cause() && !generation_state_->is_syncing()
             ? generation_state_->attempt()
             : nullptr;
}

int Worker::owner_rank(ExtentId extent) {
  return attempt() != nullptr ? layout().roster().rank_of(layout().at(extent).owner) : -1;
}

uint64_t Worker::owned_disk_bytes(ArrayId array) {
  if (attempt() == nullptr) return 0;
  const Store& store = durable_state_->store();
  uint64_t bytes = 0;
  for (const ExtentId extent : store.held()) {
    if (array_of(extent) == array && layout().at(extent).owner == generation_state_->self()) {
      bytes += store.stored_bytes(extent);
    }
  }
  return bytes;
}

Attempt* Worker::attempt_for_reads() {
  return has_confirmed_epoch() && !abort_state_.has_abort_cause() &&
                 generation_state_->allows_reads()
             ? generation_state_->attempt()
             : nullptr;
}

void Worker::on_change() {
  hooks_.allow_hits_until(attempt_for_reads() != nullptr ? generation_state_->lease_until()
                                                         : Time());
  changed_.notify_all();
}

Task<> Worker::wait_for_lease(bool only_to_read) {
  for (;;) {
    abort_state_.throw_if_any();
    if (is_running() &&
        (only_to_read ? !generation_state_->allows_reads() : generation_state_->is_syncing())) {
      throw UsageError("one thread used an array while another was in a sync");
    }
    if (has_confirmed_epoch()) {
      if (context_.loop.now() < generation_state_->lease_until()) co_return;
      context_.counters.add(Counter::lease_waits);
      generation_state_->note_wait_for_lease();
    }
    co_await changed_.wait();
  }
}

Task<> Worker::wait_for_abort_cause() {
  for (;;) {
    abort_state_.throw_if_any();
    co_await changed_.wait();
  }
}

std::optional<Cause> Worker::obstacle() const {
  if (generation_state_ && !generation_state_->obstacle().empty()) {
    return Cause{ErrorKind::data_unavailable, generation_state_->obstacle()};
  }
  if (ledger_.trouble().empty()) {
    const std::string obstacle = admission_.obstacle();
    if (obstacle.empty()) return std::nullopt;
    return Cause{ErrorKind::data_unavailable, obstacle};
  }
  if (tells_of_full_disk(ledger_.trouble())) {
    return Cause{ErrorKind::out_of_disk, "the ledger is out of disk: " + ledger_.trouble()};
  }
  return Cause{ErrorKind::fenced, fmt::format("worker {} can't reach the ledger: {}",
                                              context_.settings.name, ledger_.trouble())};
}

/// Says how many phases a resume has found.
void Worker::announce_run() {
  const wire::Run& saved = ledger_.record().saved_run();
  const uint64_t run = generation_state_->run();
  const uint64_t phases = metadata().phases_saved_by(saved.id());
  const Command& command = context_.settings.command;
  const Metadata* const guest = metadata().guest(run);
  if (context_.settings.start == Start::named) {
    if (saved.id() != run) return;
    context_.log(LogLevel::info,
                 fmt::format("the run '{}' goes on after {} saved phases", command.name, phases));
  } else if (asks_to_resume(context_.settings.start)) {
    context_.log(LogLevel::info,
                 fmt::format("--resume has found {} saved phases",
                             (guest != nullptr ? *guest : metadata()).phases_saved_by(run)));
    const std::string names = differences(saved.inputs(), ledger_.record().purpose().inputs());
    if (saved.id() == run && !names.empty()) {
      context_.log(LogLevel::warning, "the saved phases were made with other inputs: " + names);
    }
  }
}

Task<Worker::RankInfo> Worker::recover() {
  const Settings& settings = context_.settings;
  Time stuck_since{};
  std::optional<Time> last_stuck;
  bool has_explained = false;
  bool has_deferred = false;
  for (;;) {
    abort_state_.throw_unless_recoverable();
    if (has_confirmed_epoch() && operations_ == 0) break;
    if (const std::optional<Cause> cause = obstacle()) {
      const Time now = context_.loop.now();
      const bool lacks_ledger = cause->kind == ErrorKind::fenced;
      // A new list that is stuck like the last one does not restart the wait. But after a long cut
      // the other hosts need time to come back too.
      const bool is_cut_over = std::exchange(has_deferred, false) && !lacks_ledger;
      using enum GenerationState::WayBack;
      const auto way_back = generation_state_ ? generation_state_->way_back() : none;
      if (way_back == has_failed) throw_error(cause->kind, cause->message);
      if (!last_stuck || now - *last_stuck > 2 * settings.failure_timeout || is_cut_over ||
          way_back == is_open) {
        stuck_since = now;
      }
      last_stuck = now;
      if (now - stuck_since >= settings.unavailable_timeout && way_back == none) {
        has_deferred = lacks_ledger && hooks_.defer_to_launcher(cause->message);
        if (!has_deferred) throw_error(cause->kind, cause->message);
      }
      if (lacks_ledger && now - stuck_since >= kQuietWait && !std::exchange(has_explained, true)) {
        context_.log(LogLevel::warning, cause->message + ". Waiting for it");
      }
    }
    co_await changed_.wait_for(Duration(settings.failure_timeout) / 10);
  }
  abort_state_.recovered();
  on_change();
  const Roster& roster = generation_state_->roster();
  if (!has_run_)
    hooks_.is_running(durable_state_->note_job_began_by(generation_state_->stamp().epoch));
  if (!std::exchange(has_run_, true) && roster.rank_of(generation_state_->self()) == 0) {
    announce_run();
  }
  co_return RankInfo{roster.rank_of(generation_state_->self()), roster.size(), roster.machines(),
                     generation_state_->stamp(),
                     // A visit has the saved run's id, but a reader's phases are not that run's.
                     settings.only_reads ? ~generation_state_->run() : generation_state_->run(),
                     roster.member(generation_state_->self()).machine, roster.machine_starts(),
                     has_less_cache_than_job(ledger_.record(), settings),
                     ledger_.record().has_job_committed(),
                     end_ranks_of(ledger_.record(), settings)};
}

void Worker::throw_missed_failure() {
  if (!abort_state_.failures().catch_up()) return;
  const Cause cause{ErrorKind::epoch_aborted,
                    fmt::format("worker {} has missed an error", context_.settings.name)};
  if (generation_state_) generation_state_->abort(cause);
  abort_state_.pass(cause);
  on_change();
  abort_state_.throw_if_any();
}

void Worker::skip_missed_failures() {
  FailureLog& failures = abort_state_.failures();
  if (failures.has_due() || !failures.catch_up()) return;
  while (failures.has_due()) failures.take_due();
}

bool Worker::holds_checkouts(Reads reads) const {
  if (memory_->write_buffers.is_in_use()) return true;
  return reads == Reads::go_on ? operations_ > reads_through_syncs_
                               : operations_ > 0 || memory_->cache.any_pinned();
}

/// Returns false, and leaves the contribution as it is, if checkouts are held.
bool Worker::try_begin_sync(wire::Outcome& contribution, Reads reads) {
  // Hits are shut out first, so that none can slip in between the look at the pins and the sync.
  if (reads == Reads::stop) hooks_.allow_hits_until(Time());
  const bool is_leaving = contribution.step().kind() == wire::Step::LEAVE;
  if (!is_leaving && holds_checkouts(reads)) {
    on_change();
    return false;
  }
  generation_state_->begin_sync(std::move(contribution), reads);
  return true;
}

Task<wire::Outcome> Worker::sync(wire::Outcome contribution, Reads reads, Duration patience) {
  co_await wait_for_lease();
  throw_missed_failure();
  const uint64_t commits = durable_state_->commits();
  const Time deadline = context_.loop.now() + patience;
  contribution.set_includes_veteran(has_synced_ && contribution.step().kind() != wire::Step::PHASE);
  while (!try_begin_sync(contribution, reads)) {
    if (context_.loop.now() >= deadline) {
      throw UsageError(fmt::format("worker {} came to a sync with checkouts still held",
                                   context_.settings.name));
    }
    // A read checkout ends without a word to the loop.
    co_await sleep(context_.loop, std::chrono::milliseconds(2));
    co_await wait_for_lease();
  }
  while (durable_state_->commits() == commits) {
    abort_state_.throw_if_any();
    co_await changed_.wait();
  }
  co_await wait_for_confirmation();
  const bool is_of_phase = durable_state_->last_outcome().step().kind() == wire::Step::PHASE;
  if (!std::exchange(has_synced_, true))
    joined_older_workers_ = durable_state_->last_outcome().includes_veteran();
  if (is_of_phase || joined_older_workers_) hooks_.has_committed(is_of_phase);
  co_return durable_state_->last_outcome();
}

Task<wire::SavePoll> Worker::poll(std::string loop, wire::SavePoll mine) {
  // Only the root's record is up to date.
  mine.set_is_awaited(generation_state_ && drain_awaits_commit(ledger_.record()) &&
                      !generation_state_->roster().parent(generation_state_->self()));
  const std::function<Task<wire::Changes>(Attempt&)> meet = [&](Attempt& attempt) {
    wire::Changes part;
    part.mutable_outcome()->mutable_step()->set_name(fmt::format("the loop '{}'", loop));
    *part.mutable_poll() = mine;
    return attempt.barrier(std::move(part));
  };
  const wire::Changes all = co_await in_attempt<wire::Changes>(meet);
  co_return all.poll();
}

/// The GenerationState normally confirms its own commit. If it is aborted first, the members of the
/// next generation decide whether the commit counts as confirmed (`shows_confirmed`).
Task<> Worker::wait_for_confirmation() {
  const Duration timeout = context_.settings.failure_timeout;
  const Stamp commit = durable_state_->store().committed();
  Time ledger_seen = context_.loop.now();
  std::string problem;
  while (!durable_state_->is_confirmed()) {
    if (!problem.empty()) {
      context_.counters.add(Counter::fenced);
      throw Fenced(fmt::format("worker {} can't confirm that epoch {} is saved: {}",
                               context_.settings.name, raw(commit.epoch), problem));
    }
    if (!abort_state_.is_stopped()) co_await changed_.wait_for(timeout / 10);
    if (generation_state_ || ledger_.trouble().empty()) ledger_seen = context_.loop.now();
    if (abort_state_.is_stopped()) {
      problem = abort_state_.why_stopped();
    } else if (last_running_checked_ > commit.generation) {
      problem = "no other machine that is here has recorded it";
    } else if (context_.loop.now() - ledger_seen >= timeout) {
      problem = "it can't reach the ledger: " + ledger_.trouble();
    }
  }
}

Task<> Worker::leave(wire::Outcome farewell) {
  try {
    co_await wait_for_lease();
    farewell.mutable_step()->set_kind(wire::Step::LEAVE);
    try_begin_sync(farewell, Reads::stop);  // No checkout keeps a worker from leaving.
    co_await wait_for_abort_cause();
  } catch (const Fenced&) {
    if (!job_succeeded()) throw;
  }
}

Task<Cause> Worker::abort(Cause cause) {
  if (cause.worth_retrying()) cause.origin = Cause::Origin::program;
  if (is_running() && !abort_state_.has_abort_cause()) generation_state_->abort(cause);
  try {
    co_await wait_for_abort_cause();
  } catch (const std::exception&) {
    cause = cause_of(std::current_exception());
  }
  co_return cause;
}

Task<> Worker::fail_job(Cause cause) {
  // A program that gives up waiting for machines has not failed of itself.
  if (const std::optional<Cause> stuck = obstacle()) cause.kind = stuck->kind;
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    const wire::Member* member = find_member(record, context_.settings.name);
    if (member == nullptr || member->process() != admission_.process()) return false;
    end_job(record, cause);
    return true;
  };
  TaskGroup writing(context_.loop);
  writing.spawn(ledger_.update(change));
  co_await writing.wait_for(context_.settings.failure_timeout);
}

Task<> Worker::give_up(Cause cause) {
  try {
    co_await fail_job(cause);
    throw_error(cause.kind, cause.message);
  } catch (const std::exception&) {
    stop_for(std::current_exception());
  }
}

}  // namespace epocharray
