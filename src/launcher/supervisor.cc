#include "launcher/supervisor.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/threads.h"
#include "epocharray/errors.hpp"
#include "launcher/link/folder_checks.h"
#include "launcher/link/starts.h"
#include "launcher/link/store_folder.h"
#include "launcher/lost_ledger.h"
#include "monitoring/display/console.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// After one worker's failure, the others normally learn of it and exit well within this.
constexpr Duration kTimeToNotice = 2s;
/// For a program that has reported a failure to end by itself, before all workers are stopped.
constexpr Duration kTimeToExit = 5s;
/// From SIGTERM to SIGKILL.
constexpr Duration kTimeToStop = 3s;
constexpr Duration kFolderCheckPeriod = 250ms;
constexpr Duration kSilenceCheckPeriod = 1s;
constexpr Duration kRestartDelay = 100ms;
constexpr Duration kTellingPeriod = 250ms;
/// A change in a named folder may be another host's, which has not told of it yet. That is 4 s.
constexpr int kTriesToExplain = 6;
constexpr int kMaxRestartDoublings = 5;
constexpr size_t kLeaseHoldersKept = 4;
constexpr uint64_t kReservedDescriptors = 64;
constexpr int kExitSignalBase = 128;
constexpr char kLeftInBackground[] =
    "worker {} ended before its program, which it had started in the background. End a script "
    "with `wait`, and give `setsid` the option --wait";
constexpr char kNoCheckpointWithoutJob[] =
    "the program never joined the job, so no checkpoint was taken or restored. To do only that, "
    "give `epocharray ls` as the program";

void pass_on(int descriptor, const std::string& prefix, std::string_view line) {
  monitoring::print_line(descriptor, fmt::format("{}{}", prefix, line));
}

template <class Result>
Task<Result> on_a_thread(RealLoop& loop, std::function<Result()> work) {
  std::future<Result> result;
  {
    const NoSignals no_signals;
    result = std::async(std::launch::async, std::move(work));
  }
  while (result.wait_for(0s) != std::future_status::ready) co_await sleep(loop, 5ms);
  co_return result.get();
}

void fail_if_successful(Outcome& outcome, std::string cause) {
  if (outcome.exit_code != 0) return monitoring::announce(LogLevel::warning, cause);
  outcome.exit_code = 1;
  outcome.cause = std::move(cause);
}

monitoring::Monitor::Job describe_job(const JobOptions& options,
                                      const std::filesystem::path& folder,
                                      const std::vector<Settings>& workers) {
  std::vector<std::string> words = options.program;
  words.front() = std::filesystem::path(words.front()).filename();
  monitoring::Monitor::Job job{.program = fmt::format("{}", fmt::join(words, " ")),
                               .workers_in_job = workers.front().expected_workers,
                               .folder = folder,
                               .shared_disk = options.worker.shared_disk,
                               .is_listed_first = workers.front().start_order == 0};
  for (const Settings& worker : workers) job.workers.push_back(worker.name);
  return job;
}

void save_current_refusal(const JobOptions& options, const std::filesystem::path& folder) {
  const Outcome outcome = outcome_of(std::current_exception());
  const std::vector<Settings> unstarted{{.name = folder.filename().string() + "/0"}};
  monitoring::save_refusal(describe_job(options, folder, unstarted), outcome.exit_code,
                           outcome.cause);
}

}  // namespace

Supervisor::Supervisor(RealLoop& loop, const JobOptions& options,
                       const std::filesystem::path& folder, std::vector<Settings> workers,
                       Refresh refresh)
    : loop_(loop),
      options_(options),
      folder_(folder),
      refresh_(std::move(refresh)),
      monitor_(loop, options.monitor, describe_job(options, folder, workers)) {
  raise_descriptor_limit(workers.size() * Process::kDescriptorsEach + kReservedDescriptors);
  std::signal(SIGCHLD, SIG_DFL);  // If our parent ignored it, exit codes would be thrown away.
  monitor_.note_checkpoints(checkpoints_.status());
  checkpoints_.note_start(workers.front());
  for (Settings& settings : workers) {
    Worker& worker = workers_.emplace_back();
    worker.settings = std::move(settings);
    checkpoints_.complete(worker.settings);
    worker.index = workers_.size() - 1;
  }
}

