// A Worker on real sockets, files and clocks, for threads that block.
#pragma once

#include <condition_variable>
#include <thread>

#include "api/hit_gate.h"
#include "io/real/real_loop.h"
#include "recorder/recorder.h"

namespace epocharray {

class Runtime {
 public:
  /// `interrupted` is as for Job::join.
  Runtime(Settings settings, std::function<bool()> interrupted);
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  const Settings& settings() const { return context_.settings; }
  const HitGate& gate() const { return gate_; }

  /// Runs `action(worker)` on the loop, in the calling thread.
  template <class Action>
  decltype(auto) enter(Action&& action) {
    return loop_.enter([&]() -> decltype(auto) { return action(*worker_); });
  }

  /// Runs the task that `start(worker)` makes, and blocks until it ends. A task that has nothing
  /// to wait for ends in the calling thread.
  template <class Start>
  auto wait(Start&& start) {
    return wait_for_task(start(*worker_), observe::Use::sync);
  }

  /// The same for Worker::in_attempt. Any time that it blocks for is put down to `use`.
  template <class T>
  T in_attempt(observe::Use use, std::function<Task<T>(Attempt&)> operation) {
    return wait_for_task(worker_->in_attempt<T>(std::move(operation)), use);
  }

  /// Runs `action(recorder)` on the loop.
  template <class Action>
  decltype(auto) record(Action&& action) {
    return loop_.enter([&]() -> decltype(auto) { return action(*recorder_); });
  }
  /// Tells the launcher now what it would otherwise hear within an update period.
  void send_update();
  /// Ends the thread that does so unasked.
  void stop_updates() { updater_ = {}; }

 private:
  /// Not on the stack, where TSan would take it for whichever of the program's mutexes had that
  /// address before, and report a cycle with the loop's lock.
  static inline thread_local std::mutex t_waiting_mutex;

  template <class T>
  struct Waiting {
    std::mutex& mutex = t_waiting_mutex;
    std::condition_variable ended;
    std::atomic<bool> has_ended = false;
    task_detail::Result<T> result;
    std::exception_ptr error;
  };

  template <class T>
  static Task<> complete(Task<T> task, Waiting<T>& waiting) {
    try {
      if constexpr (std::is_void_v<T>) {
        co_await task;
      } else {
        waiting.result.return_value(co_await task);
      }
    } catch (...) {
      waiting.error = std::current_exception();
    }
    const std::lock_guard lock(waiting.mutex);
    waiting.has_ended = true;
    waiting.ended.notify_one();
  }

  template <class T>
  T wait_for_task(Task<T> task, observe::Use use) {
    if (interrupted_) heed_interruption();
    Waiting<T> waiting;
    const bool is_checkout = use == observe::Use::reads || use == observe::Use::writes;
    std::optional<Time> blocked_at;
    loop_.enter([&] {
      calls_.spawn(complete(std::move(task), waiting));
      if (!waiting.has_ended) {
        blocked_at = loop_.now();
      } else if (is_checkout && !waiting.error) {
        recorder_->checkouts().add_prompt();
      }
    });
    loop_.spin_until(waiting.has_ended);
    std::unique_lock lock(waiting.mutex);
    const auto has_ended = [&] { return waiting.has_ended.load(); };
    while (interrupted_ && !waiting.ended.wait_for(lock, kInterruptionPeriod, has_ended)) {
      lock.unlock();
      heed_interruption();
      lock.lock();
    }
    waiting.ended.wait(lock, has_ended);
    const Duration waited = blocked_at ? loop_.now() - *blocked_at : Duration::zero();
    if (blocked_at) recorder_->add_wait(use, waited);
    if (waiting.error) {
      // The loop may still hold the exception. Taking a turn orders its release before ours.
      lock.unlock();
      loop_.enter([&] {
        if (is_checkout) note_failed_checkout(waiting.error, waited);
      });
      std::rethrow_exception(waiting.error);
    }
    if (is_checkout && blocked_at) recorder_->checkouts().add_wait(waited);
    return waiting.result.take();
  }

  void note_failed_checkout(const std::exception_ptr& error, Duration waited);
  void heed_interruption();
  void tear_down();

  static constexpr std::chrono::milliseconds kInterruptionPeriod{100};

  const std::function<bool()> interrupted_;
  RealLoop loop_;
  Context context_;
  HitGate gate_;
  const std::shared_ptr<Recorder> recorder_ = std::make_shared<Recorder>(context_);
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Ledger> ledger_;
  std::unique_ptr<Worker> worker_;
  Scope calls_;
  std::mutex updating_;
  std::jthread updater_;
};

}  // namespace epocharray
