// Work that an aborted attempt has left with the program's own threads.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

namespace epocharray::detail {

/// A body that throws may leave work with the program's threads. A write names no attempt, so that
/// work would count in the retry, beside the retry's own. But a body that returns has waited for
/// its threads. So if those threads write or contribute in the phase, the retry after such a throw
/// only drains them: it is rolled back at its sync, and the attempt after it counts.
///
/// Any thread may call `note_change`. The rest is for the thread that runs the phase.
class LeftoverWork {
 public:
  /// Call them around all attempts of a Job::phase.
  void begin_phase();
  void end_phase() { is_watching_ = false; }
  /// The phase is not retried. A program that catches its error must see to its threads itself.
  void note_failure() { has_thrown_ = false; }

  /// Runs one attempt's body. Returns whether the attempt must be repeated.
  bool run(const std::function<void()>& body);

  /// For a program that calls `sync` and `recover` itself. Its body is all that it does up to a
  /// sync, and has thrown if an abort kept it from that sync. Both run `action`, and `recover`'s
  /// returns whether there was an abort. `sync`'s is told whether the attempt must be repeated.
  void recover(const std::function<bool()>& action);
  void sync(const std::function<void(bool)>& action);

  /// Call it before a write or a contribution.
  void note_change() {
    if (is_watching_.load(std::memory_order_acquire)) note_thread();
  }
  /// For a body that knows by itself that its attempt must not count.
  void ask_for_repeat() { is_repeat_asked_ = true; }

 private:
  void note_thread();

  std::atomic<bool> is_watching_ = false;
  std::atomic<std::thread::id> bodys_thread_;
  std::atomic<bool> have_other_threads_changed_ = false;
  bool has_thrown_ = false;  // The latest body.
  bool is_repeat_asked_ = false;
  bool has_sync_thrown_ = false;
};

/// LeftoverWork::ask_for_repeat, for the Python package. Call it in a phase's body.
void repeat_attempt();

}  // namespace epocharray::detail