Task<Outcome> Supervisor::run(RestOfJob* rest) {
  rest_ = rest;
  Scope telling;
  if (rest_ != nullptr && !folders_.is_idle()) telling.spawn(keep_telling_own_entries());
  if (!folders_.is_idle()) co_await find_foreign_change(&FolderWatch::compare_with_runs);
  for (bool is_replay_due = true; is_replay_due;) {
    co_await run_workers();
    is_replay_due = co_await must_replay_end();
    if (is_replay_due) prepare_replay();
  }
  timers_.clear();
  if (any_joined_ && !signalled_) checkpoints_.take_start_back();

  if (failure_ && !job_left_) result_.clear();  // It would claim what the job has not done.
  if (!result_.empty() && options_.prints_result) pass_on(STDOUT_FILENO, "", result_);
  Outcome outcome{.result = result_, .workers = status()};
  if (const std::optional<Failure> failure = verdict()) {
    outcome.exit_code = failure->exit_code;
    std::vector<Settings> settings;
    for (const Worker& worker : workers_) settings.push_back(worker.settings);
    const auto is_stuck = [](const monitoring::WorkerState& one) { return !one.trouble.empty(); };
    if (std::ranges::any_of(monitor_.status().workers, is_stuck))
      show_way_to_checkpoint(options_, settings);
    outcome.cause = with_advice(failure->cause, options_, settings);
    if (!why_kept_out_.empty()) outcome.cause = why_kept_out_ + ". Then: " + outcome.cause;
  }
  if (outcome.exit_code == kExitCheckpointed) outcome.exit_code = 1;
  if (checkpoints_.why_stopped()) {
    outcome.exit_code = kExitCheckpointed;
    outcome.cause = *checkpoints_.why_stopped();
  }
  if (const auto cause = checkpoints_.why_end_is_unsaved(); cause && outcome.exit_code == 0)
    fail_if_successful(outcome, *cause);
  try {
    monitor_.finish(outcome.exit_code, outcome.exit_code == 0 ? outcome.result : outcome.cause);
  } catch (const UsageError& unwritten_report) {
    fail_if_successful(outcome, unwritten_report.what());
  }
  if (!is_drained_) record(outcome);
  co_return outcome;
}

Task<> Supervisor::run_workers() {
  timers_.spawn(keep_checking_folder());
  if (rest_ != nullptr) timers_.spawn(watch_for_end_elsewhere());
  if (rest_ != nullptr && !options_.worker.checkpoint.folder.empty())
    timers_.spawn(pass_stops_between_hosts());
  TaskGroup running(loop_);
  for (Worker& worker : workers_) {
    running.spawn(keep_running(worker));
    co_await sleep(loop_, 0s);  // Starting a thousand takes seconds: keep listening meanwhile.
  }
  co_await running.wait();
}

Task<bool> Supervisor::must_replay_end() {
  if (!job_end_ || is_drained_ || verdict() || checkpoints_.why_end_is_unsaved()) co_return false;
  std::optional<EndVerdict> found;
  Scope asking;
  asking.spawn(ask_for_verdict(found));
  while (!found && !failure_) co_await changed_.wait();
  if (failure_ || found->kind == EndVerdict::Kind::succeeded) co_return false;
  if (found->kind == EndVerdict::Kind::replay) {
    monitoring::announce(LogLevel::warning,
                         found->cause + "; all workers start again, and repeat the program's end");
    co_return true;
  }
  failure_ = loss_at_end_.value_or(Failure{.exit_code = 1});
  failure_->cause = fmt::format("{}{}{}. {}", failure_->cause, loss_at_end_ ? "; " : "",
                                found->cause, kEndIsUnfinished);
  co_return false;
}

Task<> Supervisor::ask_for_verdict(std::optional<EndVerdict>& verdict) {
  EndTally own{.has_result = !result_.empty()};
  for (const Worker& worker : workers_) {
    own.finished += worker.heard.has_finished;
    own.outdated += worker.heard.left && worker.heard.wants_rerun;
  }
  const Judge judge = [this](const EndTally& all) {
    return judge_end(all, job_end_->barrier.ranks, replays_, options_.max_restarts);
  };
  if (rest_ == nullptr) verdict = judge(own);
  if (rest_ != nullptr) verdict = co_await rest_->agree_on_end(*job_end_, own, judge);
  changed_.notify_all();
}

void Supervisor::prepare_replay() {
  timers_.clear();
  for (Worker& worker : workers_) {
    worker.settings.replayed_barrier = job_end_->barrier;
    worker.dismissed = worker.is_given_up;
    worker.heard = {};
  }
  ++replays_;
  job_left_ = is_considering_ = false;
  job_end_.reset();
  loss_at_end_.reset();
}

void Supervisor::record(const Outcome& outcome) const {
  const Settings& worker = workers_.front().settings;
  if (outcome.exit_code != 0) return;
  note_success(folder_, worker, job_end_ ? job_end_->barrier.generation : 0);
  if (!worker.command.is_own || !worker.command.name.empty()) checkpoints_.mark_success();
}

void Supervisor::note_no_start(const Outcome& outcome) try {
  if (outcome.exit_code != 0) show_way_to_checkpoint(options_, {workers_.front().settings});
  monitor_.finish(outcome.exit_code, outcome.cause);
} catch (const UsageError& unwritten_report) {
  monitoring::announce(LogLevel::warning, unwritten_report.what());
}

