#include "api/attempts.h"

#include <fmt/format.h>

#include "api/for_each.h"
#include "api/save_gate.h"

namespace epocharray::detail {
namespace {

/// Numbers both attempts and leaders. It is the process's, since a thread may outlive a Job.
std::atomic<uint64_t> g_last_number = 0;

constinit thread_local uint64_t t_leader = 0;

std::string advice_for(std::string_view array) {
  const bool is_write = !array.empty();
  return fmt::format(
      "one of the program's own threads {0} without naming its attempt, so after a failure that "
      "could count twice. In the phase's body, add `mine = phase.{1};` and let the thread use "
      "`mine`. A program that calls sync itself takes `job.{1}` anew after each sync and recover. "
      "In C and Fortran the call is {2}",
      is_write ? fmt::format("changed array '{}'", array) : "gave a reduction or attribute",
      is_write ? "on(array)" : "reductions()", is_write ? "ea_on" : "ea_open_reductions");
}

}  // namespace

Attempts::Attempts() {
  lead();
  begin_next();
}

void Attempts::lead() { leader_ = t_leader = ++g_last_number; }
bool Attempts::is_leader() const { return t_leader == leader_; }

void Attempts::begin_next() {
  const std::lock_guard lock(mutex_);
  begin_next_locked();
}

void Attempts::abort() {
  const std::lock_guard lock(mutex_);
  last_aborted_ = latest_;
  begin_next_locked();
}

void Attempts::enter_generation(Generation generation) {
  if (std::exchange(generation_, generation) != generation) abort();
}

void Attempts::begin_next_locked() {
  running_ = latest_ = AttemptId{++g_last_number};
  seems_aborted_ = false;
  unnamed_change_.clear();
  half_done_work_.clear();
}

void Attempts::close() {
  const std::lock_guard lock(mutex_);
  running_ = AttemptId{};
}

void Attempts::reopen() {
  const std::lock_guard lock(mutex_);
  running_ = latest_;
}

void Attempts::check_all_were_named() {
  const std::lock_guard lock(mutex_);
  if (!unnamed_change_.empty()) throw UsageError(std::exchange(unnamed_change_, {}));
}

void Attempts::check_is_complete() {
  check_all_were_named();
  if (const std::string work = half_done_work(); !work.empty()) throw UsageError(work);
}

std::string Attempts::half_done_work() {
  const std::lock_guard lock(mutex_);
  return half_done_work_;
}

void Attempts::note_half_done(AttemptId attempt, std::string_view cause) {
  const std::lock_guard lock(mutex_);
  if (is_running(attempt) && half_done_work_.empty()) half_done_work_ = cause;
}

AttemptId Attempts::of_change(AttemptId handle, std::string_view array) {
  if (handle != AttemptId{}) {
    check(handle);
    return handle;
  }
  if (SaveGate::runs_items()) return kWhicheverRuns;
  const AttemptId own = is_leader() || is_in_loop() ? running_.load() : AttemptId{};
  if (own == AttemptId{}) refuse_unnamed(advice_for(array));
  return own;
}

void Attempts::refuse_unnamed(const std::string& message) {
  const std::lock_guard lock(mutex_);
  if (unnamed_change_.empty()) unnamed_change_ = message;
  throw UsageError(message);
}

AttemptId Attempts::for_handle(std::string_view call) {
  if (is_leader() || is_in_loop()) return running_;
  refuse_unnamed(fmt::format(
      "`{}` was called on one of the program's own threads, which may be late with an aborted "
      "attempt's work. Call it in the phase's body, in an item of for_each, or on the thread that "
      "calls sync and recover",
      call));
}

void Attempts::check(AttemptId attempt) {
  if (is_running(attempt)) return;
  check_not_aborted(attempt);
  throw UsageError(
      "a share, or a handle from `on` or `reductions`, was used after its body had returned or its "
      "sync had begun. Wait for the threads before that, and take new handles in each attempt");
}

void Attempts::check_not_aborted(AttemptId attempt) {
  if (attempt > last_aborted_) return;
  seems_aborted_ = true;
  throw EpochAborted(
      "this work belongs to an attempt that was aborted, so it can change nothing more. Each "
      "attempt takes its own handles");
}

std::unique_lock<std::mutex> Attempts::hold(AttemptId attempt) {
  std::unique_lock lock(mutex_);
  check(attempt);
  return lock;
}

}  // namespace epocharray::detail
