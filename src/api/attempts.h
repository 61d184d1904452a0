// Which attempt a change belongs to.
#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "epocharray/detail.hpp"

namespace epocharray::detail {

/// An abort may leave work with the program's threads, and that work must not count in the retry.
/// So every change names its attempt, and only the running attempt's changes are accepted.
///
/// The *leader* is the thread that runs the phase's body, or that calls `sync` and `recover`. It
/// always works for the running attempt, and so do the threads of for_each. Any other thread may
/// take turns at the work of several attempts, so it must use a handle that names one.
///
/// The time between two phases counts as an attempt too. Thread-safe.
class Attempts {
 public:
  /// What a long loop's threads work for. Their items may outlast an abort, and the SaveGate ends
  /// those that must not.
  static constexpr AttemptId kWhicheverRuns{UINT64_MAX};

  /// The calling thread becomes the leader.
  Attempts();

  // ---- For the leader

  /// Makes the calling thread the leader, in place of any other.
  void lead();
  /// Ends the running attempt, and begins the next.
  void begin_next();
  /// The same for an attempt that is rolled back.
  void abort();
  /// Aborts the running attempt, unless the worker is still in the same generation.
  void enter_generation(Generation generation);
  /// Refuses all changes until `reopen`, `begin_next` or `abort`.
  void close();
  void reopen();
  /// Throws UsageError, once, if a change has named no attempt while this one ran. Nobody may have
  /// seen that thread's exception, and the attempt must not commit without the change.
  void check_all_were_named();
  /// The same, but it also throws for half-done work, and does so every time.
  void check_is_complete();
  /// The first cause that `note_half_done` was given in this attempt, if any.
  std::string half_done_work();
  /// Whether the program may think that this attempt is over: a thread has got EpochAborted from
  /// `check` while it ran, or a sync was refused.
  bool seems_aborted() const { return seems_aborted_; }
  void note_refused_sync() { seems_aborted_ = true; }

  // ---- For any thread

  bool is_leader() const;
  /// The attempt of a change through `handle`, or else the calling thread's. Throws unless that
  /// attempt is running. `array` is for the message, and is empty for a contribution.
  AttemptId of_change(AttemptId handle, std::string_view array);
  /// The attempt for a new handle. Only the leader and the threads of for_each may ask, since
  /// another thread may be late with an aborted attempt's work. A refusal counts as a change that
  /// has named no attempt.
  AttemptId for_handle(std::string_view call);

  /// Some work has stopped halfway, so the attempt must never commit, whatever the program catches.
  /// It does nothing if the attempt has ended.
  void note_half_done(AttemptId attempt, std::string_view cause);

  bool is_running(AttemptId attempt) const {
    return attempt == running_ || attempt == kWhicheverRuns;
  }
  /// Throws EpochAborted if the attempt was aborted, and UsageError if it has ended otherwise.
  void check(AttemptId attempt);
  void check_not_aborted(AttemptId attempt);
  /// Checks the attempt, which then can't end until the result is destroyed.
  [[nodiscard]] std::unique_lock<std::mutex> hold(AttemptId attempt);

 private:
  void begin_next_locked();
  [[noreturn]] void refuse_unnamed(const std::string& message);

  std::atomic<uint64_t> leader_ = 0;
  std::atomic<AttemptId> running_{};  // None while the latest is closed.
  std::atomic<AttemptId> last_aborted_{};
  std::atomic<bool> seems_aborted_ = false;
  Generation generation_{};  // Used on the loop.
  std::mutex mutex_;         // For changing `running_`, and for the members below.
  AttemptId latest_{};
  std::string unnamed_change_;  // The message of the first.
  std::string half_done_work_;
};

}  // namespace epocharray::detail