std::optional<Supervisor::Failure> Supervisor::verdict() const {
  if (is_drained_) return std::nullopt;
  if (failure_) return failure_;
  // A program that never joins, such as `true`, has only its exit code to go by.
  const bool has_ended = any_joined_ ? job_end_ || has_nothing_to_do_ : any_succeeded_;
  if (!has_ended)
    return first_loss_.value_or(Failure{.exit_code = 1, .cause = "every worker was lost"});

  const CheckpointSettings& checkpoint = options_.worker.checkpoint;
  if (!any_joined_ && !(checkpoint.folder.empty() && checkpoint.from.empty()))
    return Failure{.exit_code = 2, .cause = kNoCheckpointWithoutJob};

  if (std::optional<std::string> trouble = monitoring::check_standard_output()) {
    return Failure{.exit_code = 1, .cause = std::move(*trouble)};
  }
  return std::nullopt;
}

Task<> Supervisor::keep_running(Worker& worker) {
  while (!worker.dismissed && !failure_ && !is_drained_) {
    if (is_suspended_) {
      co_await changed_.wait();
      continue;
    }
    if (worker.has_run && code_.is_reading()) {
      co_await sleep(loop_, kRestartDelay);
      continue;
    }
    if (!worker.heard.asked_folders.empty()) {
      co_await compare_asked_folders(worker);
      continue;
    }
    if (worker.has_run && !folders_.is_idle()) {
      const auto entry = co_await find_foreign_change(&FolderWatch::compare_with_start);
      if (entry) keep_out(worker, *entry);
      if (failure_ || is_drained_ || is_suspended_) continue;
    }
    keep_out_if_code_changed(worker);
    if (worker.dismissed) break;
    try {
      start(worker);
    } catch (const std::exception& error) {
      fail({loop_.now(), 1, error.what()});
      break;
    }
    const Exit exit = co_await worker.process->wait();
    worker.process.reset();
    worker.has_run = true;
    monitor_.note_exit(worker.index);
    const Exit program_exit = exit_of_program(worker.heard, exit);
    if (has_made_progress(worker.heard, program_exit)) worker.losses = worker.restarts = 0;
    if (is_suspended_ && !job_is_over()) {
      worker.pid = 0;
      changed_.notify_all();
      continue;
    }
    worker.exits.push_back(exit);
    const bool again = handle_exit(worker, program_exit);
    worker.pid = 0;
    if (!again) break;
    // Outside its wrapper's process group, a paused program would keep its folder locked.
    if (const Descriptor& program = worker.heard.detached_program)
      syscall(SYS_pidfd_send_signal, program.get(), SIGKILL, nullptr, 0);
    const int doublings = std::min(worker.restarts++, kMaxRestartDoublings);
    co_await sleep(loop_, kRestartDelay * (1 << doublings));
    if (job_left_) break;
  }
}

Task<> Supervisor::suspend() {
  is_suspended_ = true;
  const auto runs = [](const Worker& worker) { return worker.process != nullptr; };
  for (const Worker& worker : workers_) {
    if (runs(worker)) worker.process->signal(SIGKILL);
  }
  while (std::ranges::any_of(workers_, runs)) co_await changed_.wait();
}

void Supervisor::resume() {
  is_suspended_ = false;
  told_entries_.clear();  // The ledger may be a new one.
  changed_.notify_all();
}

std::optional<checkpoint::Head> Supervisor::look_at_head() {
  return way_back_.look(loop_, workers_.front().settings.checkpoint);
}

void Supervisor::go_back() {
  std::vector<Settings> settings;
  for (const Worker& worker : workers_) settings.push_back(worker.settings);
  const checkpoint::Head head = leave_given_up_store(settings);
  for (Worker& worker : workers_) {
    worker.settings.checkpoint.run_going_back = run_;
    worker.settings.checkpoint.surviving_workers = head.loss.workers;
    worker.settings.job_began_at = UINT64_MAX;
    worker.settings.replayed_barrier = {};
    worker.losses = worker.restarts = 0;
  }
}

Task<> Supervisor::keep_checking_folder() {
  while (!failure_) {
    co_await sleep(loop_, kFolderCheckPeriod);
    try {
      // A program may do what it likes with its store after it has left the job.
      if (!job_left_) check_folder_();
    } catch (const std::exception& error) {
      fail({loop_.now(), 1, error.what()});
    }
  }
}

