#include "api/client.h"

#include <fmt/format.h>

#include <cstdio>

#include "launch/launcher_link.h"
#include "sync/changes.h"

namespace epocharray::detail {
namespace {

constexpr std::string_view kNoPhase = "(no phase)";

/// A worker that was cut off, or came late, may find that the others have finished the program.
/// There is then nothing to return to, and nothing has gone wrong.
Worker::Standing recover_or_retire(Runtime& runtime) try {
  return runtime.wait([](Worker& worker) { return worker.recover(); });
} catch (const Fenced&) {
  if (!runtime.enter([](Worker& worker) { return worker.job_succeeded(); })) throw;
  fmt::print(stderr, "epocharray: the job has finished without this worker\n");
  std::fflush(nullptr);
  std::_Exit(0);
}

std::string name_of(const wire::Edit& edit) {
  const char* verb = edit.kind() == wire::Edit::CREATE ? "create"
                     : edit.kind() == wire::Edit::DROP ? "drop"
                                                       : "resize";
  return fmt::format("{} {}", verb, edit.array().name());
}

/// A replay matches phases by name, and the name of an edit says nothing of sizes and types.
void check_same_edit(const wire::Edit& edit, const wire::Step& saved) {
  if (saved.edits_size() == 1 && saved.edits(0).SerializeAsString() == edit.SerializeAsString()) {
    return;
  }
  const wire::Array& array = edit.array();
  throw UsageError(fmt::format(
      "the program wants {} records of {} bytes and type '{}' in array '{}', but the run that it "
      "continues saved {}",
      array.size(), array.record_bytes(), array.type(), array.name(), describe(saved)));
}

void counting_failure(uint32_t& failures, const std::function<void()>& action) try {
  action();
} catch (...) {
  ++failures;
  throw;
}

}  // namespace

Client::Client(Settings settings, std::function<bool()> interrupted)
    : runtime_(std::move(settings), std::move(interrupted)),
      standing_(recover_or_retire(runtime_)),
      block_bytes_(
          runtime_.enter([](Worker& worker) { return worker.replica().metadata().block_bytes(); })),
      cache_(runtime_.enter([](Worker& worker) -> Cache& { return worker.memory().cache; })),
      view_(this, block_bytes_) {
  runtime_.enter([&](Worker& worker) {
    view_.jump_to(worker.replica().metadata().catalogue_at_start_of(standing_.run));
  });
  catch_up_if_replayed();
  note_attempt(kNoPhase);
}

void Client::note_attempt(std::string_view phase) {
  runtime_.record([&](Recorder& recorder) { recorder.begin(phase); });
}

bool Client::job_succeeded() {
  return runtime_.enter([](Worker& worker) { return worker.job_succeeded(); });
}

void Client::choose(Style style, const char* call) {
  if (has_left_) throw UsageError(fmt::format("{} was called after leave", call));
  if (in_phase_) throw UsageError(fmt::format("{} was called inside a phase", call));
  if (is_interactive_) return;
  if (style_ != Style::undecided && style_ != style) {
    throw UsageError("a program may use phase, or sync and recover, but not both");
  }
  if (style == Style::phases && accessed_outside_phase_) {
    throw UsageError(
        "a program that uses phases must not use an array's contents before the first");
  }
  if (std::exchange(style_, style) != style) catch_up_if_replayed();
}

void Client::begin_access() {
  if (between_phases_) {
    throw UsageError(
        "an array's contents were used outside a phase, where a replay would see a later state");
  }
  if (style_ == Style::undecided && !is_interactive_) accessed_outside_phase_ = true;
}

Contribution& Client::contribution() {
  if (between_phases_) throw UsageError("a reduction or attribute was given outside a phase");
  return contribution_;
}

/// A program with its own loop replays only the small phases at its start. After those it goes by
/// the store's present state.
void Client::catch_up_if_replayed() {
  if (style_ == Style::phases) return;
  runtime_.enter([&](Worker& worker) {
    const Metadata& metadata = worker.replica().metadata();
    if (style_ == Style::own_loop || ordinal_ >= metadata.phases_saved_by(standing_.run)) {
      view_.jump_to(metadata.catalogue());
    }
  });
}

void Client::edit_now(const wire::Edit& edit) {
  runtime_.in_attempt<void>(observe::Use::others,
                            [&](Attempt& attempt) -> Task<> { co_return attempt.edit(edit); });
  view_.edit(edit);
}

void Client::edit(const wire::Edit& edit) {
  if (has_left_) throw UsageError(fmt::format("'{}' came after leave", name_of(edit)));
  if (in_phase_ || style_ == Style::own_loop) return edit_now(edit);
  const auto attempt = [&] {
    edit_now(edit);
    return wire::Outcome();
  };
  if (!accessed_outside_phase_) {
    check_same_edit(edit, run_phase(name_of(edit), attempt).step());
  } else if (const std::optional<wire::Outcome> saved = replay(name_of(edit))) {
    check_same_edit(edit, saved->step());
  } else {
    // The epoch may hold writes that only the program can redo, so an abort is its business.
    wire::Outcome contribution = attempt();
    contribution.mutable_step()->set_kind(wire::Step::PHASE);
    contribution.mutable_step()->set_name(name_of(edit));
    commit(std::move(contribution));
  }
  catch_up_if_replayed();
}

void Client::retry_between_phases(const std::function<void()>& action) {
  for (;;) {
    try {
      return action();
    } catch (const Error& error) {
      const bool is_between_phases =
          between_phases_ || (style_ == Style::undecided && !accessed_outside_phase_);
      if (has_left_ || !is_between_phases || !Cause{error.kind()}.worth_retrying()) throw;
    }
    standing_ = recover_or_retire(runtime_);
    catch_up_if_replayed();
  }
}

Results Client::phase(std::string_view name, const std::function<void(Phase&)>& body) {
  choose(Style::phases, "phase");
  const Finally leave_phase([this] {
    in_phase_ = false;
    between_phases_ = !is_interactive_;
    if (is_interactive_) contribution_.clear();
  });
  bool keeps_contribution = is_interactive_;  // What was given at the prompt rides on this sync.
  return results_of(run_phase(name, [&] {
    if (!std::exchange(keeps_contribution, false)) contribution_.clear();
    in_phase_ = true;
    between_phases_ = false;
    Phase phase(this);
    body(phase);
    return contribution_.outcome();
  }));
}

wire::Outcome Client::run_phase(std::string_view name,
                                const std::function<wire::Outcome()>& attempt) {
  for (;;) {
    counting_failure(failed_phases_, [&] { standing_ = recover_or_retire(runtime_); });
    failure_.reset();
    // Its refusal is not counted, or it could pass for the failure that the saved run had there.
    std::optional<wire::Outcome> outcome = replay(name);
    if (!outcome) counting_failure(failed_phases_, [&] { outcome = try_phase(name, attempt); });
    if (outcome) return std::move(*outcome);
  }
}

std::optional<wire::Outcome> Client::try_phase(std::string_view name,
                                               const std::function<wire::Outcome()>& attempt) {
  note_attempt(name);
  try {
    wire::Outcome contribution = attempt();
    contribution.mutable_step()->set_kind(wire::Step::PHASE);
    contribution.mutable_step()->set_name(std::string(name));
    return commit(std::move(contribution));
  } catch (...) {
    view_.roll_back();
    if (!abort_for_current_exception(name)) throw;
  }
  return std::nullopt;
}

/// Returns whether to try again. All workers go by the cause that reached the ledger first: if that
/// was a failure of some machine, this worker's exception may only be a consequence of it.
bool Client::abort_for_current_exception(std::string_view phase) {
  Cause cause{ErrorKind::job_failed, "an exception that is no std::exception"};
  try {
    throw;
  } catch (const Error& error) {
    cause = {error.kind(), error.what()};
  } catch (const std::exception& error) {
    cause.message = error.what();
  } catch (...) {
    // The message above stands.
  }
  const bool was_interruption = cause.worth_retrying();
  if (!was_interruption && cause.kind != ErrorKind::data_unavailable) {
    cause = {ErrorKind::job_failed, fmt::format("worker {} failed in phase '{}': {}",
                                                runtime_.settings().name, phase, cause.message)};
  }
  const Cause verdict = runtime_.wait([&](Worker& worker) { return worker.abort(cause); });
  if (verdict.worth_retrying()) return true;
  failure_ = verdict;
  if (was_interruption) throw_error(verdict.kind, verdict.message);
  return false;
}

std::optional<wire::Outcome> Client::replay(std::string_view name) {
  std::optional<wire::Outcome> saved =
      runtime_.enter([&](Worker& worker) -> std::optional<wire::Outcome> {
        const Metadata& metadata = worker.replica().metadata();
        if (ordinal_ >= metadata.phases_saved_by(standing_.run)) return std::nullopt;
        return metadata.saved_phase(ordinal_);
      });
  if (!saved) return saved;
  if (saved->step().name() != name || saved->step().failed_before() != failed_phases_) {
    wire::Step step;
    step.set_kind(wire::Step::PHASE);
    step.set_name(std::string(name));
    place(step);
    throw UsageError(
        fmt::format("the program is at {}, but the run that it continues saved {} there",
                    describe(step), describe(saved->step())));
  }
  view_.pass(*saved);
  pass_phase();
  return saved;
}

void Client::place(wire::Step& phase) const {
  phase.set_ordinal(ordinal_);
  phase.set_failed_before(failed_phases_);
}

void Client::pass_phase() {
  ++ordinal_;
  failed_phases_ = 0;
}

wire::Outcome Client::commit(wire::Outcome contribution) {
  const bool is_phase = contribution.step().kind() == wire::Step::PHASE;
  if (is_phase) place(*contribution.mutable_step());
  wire::Outcome outcome =
      runtime_.wait([&](Worker& worker) { return worker.sync(std::move(contribution)); });
  view_.pass(outcome);
  standing_.stamp.epoch = next(standing_.stamp.epoch);
  runtime_.record([&](Recorder& recorder) { recorder.committed(standing_.stamp.epoch); });
  if (is_phase) pass_phase();
  return outcome;
}

Results Client::sync() {
  choose(Style::own_loop, "sync");
  wire::Outcome outcome = commit(contribution_.outcome());
  contribution_.clear();
  return results_of(std::move(outcome));
}

void Client::recover() {
  choose(Style::own_loop, "recover");
  const Generation before = standing_.stamp.generation;
  standing_ = runtime_.wait([](Worker& worker) { return worker.recover(); });
  note_attempt(kNoPhase);
  if (standing_.stamp.generation == before) return;
  contribution_.clear();
  catch_up_if_replayed();
}

void Client::leave() {
  if (in_phase_) throw UsageError("leave was called inside a phase");
  if (std::exchange(has_left_, true)) return;
  report_leaving();
  for (;;) {
    try {
      runtime_.wait([](Worker& worker) { return worker.recover(); });
    } catch (const Fenced&) {
      if (job_succeeded()) break;
      throw;
    }
    try {
      runtime_.wait([](Worker& worker) { return worker.leave(); });
      break;
    } catch (const Error& error) {
      if (!Cause{error.kind()}.worth_retrying()) throw;
    }
  }
  runtime_.record([](Recorder& recorder) { recorder.left(); });
  runtime_.send_update();
  report_left();
}

void Client::fail_job(const std::string& message) {
  has_left_ = true;
  const Cause cause = failure_.value_or(Cause{
      ErrorKind::job_failed, fmt::format("worker {}: {}", runtime_.settings().name, message)});
  if (failure_) report_failure(cause.message);
  runtime_.wait([&](Worker& worker) { return worker.fail_job(cause); });
  runtime_.send_update();
}

}  // namespace epocharray::detail
