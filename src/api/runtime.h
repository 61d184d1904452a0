// A Worker on real sockets, files and clocks, for threads that block.
#pragma once

#include <atomic>
#include <ctime>
#include <mutex>
#include <thread>

#include "api/attempts.h"
#include "api/checkpoint_link.h"
#include "api/process_end.h"
#include "api/save_gate.h"
#include "io/loop.h"
#include "monitoring/recorder/recorder.h"
#include "platform/loop/real_loop.h"

namespace epocharray {

/// Tells a cache hit, without a lock, whether the worker's lease is still valid. A flag that
/// another thread clears would not do: when a stopped process continues, a hit could run before
/// that thread does. So every hit reads the time itself, from the coarse clocks.
///
/// Two clocks are needed, because the monotonic clock stands still while a host is suspended, and
/// the wall clock can be set back. But both move on the same ticks. So while the wall clock shows
/// the very nanosecond at which this thread last read both, the monotonic clock need not be read
/// again.
///
/// Any thread may call `is_open`. If it returns false, the checkout takes the slow path.
class alignas(64) HitGate {
 public:
  HitGate();

  bool is_open() const {
    const int64_t wall_ns = now_ns(CLOCK_REALTIME_COARSE);
    if (wall_ns != last_tick_.wall_ns) [[unlikely]] {
      last_tick_ = {wall_ns, now_ns(CLOCK_MONOTONIC_COARSE)};
    }
    return last_tick_.monotonic_ns < monotonic_until_ns_.load() &&
           wall_ns < wall_until_ns_.load(std::memory_order_relaxed);
  }

  /// Call it on the loop. A time that has passed closes the gate.
  void open_until(Time until, const Loop& loop);

 private:
  struct Tick {
    int64_t wall_ns;
    int64_t monotonic_ns;
  };

  int64_t now_ns(clockid_t clock) const {
    timespec time;  // NOLINT(*-member-init): this is the hot path, and the call fills it.
    read_clock_(clock, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  }

  static inline constinit thread_local Tick last_tick_{};

  int (*const read_clock_)(clockid_t, timespec*);
  std::atomic<int64_t> monotonic_until_ns_ = 0;
  std::atomic<int64_t> wall_until_ns_ = 0;
};

/// The bridge between the program, which is threads that call functions, and the Worker, which is
/// coroutines on an event loop. A calling thread takes the loop's lock, runs its task as far as the
/// task can go, and sleeps only if the task has to wait. Thread-safe.
class Runtime {
 public:
  /// `interrupted` is as for Job::join.
  Runtime(Settings settings, std::function<bool()> interrupted);
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  const Settings& settings() const { return context_.settings; }
  const HitGate& gate() const { return gate_; }
  SaveGate& save_gate() { return save_gate_; }
  detail::Attempts& attempts() { return attempts_; }

  /// Runs `action(worker)` on the loop.
  template <class Action>
  decltype(auto) enter(Action&& action) {
    detail::check_not_forked();
    return loop_.enter([&]() -> decltype(auto) { return action(*worker_); });
  }

  /// Like `enter`, for a hint: if another thread is on the loop, the caller does not wait for it.
  /// The action may then run after the caller's later calls, or never. It must not throw.
  template <class Action>
  void hint(Action action) {
    detail::check_not_forked();
    constexpr int kMostWaitingHints = 1024;
    if (waiting_hints_ >= kMostWaitingHints) return enter(action);
    ++waiting_hints_;
    loop_.dispatch([this, action = std::move(action)] {
      --waiting_hints_;
      if (worker_) action(*worker_);
    });
  }

  /// Runs the task that `start(worker)` makes, and blocks until it ends. A task that has nothing
  /// to wait for ends in the calling thread, if the loop is free.
  template <class Start>
  auto wait(Start&& start, monitoring::Use use = monitoring::Use::sync) {
    return wait_for_task(start(*worker_), use);
  }

  /// Runs `operation` through Worker::in_attempt, and blocks until it ends. Reports count the time
  /// spent blocked under `use`. During a long loop, an operation that reads may be run more than
  /// once.
  template <class T>
  T in_attempt(monitoring::Use use, std::function<Task<T>(Attempt&)> operation) {
    if (use == monitoring::Use::writes) save_gate_.before_write();
    if (save_gate_.is_in_use()) return in_long_loop(use, operation);
    return wait_for_task(worker_->in_attempt<T>(std::move(operation)), use);
  }

