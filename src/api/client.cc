#include "api/client.h"

#include <fmt/format.h>

#include <cstdio>

#include "api/c_checkouts.h"
#include "api/for_each.h"
#include "api/stopped_run.h"
#include "launcher/link/launcher_link.h"

namespace epocharray::detail {
namespace {

constexpr std::string_view kNoPhase = "(no phase)";
constexpr std::string_view kLoopState = "state";
/// Work that an abort has left with the program's threads may hold checkouts when a later epoch
/// ends. Without an abort, a checkout that is held then is the program's mistake.
constexpr Duration kPatienceWithOldWork = std::chrono::minutes(2);

thread_local Contribution* t_held_contribution = nullptr;

bool job_succeeded(Runtime& runtime) {
  return runtime.enter([](Worker& worker) { return worker.job_succeeded(); });
}

/// Returns the generation that has passed the last barrier.
Generation report_end_of(Runtime& runtime) {
  const Worker::Ending ending = runtime.enter([](Worker& worker) { return worker.ending(); });
  report_job_end({ending.barrier, ending.machines});
  return Generation{ending.barrier.generation};
}

ToldRanks::Place place_in(const Worker::RankInfo& job) {
  return {raw(job.stamp.generation), job.rank, job.size, job.end};
}

/// The attempt ends in the same turn of the loop in which the worker accepts writes again.
Task<Worker::RankInfo> recover_on_loop(Worker& worker, Attempts& attempts) {
  Worker::RankInfo rank_info = co_await worker.recover();
  attempts.enter_generation(rank_info.stamp.generation);
  co_return rank_info;
}

Worker::RankInfo wait_until_running(Runtime& runtime) try {
  return runtime.wait([&](Worker& worker) { return recover_on_loop(worker, runtime.attempts()); });
} catch (const Drained&) {
  exit_as_drained();
}

/// A worker that was cut off, or came late, may find that the others have finished the program.
/// There is then no job to return to and nothing has gone wrong, so the process just ends.
Worker::RankInfo recover_or_retire(Runtime& runtime) try {
  return wait_until_running(runtime);
} catch (const Fenced&) {
  if (!job_succeeded(runtime)) throw;
  report_end_of(runtime);
  retire();
} catch (const NothingToDo&) {
  exit_with_nothing_to_do();
}

/// Unlike `cause_of`, this takes an exception that is not an Error for the program's own failure,
/// which is not worth a retry.
Cause cause_of_current_exception() try { throw; } catch (const Error& error) {
  return {error.kind(), error.what()};
} catch (const std::exception& error) {
  return {ErrorKind::job_failed, error.what()};
} catch (...) {
  return {ErrorKind::job_failed, "an exception that is no std::exception"};
}

}  // namespace

Client::Client(Settings settings, std::function<bool()> interrupted)
    : runtime_(std::move(settings), std::move(interrupted)),
      rank_info_(recover_or_retire(runtime_)),
      told_ranks_(place_in(rank_info_), int(runtime_.settings().replayed_barrier.ranks)),
      epoch_offset_(leave_out_epochs_of_guests()),
      block_bytes_(runtime_.enter([](Worker& worker) { return worker.metadata().block_bytes(); })),
      cache_(runtime_.enter([](Worker& worker) -> Cache& { return worker.memory().cache; })),
      handles_(this, block_bytes_),
      replay_(runtime_.enter([this](Worker& worker) {
        return Replay(rank_info_.run, phases_of(worker),
                      [this](const Catalogue& catalogue) { handles_.update(catalogue); });
      })),
      setup_(runtime_.enter([this](Worker& worker) {
        return Setup(replay_, phases_of(worker), rank_info_.run, epoch());
      })),
      first_own_array_(runtime_.enter([this](Worker& worker) {
        return phases_of(worker).catalogue_at_start_of(rank_info_.run).unused_id();
      })) {
  choose_whether_to_commit();
  note_attempt(kNoPhase);
}

/// The program takes each unsaved phase for an epoch.
void Client::agree_on_unsaved_phases() {
  while (unsaved_) {
    if (become_guest_if_saved()) return set_rank_info(recover_or_retire(runtime_));
    try {
      unsaved_->agree(rank_info_.stamp.generation, rank_info_.rank);
      const std::lock_guard lock(rank_info_mutex_);
      rank_info_.stamp.epoch = Epoch{raw(stored_epoch_) + unsaved_->count()};
      told_ranks_.begin_end_in(unsaved_->last_generation(), /*size=*/0);
      return;
    } catch (const Error& error) {
      if (!Cause{error.kind()}.worth_retrying()) throw;
    }
    set_rank_info(recover_or_retire(runtime_));
  }
}

void Client::note_attempt(std::string_view phase) {
  runtime_.record([&](Recorder& recorder) { recorder.begin(phase); });
}

Epoch Client::epoch() const {
  const std::lock_guard lock(rank_info_mutex_);
  return rank_info_.stamp.epoch;
}

void Client::set_rank_info(Worker::RankInfo rank_info) {
  {
    const std::lock_guard lock(rank_info_mutex_);
    const bool counts_phases = unsaved_ && !rules_.is_in_setup();
    rank_info.stamp.epoch =
        counts_phases ? rank_info_.stamp.epoch : Epoch{raw(rank_info.stamp.epoch) + epoch_offset_};
    rank_info_ = std::move(rank_info);
    told_ranks_.move_to(place_in(rank_info_));
  }
  check_parameters();
}

const Worker::RankInfo& Client::rank_info() {
  runtime_.save_gate().before_looking_at_job();
  return rank_info_;
}

int Client::tell_rank() {
  return ask([this](const Worker::RankInfo& job) {
    if (!rules_.is_in_phase()) told_ranks_.tell_rank();
    return job.rank;
  });
}

int Client::tell_size() {
  return ask([this](const Worker::RankInfo& job) {
    if (!rules_.is_in_phase()) told_ranks_.tell_size();
    return job.size;
  });
}

AttemptId Client::attempt_for_handle(std::string_view call) {
  if (rules_.is_between_phases()) {
    throw UsageError(fmt::format("`{}` was called between phases. Call it in the body", call));
  }
  // An item that has handed out its attempt must not outlast that attempt.
  runtime_.save_gate().before_looking_at_job();
  return runtime_.attempts().for_handle(call);
}

void Client::contribute(AttemptId handle, const std::function<void(Contribution&)>& give) {
  if (t_held_contribution != nullptr && handle == AttemptId{}) {
    begin_change();
    return give(*t_held_contribution);
  }
  const AttemptId attempt = runtime_.attempts().of_change(handle, {});
  rules_.check_contribution();
  begin_change();
  runtime_.save_gate().before_contribution();
  const auto held = runtime_.attempts().hold(attempt);
  give(t_held_contribution != nullptr ? *t_held_contribution : contribution_);
}

void Client::hold_contributions_in(Contribution* held) { t_held_contribution = held; }

void Client::forget_attributes_of(const std::string& array) {
  runtime_.enter([&](Worker&) {
    contribution_.forget_attributes(
        [&](const std::string& name) { return replay_.catalogue().is_attribute_of(array, name); });
  });
}

// ---- Phases

void Client::begin_phases(std::string_view call) {
  if (!rules_.choose(Style::phases, call)) return;
  const auto setup = runtime_.enter([&](Worker& worker) {
    if (setup_.is_behind()) setup_.catch_up(phases_of(worker), epoch());
    replay_.freeze();
    return replay_.take_deferred();
  });
  const Finally thaw([this] { runtime_.enter([this](Worker&) { replay_.thaw(); }); });
  for (const wire::Edit& edit : setup) edit_in_small_phase(name_of(edit), {edit});
}

/// What an interactive program has done between phases must not share the fate of the next phase.
/// Only its reductions wait for that phase, which has Results to put them in.
void Client::save_interactive_epoch() {
  if (!rules_.is_interactive()) return;
  runtime_.attempts().check_all_were_named();
  if (!rules_.has_changes() && !has_unsaved_edits_) return;
  abort_if_half_done();
  wire::Outcome attributes = contribution_.close(), reductions;
  reductions.mutable_reductions()->Swap(attributes.mutable_reductions());
  commit_last_of_attempt(std::move(attributes), Reads::stop);
  contribution_.clear();
  contribution_.add(std::move(reductions));
}

wire::Outcome Client::phase(std::string_view name, const std::function<void(Phase&)>& body) {
  begin_phases("phase");
  save_interactive_epoch();
  const Finally exit_phase([this] { end_phase(); });
  const wire::Outcome given_before = contribution_.close();  // Only in an interactive job.
  const Body attempt = [&] {
    contribution_.clear();
    contribution_.add(given_before);
    rules_.enter_phase();
    Phase phase(this);
    try {
      body(phase);
    } catch (const UsageError&) {
      // A body in C hands on only the status of another thread's call, and not its message.
      runtime_.attempts().check_all_were_named();
      throw;
    }
    end_latest_loop(*this);
    runtime_.attempts().close();
    runtime_.attempts().check_is_complete();
    return contribution_.close();
  };
  return run_phase(name, attempt, Uses::contents);
}

void Client::end_phase() {
  rules_.exit_phase();
  contribution_.clear();
}

wire::Outcome Client::save_phase(std::string_view name, Reads reads) {
  end_latest_loop(*this);
  runtime_.attempts().check_is_complete();
  runtime_.record([](Recorder& recorder) { recorder.works_through_sync(); });
  wire::Outcome outcome = commit_phase(name, contribution_.close(), reads);
  contribution_.clear();
  return outcome;
}

/// Before each attempt this checks whether the phase is saved already. An attempt that was aborted
/// on this worker may have been committed all the same.
wire::Outcome Client::run_phase(std::string_view name, const Body& body, Uses uses) {
  runtime_.attempts().lead();
  with_told_ranks(&ToldRanks::begin_phase);
  for (;;) {
    replay_.count_failure_of([&] {
      set_rank_info(recover_or_retire(runtime_));
      agree_on_unsaved_phases();
    });
    failure_.reset();
    // An exception from `skip_if_saved` is not counted as a failed phase. If it were, it could be
    // mistaken for a failure that the saved run had at this place.
    std::optional<wire::Outcome> outcome = skip_if_saved(name);
    if (outcome) return std::move(*outcome);
    replay_.count_failure_of([&] { throw_missed_failure(); });
    if (uses == Uses::contents && is_remake_due()) {
      if (runtime_.save_gate().is_in_use()) throw RemakeDue();
      remake_if_due();
      continue;
    }
    replay_.count_failure_of([&] { outcome = try_phase(name, body); });
    if (outcome) return std::move(*outcome);
  }
}

/// Unsaved phases make no commits, so the failures since the last one may be those of any phase.
void Client::throw_missed_failure() {
  runtime_.enter([&](Worker& worker) {
    unsaved_ ? worker.skip_missed_failures() : worker.throw_missed_failure();
  });
}

std::optional<wire::Outcome> Client::skip_if_saved(std::string_view name) {
  return runtime_.enter(
      [&](Worker& worker) { return replay_.skip_if_saved(name, phases_of(worker)); });
}

std::optional<wire::Outcome> Client::peek_at_saved_phase() {
  begin_phases("phase");
  agree_on_unsaved_phases();
  return runtime_.enter([&](Worker& worker) { return replay_.next_saved(phases_of(worker)); });
}

void Client::check_after_replay(std::string name, std::function<void(int, int)> check) {
  if (!has_committed_) checks_after_replay_[std::move(name)] = std::move(check);
}

/// The job's first commit shows that all who took part in it have passed their checks.
void Client::run_checks_after_replay() {
  if (has_committed_ || rank_info_.was_under_way) checks_after_replay_.clear();
  for (const auto& [name, check] : checks_after_replay_) check(rank_info_.rank, rank_info_.size);
}

/// Returns nothing if the attempt was aborted and should be retried.
std::optional<wire::Outcome> Client::try_phase(std::string_view name, const Body& body) {
  with_told_ranks(&ToldRanks::begin_attempt);
  return try_epoch(name, [&] {
    for (const wire::Edit& edit : replay_.deferred()) edit_now(edit);
    return commit_phase(name, body());
  });
}

std::optional<wire::Outcome> Client::try_epoch(std::string_view name, const Body& epoch) {
  note_attempt(name);
  runtime_.attempts().begin_next();
  try {
    run_checks_after_replay();
    wire::Outcome outcome = epoch();
    runtime_.attempts().begin_next();
    return outcome;
  } catch (...) {
    runtime_.attempts().abort();
    runtime_.enter([&](Worker&) { replay_.roll_back(); });
    forget_epoch();
    if (!abort_for_current_exception(name)) throw;
  }
  return std::nullopt;
}

/// Returns whether to try again. All workers go by the cause that reached the ledger first. If that
/// cause was the failure of a machine, this worker's exception may only be a consequence of it.
bool Client::abort_for_current_exception(std::string_view phase) {
  Cause cause = cause_of_current_exception();
  // The work was not planned for so small a cache. If the error is the program's, the other hosts
  // will have it too.
  if (cause.kind == ErrorKind::cache_exhausted && rank_info_.has_less_cache) {
    exit_as_unfit(fmt::format(
        "this host's cache is too small for phase '{}', so it leaves the job to the other hosts. "
        "Add it again with a larger --cache or fewer --threads ({})",
        phase, cause.message));
  }
  const bool was_interruption = cause.worth_retrying();
  if (!was_interruption && cause.kind != ErrorKind::data_unavailable) {
    cause = {ErrorKind::job_failed, fmt::format("worker {} failed in phase '{}': {}",
                                                runtime_.settings().name, phase, cause.message)};
  }
  const Cause abort_cause = runtime_.wait([&](Worker& worker) { return worker.abort(cause); });
  if (abort_cause.worth_retrying()) return true;
  failure_ = abort_cause;
  // An interactive program may use its arrays next, and the error is not about that use.
  if (rules_.is_interactive()) roll_back(wait_until_running);
  if (was_interruption) throw_error(abort_cause.kind, abort_cause.message);
  return false;
}

wire::Outcome Client::commit_phase(std::string_view name, wire::Outcome contribution, Reads reads) {
  contribution.mutable_step()->MergeFrom(replay_.step(name));
  return commit(std::move(contribution), reads);
}

wire::Outcome Client::sync_worker(wire::Outcome contribution, Reads reads) {
  if (has_abandoned_reads()) reads = Reads::go_on;
  const bool may_have_old_work =
      rank_info_.stamp.generation != first_generation_ && !rules_.is_interactive();
  const Duration patience = may_have_old_work ? kPatienceWithOldWork : Duration();
  return runtime_.wait(
      [&](Worker& worker) { return worker.sync(std::move(contribution), reads, patience); },
      reads == Reads::go_on ? monitoring::Use::computing : monitoring::Use::sync);
}

wire::Outcome Client::commit(wire::Outcome contribution, Reads reads) {
  const bool is_phase = contribution.step().kind() == wire::Step::PHASE;
  if ((unsaved_ && !is_phase) || !contribution.attributes().empty()) check_may_commit();
  wire::Outcome outcome;
  try {
    check_parameters();
    parameters_.add_unsaved_to(contribution);
    accumulators_.flush();
    outcome = is_beside_run_ ? end_epoch_beside_run(std::move(contribution), reads)
                             : sync_worker(std::move(contribution), reads);
  } catch (const Error&) {
    accumulators_.reopen();
    contribution_.reopen();
    throw;
  }
  forget_epoch();
  count_commit([&] { replay_.committed(outcome); });
  return outcome;
}

/// `apply` runs on the loop.
void Client::count_commit(const std::function<void()>& apply) {
  if (!unsaved_) has_prefetched_parts_ = false;
  has_committed_ = true;
  runtime_.record([&](Recorder& recorder) {
    finish_or_die("applying a commit", apply);
    const std::lock_guard lock(rank_info_mutex_);
    rank_info_.stamp.epoch = next(rank_info_.stamp.epoch);
    recorder.committed(unsaved_ ? stored_epoch_
                                : Epoch{raw(rank_info_.stamp.epoch) - epoch_offset_});
  });
}

/// For a commit outside phases. If it is refused, the attempt goes on.
wire::Outcome Client::commit_last_of_attempt(wire::Outcome contribution, Reads reads) {
  Attempts& attempts = runtime_.attempts();
  attempts.close();
  const Finally reopen([&] { attempts.reopen(); });
  wire::Outcome outcome = commit(std::move(contribution), reads);
  attempts.begin_next();
  return outcome;
}

void Client::forget_epoch() {
  accumulators_.clear();
  rules_.forget_changes();
  has_unsaved_edits_ = false;
  unsaved_drop_.clear();
}

// ---- Loops of phases

void Client::loop(std::string_view name, const PhaseLoop& loop) {
  begin_phases("loop");
  const Replay::Loop open = replay_.enter_loop(name);
  recipes_.enter_loop();
  const Finally close([this] {
    replay_.exit_loop();
    recipes_.exit_loop();
  });
  // The state is also saved on entry, so that nested loops never begin at the same ordinal.
  loop.restore(iterate(open, loop, /*is_entry=*/true));
  while (loop.goes_on()) {
    loop.restore(iterate(open, loop, /*is_entry=*/false));
    recipes_.end_step();
  }
}

/// Runs one step (none on entry), and saves the loop's state. Returns the saved state, which is
/// that of a later step if the other workers are ahead.
std::string Client::iterate(const Replay::Loop& open, const PhaseLoop& loop, bool is_entry) try {
  if (!is_entry) loop.step();
  save_interactive_epoch();
  if (!contribution_.outcome().reductions().empty()) throw UsageError(kContributedOutsidePhase);
  const Finally exit_phase([this] { end_phase(); });
  const Body save = [&] {
    contribution_.clear();
    rules_.enter_phase();
    if (rank_info_.rank == 0) {
      const std::string state = loop.save();
      Phase(this).gather_bytes(kLoopState, 0, std::as_bytes(std::span(state)));
    }
    wire::Outcome mine = contribution_.close();
    open.mark(mine);
    return mine;
  };
  return results_of(run_phase(open.phase_name, save, Uses::contents)).gathered_bytes(kLoopState);
} catch (...) {
  const std::optional<wire::Outcome> saved = runtime_.enter([&](Worker& worker) {
    std::optional<wire::Outcome> state = replay_.skip_to_saved_state(open);
    if (state) replay_.heed_changes_between_phases(phases_of(worker));
    return state;
  });
  if (!saved) throw;
  return results_of(*saved).gathered_bytes(kLoopState);
}

// ---- Outside phases

void Client::retry_between_phases(const std::function<void()>& action) {
  // Whoever runs the phase recovers, and may leave that phase while this thread is still here.
  if (rules_.is_in_phase() || is_in_loop() || runtime_.save_gate().is_in_use()) return action();
  for (;;) {
    try {
      return action();
    } catch (const Error& error) {
      if (rules_.has_left() || !rules_.has_nothing_to_lose()) throw;
      if (!Cause{error.kind()}.worth_retrying()) throw;
    }
    const Epoch before = epoch();
    set_rank_info(recover_or_retire(runtime_));
    // A program of phases skips those that it has missed. One that calls `sync` would go on from
    // what it had read before.
    const auto syncs = [&](Worker& worker) {
      return phases_of(worker).has_setup_of(rank_info_.run);
    };
    if (rules_.is_in_setup() && epoch() != before && runtime_.enter(syncs)) {
      exit_to_start_again("the job has gone on without this worker, so it starts again");
    }
  }
}

// ---- Programs that call sync and recover themselves

Results Client::sync() try {
  Results results = commit_own_epoch(Reads::stop);
  with_told_ranks(&ToldRanks::note_own_sync);
  return results;
} catch (const UsageError&) {
  runtime_.attempts().note_refused_sync();
  throw;
}

Results Client::commit_own_epoch(Reads reads) {
  if (rules_.is_in_setup()) begin_change();
  rules_.choose(Style::own_loop, "sync");
  become_guest_to_sync();
  runtime_.attempts().lead();
  abort_if_half_done();
  runtime_.attempts().check_is_complete();
  make_setup();
  wire::Outcome mine = contribution_.close();
  mine.set_setup_edits(replay_.deferred().size());
  if (runtime_.settings().start != Start::visit) {  // An operator's drop is no step of the run.
    mine.mutable_own_sync()->set_doubt(
        runtime_.enter([&](Worker& worker) { return setup_.doubt(phases_of(worker), epoch()); }));
  }
  wire::Outcome outcome = commit_last_of_attempt(std::move(mine), reads);
  contribution_.clear();
  return results_of(std::move(outcome));
}

/// Outside phases, only a rollback gets rid of half-done work.
void Client::abort_if_half_done() {
  const std::string work = runtime_.attempts().half_done_work();
  if (work.empty()) return;
  const Cause mine{ErrorKind::usage,
                   fmt::format("worker {}: {}. The epoch is rolled back: call `recover`",
                               runtime_.settings().name, work)};
  const Cause cause = runtime_.wait([&](Worker& worker) { return worker.abort(mine); });
  throw_error(cause.kind, cause.message);
}

void Client::recover() {
  const bool ends_setup = rules_.is_in_setup();
  rules_.choose(Style::own_loop, "recover");
  become_guest_to_sync();
  if (ends_setup) {
    runtime_.enter([&](Worker& worker) {
      if (!rules_.has_accessed_early()) setup_.end_at_recover(phases_of(worker));
      setup_.catch_up(phases_of(worker), epoch());
    });
  }
  runtime_.attempts().lead();
  abort_if_it_seemed_so();
  try {
    roll_back(wait_until_running);
  } catch (const Fenced&) {
    // The others have finished the job, so it is no failure of this host if the program gives up.
    if (job_succeeded(runtime_)) report_end_of(runtime_);
    throw;
  }
  with_told_ranks(&ToldRanks::note_own_recovery);
  // The program may make this call outside its handlers. Its first sync throws instead.
  if (!ends_setup) throw_missed_failure();
}

/// The program may have caught an old handle's EpochAborted, or the refusal of a sync, in an epoch
/// that is going on. Without a rollback, it would do that epoch's work a second time.
void Client::abort_if_it_seemed_so() {
  const auto goes_on = [](Worker& worker) { return worker.attempt() != nullptr; };
  if (!runtime_.attempts().seems_aborted() || !runtime_.enter(goes_on)) return;
  const Cause mine{ErrorKind::epoch_aborted,
                   "`recover` followed a refused sync, or the use of an aborted attempt's handle"};
  const Cause cause = runtime_.wait([&](Worker& worker) { return worker.abort(mine); });
  if (!cause.worth_retrying()) throw_error(cause.kind, cause.message);
}

/// Waits until the job runs. If there was an abort, this takes the program back to the last commit.
void Client::roll_back(Worker::RankInfo (*wait)(Runtime&)) {
  const Generation before = rank_info_.stamp.generation;
  const bool has_failed = runtime_.enter([](Worker& worker) { return worker.has_failure(); });
  set_rank_info(wait(runtime_));
  note_attempt(kNoPhase);
  if (rank_info_.stamp.generation == before) return;
  contribution_.clear();
  forget_epoch();
  runtime_.enter([&](Worker& worker) {
    setup_.roll_back(phases_of(worker), epoch(), /*will_be_retried=*/!has_failed);
    is_setup_made_ = replay_.deferred().empty();
  });
}

void Client::roll_back_or_retire() { roll_back(recover_or_retire); }

// ---- The end

/// A worker that the others have finished without has nothing to save.
void Client::check_all_is_saved() {
  if (may_drop_writes_ || rules_.style() == Style::phases || job_succeeded(runtime_)) return;
  runtime_.attempts().check_is_complete();
  const bool has_writes = rules_.has_writes() || !contribution_.outcome().attributes().empty();
  // At a prompt, a search ends with the drop of its work arrays, and the user sees the warning.
  const bool loses_drop = !unsaved_drop_.empty() && !rules_.is_interactive() &&
                          (needs_sync_for_drops_ || rules_.style() == Style::own_loop);
  if (!has_writes && !loses_drop) return;
  throw UsageError(fmt::format(
      "the program is leaving its job with {} that no sync has saved. Call job.sync() first, or "
      "job.leave_without_saving() to drop them. In C and Fortran those are ea_sync and "
      "ea_leave_without_saving",
      has_writes ? "writes" : fmt::format("changes, such as '{}',", unsaved_drop_)));
}

/// Our own commands write no file for each rank, so they may end with any number of those.
void Client::fail_if_end_had_other_ranks() {
  const int first_size = with_told_ranks(&ToldRanks::size_of_first_try);
  if (rank_info_.size == first_size || runtime_.settings().command.is_own) return;
  const Cause cause{
      ErrorKind::job_failed,
      fmt::format("the program has begun its end with {} ranks, and {} are {}. {}", first_size,
                  rank_info_.size, rank_info_.size < first_size ? "left" : "here now",
                  kEndIsUnfinished)};
  report_failure(cause.message);
  runtime_.wait([&](Worker& worker) { return worker.fail_job(cause); });
  throw_error(cause.kind, cause.message);
}

void Client::leave() {
  check_not_forked();
  if (rules_.is_in_phase()) throw UsageError("leave was called inside a phase");
  if (rules_.has_left()) return;
  check_all_is_saved();
  runtime_.enter([&](Worker& worker) { check_replay_is_over(worker, replay_); });
  save_edits_at_end();
  rules_.note_leaving();
  std::fflush(stdout);  // Once the barrier is passed, nobody prints it again.
  for (;;) {
    try {
      set_rank_info(wait_until_running(runtime_));
    } catch (const Fenced&) {
      if (job_succeeded(runtime_)) break;
      throw;
    }
    agree_on_unsaved_phases();
    fail_if_end_had_other_ranks();
    run_checks_after_replay();
    if (try_to_drop_derived()) continue;
    wire::Outcome farewell;
    parameters_.add_unsaved_to(farewell);
    report_leaving();
    try {
      runtime_.wait([&](Worker& worker) { return worker.leave(farewell); });
      break;
    } catch (const Error& error) {
      if (!Cause{error.kind()}.worth_retrying()) throw;
    }
  }
  runtime_.record([](Recorder& recorder) { recorder.left(); });
  runtime_.send_update();
  // The program's last lines are for the members of the barrier, with the ranks that they had
  // there.
  if (report_end_of(runtime_) != rank_info_.stamp.generation) retire();
  report_left();
  if (!runtime_.settings().command.is_own && with_told_ranks(&ToldRanks::is_outdated))
    exit_to_start_again("this worker's rank or the job's size has changed since the program asked");
}

void Client::leave_after(const std::function<void()>& steps) {
  recover();
  for (;;) {
    bool are_done = false;
    try {
      steps();
      are_done = true;
      report_leaving();
      runtime_.wait([](Worker& worker) { return worker.leave(); });
      break;
    } catch (const Error& error) {
      if (!Cause{error.kind()}.worth_retrying()) throw;
    }
    try {
      roll_back(are_done ? wait_until_running : recover_or_retire);
    } catch (const Fenced&) {
      if (job_succeeded(runtime_)) break;
      throw;
    }
  }
  leave();
}

bool Client::is_catching_up_with_other_hosts() {
  if (runtime_.settings().launcher_port == 0 || !rank_info_.was_under_way || has_committed_)
    return false;
  return runtime_.enter(
      [&](Worker& worker) { return !replay_.is_past_saved_phases(phases_of(worker)); });
}

void Client::fail_job(const std::string& message) {
  rules_.note_leaving();
  if (!failure_ && is_catching_up_with_other_hosts()) return;
  const Cause cause = failure_.value_or(Cause{
      ErrorKind::job_failed, fmt::format("worker {}: {}", runtime_.settings().name, message)});
  if (failure_) report_failure(cause.message);
  runtime_.wait([&](Worker& worker) { return worker.fail_job(cause); });
  runtime_.send_update();
}

}  // namespace epocharray::detail