void Supervisor::start(Worker& worker) {
  check_folder_();
  if (refresh_) refresh_(worker.settings);
  worker.heard = {};
  worker.settings.inputs.folder_checks = folders_.checks();
  worker.settings.ended_processes.clear();
  for (const LeaseHolder& holder : worker.lease_holders) {
    if (holder.has_ended()) worker.settings.ended_processes.push_back(holder.process);
  }
  const std::string prefix = options_.quiet ? "" : fmt::format("[{}] ", worker.settings.name);
  Process::Plan plan{options_.program, worker_environment(worker.settings)};
  if (options_.command.empty())
    std::ranges::copy(hook_environment(), std::back_inserter(plan.environment));
  plan.outputs = {[prefix](std::string_view line) { pass_on(STDOUT_FILENO, prefix, line); },
                  [prefix, &worker](std::string_view line) {
                    pass_on(STDERR_FILENO, prefix, line);
                    if (!line.empty()) worker.heard.last_error_line = line.substr(0, 500);
                  },
                  [this, &worker](std::string_view line) { on_report(worker, line); }};
  plan.blocks_usr1 = !options_.worker.checkpoint.folder.empty();
  plan.spawner = std::bind_front(&FolderWatch::watch, &folders_);
  EA_CHECK(plan.outputs.size() == kReportDescriptor);
  worker.process = std::make_unique<Process>(loop_, std::move(plan));
  worker.pid = worker.process->pid();
}

void Supervisor::keep_out_if_code_changed(Worker& worker) {
  const auto file = worker.has_run ? code_.find_changed() : std::nullopt;
  if (file) keep_out(worker, *file);
}

void Supervisor::keep_out(Worker& worker, const std::filesystem::path& changed) {
  why_kept_out_ = fmt::format(
      "worker {} is not started again, since {} has changed after the job began. If that has no "
      "bearing on the answer, name it in --may-differ, or the folder that the arguments name",
      worker.settings.name, changed.string());
  monitoring::announce(LogLevel::warning, why_kept_out_);
  dismiss(worker, SIGKILL);
}

Task<> Supervisor::compare_asked_folders(Worker& worker) {
  for (const auto& asked : std::exchange(worker.heard.asked_folders, {})) {
    const Comparison compare = [asked](FolderWatch* folders) {
      return folders->compare_with_hosts(asked.first, asked.second);
    };
    const auto change = co_await find_foreign_change(compare);
    if (!change) continue;
    fail({loop_.now(), 1,
          fmt::format("this host can't join the job: it can't be shown that its folder {0} holds "
                      "what the run began with. Give it those files. If that has no bearing on "
                      "the answer, add --may-differ '{0}'",
                      asked.second)});
    break;
  }
}

Task<std::optional<std::filesystem::path>> Supervisor::find_foreign_change(Comparison compare) {
  Task<FolderWatch::Unexplained> look =
      on_a_thread<FolderWatch::Unexplained>(loop_, std::bind_front(compare, &folders_));
  const FolderWatch::Unexplained unexplained = co_await look;
  for (int tries = 1;; ++tries) {
    auto asking = on_a_thread(loop_, unexplained);
    const std::optional<std::filesystem::path> change = co_await asking;
    if (!change || rest_ == nullptr || failure_ || tries == kTriesToExplain) co_return change;
    co_await sleep(loop_, kTellingPeriod * tries);
    const std::string entries = co_await rest_->hear_own_entries();
    folders_.learn(entries);
  }
}

/// A job with --checkpoint has the logs there.
Task<> Supervisor::keep_telling_own_entries() {
  do {
    if (std::string entries = folders_.own_entries(); entries != told_entries_) {
      const bool is_told = co_await rest_->tell_own_entries(entries);
      if (is_told) told_entries_ = std::move(entries);
    }
    co_await sleep(loop_, kTellingPeriod);
  } while (options_.worker.checkpoint.folder.empty());
}

