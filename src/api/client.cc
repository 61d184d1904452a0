#include "api/client.h"

#include <fmt/format.h>

#include <cstdio>

#include "launcher/link/launcher_link.h"

namespace epocharray::detail {
namespace {

constexpr std::string_view kNoPhase = "(no phase)";
constexpr std::string_view kLoopState = "state";

thread_local Contribution* t_held_contribution = nullptr;

bool job_succeeded(Runtime& runtime) {
  return runtime.enter([](Worker& worker) { return worker.job_succeeded(); });
}

Worker::RankInfo wait_until_running(Runtime& runtime) {
  return runtime.wait([](Worker& worker) { return worker.recover(); });
}

/// A worker that was cut off, or came late, may find that the others have finished the program.
/// There is then no job to return to and nothing has gone wrong, so the process just ends.
Worker::RankInfo recover_or_retire(Runtime& runtime) try {
  return wait_until_running(runtime);
} catch (const Fenced&) {
  if (!job_succeeded(runtime)) throw;
  retire();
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
      block_bytes_(runtime_.enter([](Worker& worker) { return worker.metadata().block_bytes(); })),
      cache_(runtime_.enter([](Worker& worker) -> Cache& { return worker.memory().cache; })),
      handles_(this, block_bytes_),
      replay_(runtime_.enter([this](Worker& worker) {
        return Replay(rank_info_.run, worker.metadata(),
                      [this](const Catalogue& catalogue) { handles_.update(catalogue); });
      })) {
  catch_up_if_replayed();
  note_attempt(kNoPhase);
}

void Client::note_attempt(std::string_view phase) {
  runtime_.record([&](Recorder& recorder) { recorder.begin(phase); });
}

void Client::choose(Style style, std::string_view call) {
  if (rules_.choose(style, call)) catch_up_if_replayed();
}

const Worker::RankInfo& Client::rank_info() {
  runtime_.save_gate().before_looking_at_job();
  return rank_info_;
}

int Client::tell_rank() {
  const int rank = rank_info().rank;
  if (!rules_.is_in_phase()) told_rank_ = rank;
  return rank;
}

const Catalogue& Client::catalogue() {
  runtime_.save_gate().before_looking_at_job();
  return replay_.catalogue();
}

Contribution& Client::contribution() {
  rules_.check_contribution();
  runtime_.save_gate().before_contribution();
  return t_held_contribution != nullptr ? *t_held_contribution : contribution_;
}

void Client::hold_contributions_in(Contribution* held) { t_held_contribution = held; }

// ---- Phases

Results Client::phase(std::string_view name, const std::function<void(Phase&)>& body) {
  choose(Style::phases, "phase");
  const Finally exit_phase([this] {
    rules_.exit_phase();
    if (rules_.is_interactive()) contribution_.clear();
  });
  // In an interactive job, contributions made before the phase go into the first attempt's sync.
  bool keeps_contribution = rules_.is_interactive();
  return results_of(run_phase(name, [&] {
    if (!std::exchange(keeps_contribution, false)) contribution_.clear();
    rules_.enter_phase();
    Phase phase(this);
    body(phase);
    rules_.check_no_items_skipped();
    return contribution_.outcome();
  }));
}

Results Client::save_phase(std::string_view name, Reads reads) {
  runtime_.record([](Recorder& recorder) { recorder.works_through_sync(); });
  wire::Outcome outcome = commit_phase(name, contribution_.outcome(), reads);
  contribution_.clear();
  return results_of(std::move(outcome));
}

/// Before each attempt this checks whether the phase is saved already. An attempt that was aborted
/// on this worker may have been committed all the same.
wire::Outcome Client::run_phase(std::string_view name, const Body& body) {
  for (;;) {
    replay_.count_failure_of([&] { rank_info_ = recover_or_retire(runtime_); });
    failure_.reset();
    // An exception from `skip_if_saved` is not counted as a failed phase. If it were, it could be
    // mistaken for a failure that the saved run had at this place.
    std::optional<wire::Outcome> outcome = skip_if_saved(name);
    if (!outcome) replay_.count_failure_of([&] { outcome = try_phase(name, body); });
    if (outcome) return std::move(*outcome);
  }
}

std::optional<wire::Outcome> Client::skip_if_saved(std::string_view name) {
  return runtime_.enter(
      [&](Worker& worker) { return replay_.skip_if_saved(name, worker.metadata()); });
}

/// Returns nothing if the attempt was aborted and should be retried.
std::optional<wire::Outcome> Client::try_phase(std::string_view name, const Body& body) {
  note_attempt(name);
  try {
    for (const wire::Edit& edit : replay_.deferred()) edit_now(edit);
    return commit_phase(name, body());
  } catch (...) {
    replay_.roll_back();
    accumulators_.clear();
    if (!abort_for_current_exception(name)) throw;
  }
  return std::nullopt;
}

/// Returns whether to try again. All workers go by the cause that reached the ledger first. If that
/// cause was the failure of a machine, this worker's exception may only be a consequence of it.
bool Client::abort_for_current_exception(std::string_view phase) {
  Cause cause = cause_of_current_exception();
  const bool was_interruption = cause.worth_retrying();
  if (!was_interruption && cause.kind != ErrorKind::data_unavailable) {
    cause = {ErrorKind::job_failed, fmt::format("worker {} failed in phase '{}': {}",
                                                runtime_.settings().name, phase, cause.message)};
  }
  const Cause abort_cause = runtime_.wait([&](Worker& worker) { return worker.abort(cause); });
  if (abort_cause.worth_retrying()) return true;
  failure_ = abort_cause;
  if (was_interruption) throw_error(abort_cause.kind, abort_cause.message);
  return false;
}

wire::Outcome Client::commit_phase(std::string_view name, wire::Outcome contribution, Reads reads) {
  contribution.mutable_step()->MergeFrom(replay_.step(name));
  return commit(std::move(contribution), reads);
}

wire::Outcome Client::commit(wire::Outcome contribution, Reads reads) {
  wire::Outcome outcome;
  try {
    accumulators_.flush();
    outcome =
        runtime_.wait([&](Worker& worker) { return worker.sync(std::move(contribution), reads); },
                      reads == Reads::go_on ? monitoring::Use::computing : monitoring::Use::sync);
  } catch (const Error&) {
    accumulators_.reopen();
    throw;
  }
  accumulators_.clear();
  has_prefetched_parts_ = false;
  replay_.committed(outcome);
  rank_info_.stamp.epoch = next(rank_info_.stamp.epoch);
  runtime_.record([&](Recorder& recorder) { recorder.committed(rank_info_.stamp.epoch); });
  return outcome;
}

// ---- Loops of phases

void Client::loop(std::string_view name, const PhaseLoop& loop) {
  choose(Style::phases, "loop");
  const Replay::Loop open = replay_.enter_loop(name);
  const Finally close([this] { replay_.exit_loop(); });
  // The state is also saved on entry, so that nested loops never begin at the same ordinal.
  loop.restore(iterate(open, loop, /*is_entry=*/true));
  while (loop.goes_on()) loop.restore(iterate(open, loop, /*is_entry=*/false));
}

/// Runs one step (none on entry), and saves the loop's state. Returns the saved state, which is
/// that of a later step if the other workers are ahead.
std::string Client::iterate(const Replay::Loop& open, const PhaseLoop& loop, bool is_entry) try {
  if (!is_entry) loop.step();
  const Finally exit_phase([this] { rules_.exit_phase(); });
  const wire::Outcome outcome = run_phase(open.phase_name, [&] {
    contribution_.clear();
    rules_.enter_phase();
    if (rank_info_.rank == 0) {
      const std::string state = loop.save();
      Phase(this).gather_bytes(kLoopState, 0, std::as_bytes(std::span(state)));
    }
    wire::Outcome mine = contribution_.outcome();
    contribution_.clear();
    open.mark(mine);
    return mine;
  });
  return results_of(outcome).gathered_bytes(kLoopState);
} catch (...) {
  const std::optional<wire::Outcome> saved = replay_.skip_to_saved_state(open);
  if (!saved) throw;
  return results_of(*saved).gathered_bytes(kLoopState);
}

// ---- Outside phases

/// A program that calls `sync` itself replays only the small phases that edit the catalogue at its
/// start. After those it sees the store's present catalogue.
void Client::catch_up_if_replayed() {
  if (rules_.style() == Style::phases) return;
  runtime_.enter([&](Worker& worker) {
    if (rules_.style() == Style::own_loop || replay_.is_past_saved_phases(worker.metadata())) {
      replay_.jump_to(worker.metadata().catalogue());
    }
  });
}

void Client::edit_now(const wire::Edit& edit) {
  runtime_.in_attempt<void>(monitoring::Use::others,
                            [&](Attempt& attempt) -> Task<> { co_return attempt.edit(edit); });
  replay_.edit(edit);
}

void Client::edit(const wire::Edit& edit) {
  const std::string name = name_of(edit);
  if (rules_.has_left()) throw UsageError(fmt::format("'{}' came after leave", name));
  if (rules_.is_in_phase() || rules_.style() == Style::own_loop) return edit_now(edit);
  const Body body = [&] {
    edit_now(edit);
    return wire::Outcome();
  };
  if (!rules_.has_accessed_early()) {
    check_same_edit(edit, run_phase(name, body).step());
  } else if (const std::optional<wire::Outcome> saved = skip_if_saved(name)) {
    check_same_edit(edit, saved->step());
  } else {
    // The epoch may hold writes that only the program can redo, so an abort is passed on to it.
    commit_phase(name, body());
  }
  catch_up_if_replayed();
}

void Client::defer(const wire::Edit& creation) {
  if (!rules_.is_between_phases() || rules_.has_left()) return edit(creation);
  replay_.defer(creation);
}

void Client::retry_between_phases(const std::function<void()>& action) {
  for (;;) {
    try {
      return action();
    } catch (const Error& error) {
      if (rules_.has_left() || !rules_.has_nothing_to_lose()) throw;
      if (!Cause{error.kind()}.worth_retrying()) throw;
    }
    rank_info_ = recover_or_retire(runtime_);
    catch_up_if_replayed();
  }
}

// ---- Programs that call sync and recover themselves

Results Client::sync() {
  choose(Style::own_loop, "sync");
  wire::Outcome outcome = commit(contribution_.outcome());
  told_rank_ = 0;  // What the program did with it is committed.
  contribution_.clear();
  return results_of(std::move(outcome));
}

void Client::recover() {
  choose(Style::own_loop, "recover");
  const Generation before = rank_info_.stamp.generation;
  rank_info_ = wait_until_running(runtime_);
  note_attempt(kNoPhase);
  if (rank_info_.stamp.generation == before) return;
  contribution_.clear();
  accumulators_.clear();
  catch_up_if_replayed();
}

// ---- The end

void Client::leave() {
  if (rules_.is_in_phase()) throw UsageError("leave was called inside a phase");
  if (rules_.has_left()) return;
  rules_.note_leaving();
  std::fflush(stdout);  // Once the barrier is passed, nobody prints it again.
  report_leaving();
  for (;;) {
    try {
      rank_info_ = wait_until_running(runtime_);
    } catch (const Fenced&) {
      if (job_succeeded(runtime_)) break;
      throw;
    }
    // Programs give their answers on rank 0. This one has passed those lines with another rank.
    if (rank_info_.rank == 0 && told_rank_ != 0 && !has_reported_result())
      exit_to_run_as_rank_zero();
    try {
      runtime_.wait([](Worker& worker) { return worker.leave(); });
      break;
    } catch (const Error& error) {
      if (!Cause{error.kind()}.worth_retrying()) throw;
    }
  }
  runtime_.record([](Recorder& recorder) { recorder.left(); });
  runtime_.send_update();
  report_left(rank_info_.rank);
}

void Client::fail_job(const std::string& message) {
  rules_.note_leaving();
  const Cause cause = failure_.value_or(Cause{
      ErrorKind::job_failed, fmt::format("worker {}: {}", runtime_.settings().name, message)});
  if (failure_) report_failure(cause.message);
  runtime_.wait([&](Worker& worker) { return worker.fail_job(cause); });
  runtime_.send_update();
}

}  // namespace epocharray::detail