  /// As `in_attempt`, for a change that belongs to `id`. That is checked on the loop, where no
  /// recovery can come between the check and the change.
  template <class T, class Operation>
  T change(detail::AttemptId id, const Operation& operation,
           monitoring::Use use = monitoring::Use::writes) try {
    const auto checked = [&](Attempt& attempt) {
      // An EpochAborted that is thrown on the loop would abort the running attempt.
      if (!attempts_.is_running(id)) throw UsageError("the change's attempt has ended");
      return operation(attempt);
    };
    return in_attempt<T>(use, std::cref(checked));  // A copy would be allocated.
  } catch (const UsageError&) {
    attempts_.check(id);
    throw;
  }

  /// For a write that may need no wait. Runs `action(attempt)` on the loop, and returns whether
  /// it succeeded. Returns false at once unless `id` is running under a valid lease.
  template <class Action>
  bool try_change(detail::AttemptId id, Action&& action) {
    detail::check_not_forked();
    if (interrupted_) heed_interruption();
    save_gate_.before_write();
    return loop_.enter([&] {
      Attempt* const attempt = worker_->attempt();
      const bool has_succeeded =
          attempt != nullptr && attempts_.is_running(id) && gate_.is_open() && action(*attempt);
      if (has_succeeded) recorder_->checkouts().add_prompt();
      return has_succeeded;
    });
  }

  /// Runs `action(recorder)` on the loop.
  template <class Action>
  decltype(auto) record(Action&& action) {
    detail::check_not_forked();
    return loop_.enter([&]() -> decltype(auto) { return action(*recorder_); });
  }
  void count(Counter counter, uint64_t amount) {
    loop_.enter([&] { context_.counters.add(counter, amount); });
  }
  /// Needs no lock.
  void add_small_call(monitoring::SmallCalls::Kind kind, Duration time) {
    recorder_->add_small_call(kind, time);
  }
  /// Sends the launcher a status update now, instead of at the end of the update period.
  void send_update();
  /// Ends the thread that sends the periodic updates.
  void stop_updates() { updater_ = {}; }

 private:
  /// What a blocked thread shares with its task.
  struct Call {
    Latch ended;
    std::exception_ptr error;
    /// Set if the thread may have to be woken.
    RealLoop* waits_on = nullptr;
  };

  template <class T>
  static Task<> complete(Task<T> task, task_detail::Result<T>& result, Call& call) {
    try {
      if constexpr (std::is_void_v<T>) {
        co_await task;
      } else {
        result.return_value(co_await task);
      }
    } catch (...) {
      call.error = std::current_exception();
    }
    end(call);
  }
  static void end(Call& call);

  template <class T>
  T wait_for_task(Task<T> task, monitoring::Use use) {
    detail::check_not_forked();
    Call call;
    task_detail::Result<T> result;
    run(complete(std::move(task), result, call), call, use);
    return result.take();
  }

  template <class T>
  T in_long_loop(monitoring::Use use, const std::function<Task<T>(Attempt&)>& operation) {
    const bool is_read = use == monitoring::Use::reads;
    if (is_read) save_gate_.before_read();
    for (;;) {
      try {
        Task<T> task =
            is_read ? worker_->read_through_syncs<T>(operation) : worker_->in_attempt<T>(operation);
        return wait_for_task(std::move(task), use);
      } catch (const Error& error) {
        if (!Cause{error.kind()}.worth_retrying()) throw;
        if (is_read && save_gate_.outlast(std::current_exception())) continue;
        SaveGate::note_interrupted();
        throw;
      }
    }
  }

  /// Returns when `task` has ended the call, and throws the call's error.
  void run(Task<> task, Call& call, monitoring::Use use);
  SaveGate::Options save_gate_options();
  void hand_over(Task<>& task, Call& call);
  void block_on(Latch& latch);
  void heed_interruption();
  void tear_down();

  const std::function<bool()> interrupted_;
  std::atomic<int> waiting_hints_ = 0;
  RealLoop loop_;
  Context context_;
  HitGate gate_;
  const std::shared_ptr<Recorder> recorder_ = std::make_shared<Recorder>(context_);
  SaveGate save_gate_;
  detail::Attempts attempts_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<SharedMemory> shared_memory_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Ledger> ledger_;
  CheckpointLink checkpoint_link_{loop_, context_.settings};
  std::unique_ptr<Worker> worker_;
  Scope calls_;
  std::mutex updating_;
  std::jthread updater_;
};

}  // namespace epocharray