void Supervisor::on_report(Worker& worker, std::string_view line) {
  std::optional<Report> report = parse_report(line);
  if (!report) return;
  Heard& heard = worker.heard;
  const auto note_failure = [&](std::string cause) {
    if (!heard.failure.empty()) return;
    heard.failure = cause.empty() ? "the program failed, and gave no cause" : std::move(cause);
    heard.failed_at = loop_.now();
  };
  const auto number = [&] { return int(strtol(report->text.c_str(), nullptr, 10)); };
  switch (report->kind) {
    case Report::Kind::joining:
      // It would find the job ended, and take itself for a worker that came late.
      if (heard.left) note_failure(kJoinedTwice);
      any_joined_ = true;
      heard.program = number();
      heard.exit_code.reset();
      heard.wants_rerun = false;
      keep_out_if_code_changed(worker);  // It may have changed while this process was starting.
      break;
    case Report::Kind::code:
      code_.note(report->text);
      break;
    case Report::Kind::output:
      code_.ignore(report->text);
      folders_.ignore(report->text);
      break;
    case Report::Kind::run:
      run_ = strtoull(report->text.c_str(), nullptr, 10);
      folders_.keep_note_of(run_);
      break;
    case Report::Kind::folder:
      heard.asked_folders.emplace_back(strtoull(report->text.c_str(), nullptr, 10),
                                       report->text.substr(report->text.find(' ') + 1));
      break;
    case Report::Kind::lease_holder:
      if (worker.lease_holders.size() == kLeaseHoldersKept) worker.lease_holders.pop_front();
      worker.lease_holders.push_back(LeaseHolder::parse(report->text));
      if (heard.program != worker.pid) heard.detached_program = worker.lease_holders.back().open();
      break;
    case Report::Kind::running:
      for (Worker& each : workers_)
        each.settings.job_began_at = strtoull(report->text.c_str(), nullptr, 10);
      caught_up_();
      break;
    case Report::Kind::saved_phase:
      heard.saved_phase = true;
      break;
    case Report::Kind::keeps_syncing:
      heard.keeps_syncing = true;
      break;
    case Report::Kind::failure:
      note_failure(std::move(report->text));
      timers_.spawn(fail_if_it_stays(worker));
      break;
    case Report::Kind::result:
      result_ = std::move(report->text);
      break;
    case Report::Kind::update:
      monitor_.hear(worker.index, report->text);
      break;
    case Report::Kind::checkpoint:
      hear_of_checkpoint(worker, report->text);
      break;
    case Report::Kind::leaving:
      if (!job_left_) last_seen_running_ = loop_.now();
      if (!report->text.empty()) result_ = std::move(report->text);
      break;
    case Report::Kind::job_end:
      if (!job_end_) job_end_ = parse_job_end(report->text);
      note_job_left();
      break;
    case Report::Kind::no_ledger:
      consider_giving_up(std::move(report->text), loop_.now());
      break;
    case Report::Kind::left:
      heard.left = true;
      note_job_left();
      break;
    case Report::Kind::nothing_to_do:
      if (!std::exchange(has_nothing_to_do_, true)) announce_nothing_to_do(options_);
      [[fallthrough]];
    case Report::Kind::retired:
      heard.retired = true;
      note_job_left();
      break;
    case Report::Kind::drained:
      note_drained();
      break;
    case Report::Kind::rerun:
      heard.wants_rerun = true;
      break;
    case Report::Kind::exit:
      heard.exit_code = number() & 0xff;
      break;
  }
  // A script has started two programs at once, and one of them found the other's job ended.
  if (heard.left && heard.retired) note_failure(kJoinedTwice);
}

void Supervisor::hear_of_checkpoint(const Worker& worker, const std::string& report) {
  if (checkpoints_.why_stopped()) return;
  checkpoints_.hear(report);
  if (checkpoints_.why_stopped() && rest_ != nullptr) checkpoints_.mark_stop(worker.settings);
  act_on_checkpoints();
}

void Supervisor::act_on_checkpoints() {
  monitor_.note_checkpoints(checkpoints_.status());
  // The workers are stopped only after a while, in which they pass the news on to other hosts.
  if (checkpoints_.why_stopped()) fail({loop_.now(), 1, *checkpoints_.why_stopped()});
}

void Supervisor::note_drained() {
  if (std::exchange(is_drained_, true)) return;
  monitor_.note_drained();
  timers_.spawn(stop_all_after(kTimeToNotice));
  changed_.notify_all();
}

void Supervisor::note_job_left() {
  if (!std::exchange(job_left_, true)) timers_.spawn(see_workers_out());
}

void Supervisor::consider_giving_up(std::string trouble, Time not_before) {
  if (rest_ == nullptr || failure_ || std::exchange(is_considering_, true)) return;
  timers_.spawn(give_up_unless_job_goes_on(std::move(trouble), not_before));
}

Task<> Supervisor::give_up_unless_job_goes_on(std::string trouble, Time not_before) {
  const std::optional<std::string> cause = co_await rest_->why_give_up(std::move(trouble));
  if (cause && !job_left_ && !is_suspended_ && loop_.now() >= not_before)
    fail({loop_.now(), 1, *cause});
  is_considering_ = false;
}

bool Supervisor::lacks_ledger() const {
  return std::ranges::any_of(monitor_.status().workers, [](const monitoring::WorkerState& worker) {
    return worker.stage <= monitoring::Stage::recovering &&
           worker.trouble.starts_with(fmt::format("worker {} {}", worker.name, kLedgerOutOfReach));
  });
}

bool Supervisor::is_in_working_generation() const {
  return std::ranges::any_of(monitor_.status().workers, [](const monitoring::WorkerState& worker) {
    return worker.stage > monitoring::Stage::recovering && worker.stage < monitoring::Stage::left &&
           !monitoring::is_silent(worker);
  });
}

bool Supervisor::is_welcome() const {
  return std::ranges::any_of(monitor_.status().workers, [](const monitoring::WorkerState& worker) {
    const auto requests = worker.counters.find("join_requests");
    return worker.generation != 0 || (requests != worker.counters.end() && requests->second != 0);
  });
}

bool Supervisor::is_at_work() const {
  const auto has_joined = [this](const Worker& worker) {
    if (worker.pid == 0 || worker.heard.program == 0) return false;
    if (!worker.disk_failing_since) return true;
    // One whose disk still fails ends before it has a generation.
    const monitoring::WorkerState state = monitor_.status().workers[worker.index];
    return state.stage != monitoring::Stage::stopped && state.generation != 0;
  };
  return !job_is_over() && std::ranges::any_of(workers_, has_joined) && !lacks_ledger();
}

Exit Supervisor::exit_of_program(const Heard& heard, Exit exit) {
  if (exit.signal != 0) return exit;
  if (exit.code == 0 || heard.exit_code == kExitRestartMe) exit.code = heard.exit_code.value_or(0);
  if (!heard.failure.empty()) {
    if (exit.code == 0 || heard.retired) exit.code = 1;
  } else if (heard.retired) {
    exit.code = 0;
  } else if (const int signal = exit.code - kExitSignalBase;
             !heard.exit_code && signal > 0 && signal < NSIG &&
             (heard.program != 0 || signal == SIGKILL)) {
    exit.signal = signal;  // That is how a shell tells of its child's death.
    exit.code = 0;
  }
  return exit;
}

bool Supervisor::handle_exit(Worker& worker, const Exit& exit) {
  const Heard& heard = worker.heard;
  if (is_drained_) return false;
  const bool gave_a_cause = !heard.failure.empty();
  if (heard.wants_rerun && !gave_a_cause) return !job_left_;
  if (exit.ok() && heard.program == 0 && exit.left_children && !worker.dismissed) {
    fail({loop_.now(), 1, fmt::format(kLeftInBackground, worker.settings.name)});
    return false;
  }
  // Under a script that ends with 0, as a pipeline does, a killed program has only fallen silent.
  const bool has_vanished =
      exit.ok() && heard.program != worker.pid && !(heard.left && heard.exit_code);
  const bool has_finished = heard.program == 0 || heard.retired || (heard.left && !has_vanished);
  if (exit.ok() && has_finished) {
    any_succeeded_ = true;
    worker.heard.has_finished = heard.left;
    return false;
  }
  if (worker.dismissed && !(failure_ && gave_a_cause)) return false;

  // Death by a signal usually means a restart, with two exceptions. A worker that reported a cause
  // has failed by itself: an uncaught exception is reported, and then ends in SIGABRT. And a crash
  // after leaving the job is the program's own failure.
  const bool crashed_for_good = gave_a_cause || (heard.left && exit.signal != SIGKILL);
  const bool own_failure =
      exit.signal != 0 ? crashed_for_good : !has_vanished && exit.code != kExitRestartMe;
  const bool straggler = job_left_ && !heard.left;
  // The launcher's own signal says nothing about the failure that the worker has reported.
  const bool was_ended = worker.dismissed && exit.signal == SIGKILL;
  const Failure failure = failure_of(worker, was_ended ? Exit{.code = 1} : exit);
  if (own_failure && !straggler) fail(failure);
  if (failure_) return false;

  if (!first_loss_) first_loss_ = failure;
  if (heard.left && !loss_at_end_) loss_at_end_ = failure;
  const bool again = !job_left_ && may_restart(worker, exit);
  worker.is_given_up = !job_left_ && !again;
  if (heard.left) {
    monitoring::announce(LogLevel::warning, failure.cause + " after it had left the job");
    return false;
  }
  monitoring::announce(
      LogLevel::warning,
      fmt::format("{}; {}", failure.cause, again ? "restarting it" : "going on without it"));
  return again;
}

/// No restart runs a saved phase again. But a program that calls `sync` itself may repeat the same
/// syncs on its way to the same crash, and would then be restarted for ever.
bool Supervisor::has_made_progress(const Heard& heard, const Exit& exit) {
  constexpr std::array kSignalsOfCrash{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
  return heard.saved_phase ||
         (heard.keeps_syncing && std::ranges::count(kSignalsOfCrash, exit.signal) == 0);
}

/// A disk may fail for only some seconds, in which a few restarts would be used up. So those count
/// only once it has failed for --unavailable-timeout, in which the worker has seen no commit.
bool Supervisor::may_restart(Worker& worker, const Exit& exit) {
  if (exit.code == kExitRestartMe && !worker.heard.failure.empty() && options_.max_restarts > 0) {
    const uint64_t epoch = monitor_.status().workers[worker.index].epoch;
    if (!worker.disk_failing_since || epoch > worker.disk_failed_in_epoch) {
      worker.disk_failing_since = loop_.now();
      worker.disk_failed_in_epoch = epoch;
    }
    const Duration timeout = options_.worker.unavailable_timeout;
    if (loop_.now() - *worker.disk_failing_since < timeout) return true;
    // Such a worker never gets as far as the ledger, so it can't find out that the job has ended.
    // The other hosts may be silent only briefly, so they get a whole timeout of their own.
    if (worker.losses < options_.max_restarts)
      consider_giving_up(failure_of(worker, exit).cause, *worker.disk_failing_since + 2 * timeout);
  }
  return ++worker.losses <= options_.max_restarts;
}

Supervisor::Failure Supervisor::failure_of(const Worker& worker, const Exit& exit) const {
  Failure failure{loop_.now(),
                  exit.signal != 0 ? kExitSignalBase + exit.signal : std::max(exit.code, 1)};
  const std::string& name = worker.settings.name;
  const Heard& heard = worker.heard;
  if (!heard.failure.empty()) {
    failure.at = heard.failed_at;
    failure.reporter = name;
    if (exit.signal == 0) failure.reported = heard.failure;
    failure.cause =
        options_.quiet ? heard.failure : fmt::format("worker {}: {}", name, heard.failure);
    return failure;
  }
  failure.cause = fmt::format("worker {} {}", name,
                              exit.ok() ? "ended without finishing its program" : exit.describe());
  if (exit.signal != SIGKILL && !heard.last_error_line.empty()) {
    failure.cause += fmt::format(" after printing: {}", heard.last_error_line);
  }
  return failure;
}

void Supervisor::fail(Failure failure) {
  if (!failure_) timers_.spawn(stop_all_after(kTimeToNotice));
  changed_.notify_all();
  // The job's cause should be that of the first worker to fail, which need not be the first to
  // exit. So failures are ordered by the time of their reports, with kUnreadException last.
  const auto precedence = [](const Failure& of) {
    return std::pair(of.cause.ends_with(kUnreadException), of.at);
  };
  // The first worker to fail need not be the first to report either, since the others hear of the
  // failure before its stack has unwound. So a report that quotes another one never comes first.
  const auto quotes = [](const Failure& echo, const Failure& original) {
    return !original.reporter.empty() && !original.cause.ends_with(kUnreadException) &&
           echo.reported.starts_with(fmt::format("JobFailed: worker {} failed", original.reporter));
  };
  if (!failure_ || quotes(*failure_, failure) ||
      (precedence(failure) < precedence(*failure_) && !quotes(failure, *failure_))) {
    const std::optional<Failure> later = std::exchange(failure_, failure);
    if (later) failure = *later;
  }
  // A worker that only heard of the failure repeats its cause, perhaps sooner, and exits with 1. If
  // two workers give the same cause, prefer the exit code that is not 1.
  const bool is_same = !failure.reported.empty() && failure.reported == failure_->reported;
  if (is_same && failure_->exit_code == 1) failure_->exit_code = failure.exit_code;
}

void Supervisor::stop(int signal) {
  if (std::exchange(signalled_, true)) {
    for (Worker& worker : workers_) dismiss(worker, SIGKILL);
    return;
  }
  const Outcome stopped = stopped_by(signal, options_);
  if (!failure_) failure_ = {loop_.now(), stopped.exit_code, stopped.cause};
  timers_.spawn(stop_all_after(0s));
  changed_.notify_all();
}

void Supervisor::abandon(const std::string& machine) {
  for (Worker& worker : workers_) {
    if (worker.settings.machine != machine) continue;
    worker.is_given_up = true;
    dismiss(worker, SIGKILL);
  }
}

void Supervisor::dismiss(Worker& worker, int signal) {
  worker.dismissed = true;
  if (!worker.process) return;
  worker.process->signal(signal);
  worker.process->signal(SIGCONT);
}

/// A program may hang on its way out, as Python does while one of its threads waits for work.
Task<> Supervisor::fail_if_it_stays(Worker& worker) {
  const auto pid = worker.pid;
  co_await sleep(loop_, kTimeToExit);
  const Heard& heard = worker.heard;
  const bool stays = worker.process && worker.pid == pid && !worker.dismissed && !heard.exit_code;
  const bool is_straggler = job_left_ && !heard.left;
  if (stays && !is_straggler && !heard.failure.empty()) fail(failure_of(worker, Exit{.code = 1}));
}

Task<> Supervisor::stop_all_after(Duration delay) {
  if (delay > 0s) co_await sleep(loop_, delay);
  for (Worker& worker : workers_) {
    // A worker that has reported a failure is ending, and its exit handlers may still be running.
    if (signalled_ || worker.heard.failure.empty()) dismiss(worker, SIGTERM);
  }
  co_await sleep(loop_, kTimeToStop);
  for (Worker& worker : workers_) dismiss(worker, SIGKILL);
}

Task<> Supervisor::see_workers_out() {
  const Duration patience = kTimeToNotice + 2 * options_.worker.failure_timeout;
  co_await sleep(loop_, patience);
  stop_stragglers();
  const auto is_awaited = [](const Worker& worker) { return worker.process && !worker.dismissed; };
  if (const auto first = std::ranges::find_if(workers_, is_awaited); first != workers_.end()) {
    monitoring::announce(LogLevel::info,
                         fmt::format("the job is over; waiting for the program of worker {} to end",
                                     first->settings.name));
  }
  for (;;) {
    continue_paused_workers();
    co_await sleep(loop_, patience);
  }
}

Task<> Supervisor::watch_for_end_elsewhere() {
  while (!job_is_over()) {
    co_await sleep(loop_, kSilenceCheckPeriod);
    if (lacks_ledger()) {
      checkpoints_.look_for_stop(workers_.front().settings);
      act_on_checkpoints();
    }
    uint64_t generation = 0;
    bool are_silent = true;
    for (const monitoring::WorkerState& worker : monitor_.status().workers) {
      generation = std::max<uint64_t>(generation, worker.generation);
      are_silent &= monitoring::is_silent(worker);
    }
    if (!are_silent || !any_joined_) continue;
    const bool has_ended = co_await rest_->has_ended_since(generation);
    if (has_ended) continue_paused_workers();
  }
}

/// Only a member can ask for a checkpoint. So a host that is left out of its job, as a sick one is,
/// asks through the launcher of rank 0.
Task<> Supervisor::pass_stops_between_hosts() {
  const auto is_root = [](const monitoring::WorkerState& each) { return each.rank == 0; };
  bool has_looked = false;
  for (uint64_t passed_on = 0; !job_is_over();) {
    const uint64_t request = checkpoints_.open_request_to_stop();
    if (!has_looked || std::ranges::any_of(monitor_.status().workers, is_root)) {
      const std::optional<bool> is_asked = co_await rest_->is_asked_to_stop();
      has_looked |= is_asked.has_value();
      if (is_asked.value_or(false) && request == 0) checkpoints_.ask_to_stop("another host got");
    }
    co_await sleep(loop_, kSilenceCheckPeriod);
    if (request == 0 || request == passed_on || request != checkpoints_.open_request_to_stop() ||
        !is_welcome() || is_in_working_generation()) {
      continue;
    }
    const bool is_written = co_await rest_->ask_to_stop();
    if (is_written) passed_on = request;
  }
}

/// No other worker can take over from one that has left, and to kill it would lose its output.
void Supervisor::continue_paused_workers() {
  for (const Worker& worker : workers_) {
    if (worker.dismissed || !worker.process || !worker.process->continue_if_stopped()) continue;
    monitoring::announce(LogLevel::warning,
                         fmt::format("worker {} is paused after the job's end; continuing it",
                                     worker.settings.name));
  }
}

void Supervisor::stop_stragglers() {
  for (Worker& worker : workers_) {
    if (worker.heard.left || !worker.process) continue;
    monitoring::announce(
        LogLevel::warning,
        fmt::format("the job ended without worker {}; stopping it", worker.settings.name));
    dismiss(worker, SIGKILL);
  }
}

std::vector<WorkerStatus> Supervisor::status() const { return {workers_.begin(), workers_.end()}; }

void announce_nothing_to_do(const JobOptions& options) {
  monitoring::announce(
      LogLevel::warning,
      fmt::format("the run '{}' has finished already, so nothing is done. To run it again, give "
                  "another name, or --start-over",
                  options.worker.command.name));
}

Outcome stopped_by(int signal, const JobOptions& options) {
  std::string cause = fmt::format("stopped by signal {} ({})", signal, strsignal(signal));
  if (options.folder.empty()) return {.exit_code = kExitSignalBase + signal, .cause = cause};
  const bool is_named = asks_only_by_name(options.worker);
  cause += fmt::format("; {} goes on from the last saved phase",
                       is_named ? "the same command" : "--resume");
  if (!is_named && !asks_to_resume(options.worker.start)) {
    cause += ", which is of the run before if this job has saved none";
  }
  return {.exit_code = kExitSignalBase + signal, .cause = cause};
}

Outcome outcome_of(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const UsageError& refusal) {
  return {.exit_code = 2, .cause = refusal.what()};
} catch (const std::exception& failure) {
  return {.exit_code = 1, .cause = failure.what()};
}

void noting_refusal(const JobOptions& options, const std::filesystem::path& folder,
                    const std::function<void()>& prepare) try {
  prepare();
} catch (const std::exception&) {
  save_current_refusal(options, folder);
  throw;
}

void note_early_refusal(const JobOptions& options, const std::filesystem::path& folder,
                        std::chrono::system_clock::time_point began) try {
  if (options.folder.empty() || options.program.empty()) return;
  check_is_private(folder);
  const Descriptor lock = keep_jobs_out_of(folder);
  const auto last = monitoring::read_status_file(folder);
  if (last && std::chrono::duration<double>(last->started_unix_s) < began.time_since_epoch())
    save_current_refusal(options, folder);
} catch (const std::exception&) {
  // The folder is another user's, or a running job's.
}

int conclude(const Outcome& outcome) {
  if (outcome.exit_code != 0) monitoring::print_line(STDERR_FILENO, "epocharray: " + outcome.cause);
  return outcome.exit_code;
}

}  // namespace epocharray
