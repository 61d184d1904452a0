// A Worker on real sockets, files and clocks, for threads that block.
#pragma once

#include <mutex>
#include <thread>

#include "api/effects.h"
#include "api/hit_gate.h"
#include "io/real/real_loop.h"
#include "recorder/recorder.h"

namespace epocharray {

/// The Worker is coroutines on a loop, and the program is threads that call functions. This is the
/// bridge: a thread takes the loop's lock, runs the task itself as far as it goes, and sleeps only
/// if that has to wait. Thread-safe.
class Runtime {
 public:
  /// `interrupted` is as for Job::join.
  Runtime(Settings settings, std::function<bool()> interrupted);
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  const Settings& settings() const { return context_.settings; }
  const HitGate& gate() const { return gate_; }
  Effects& effects() { return effects_; }

  /// Runs `action(worker)` on the loop.
  template <class Action>
  decltype(auto) enter(Action&& action) {
    return loop_.enter([&]() -> decltype(auto) { return action(*worker_); });
  }

  /// Runs the task that `start(worker)` makes, and blocks until it ends. A task that has nothing
  /// to wait for ends in the calling thread, if the loop is free.
  template <class Start>
  auto wait(Start&& start) {
    return wait_for_task(start(*worker_), observe::Use::sync);
  }

  /// The same for Worker::in_attempt. Any time that it blocks for is put down to `use`.
  template <class T>
  T in_attempt(observe::Use use, std::function<Task<T>(Attempt&)> operation) {
    if (use == observe::Use::writes) effects_.note_write();
    return wait_for_task(worker_->in_attempt<T>(std::move(operation)), use);
  }

  /// For a write that may need no wait. Runs `action(attempt)` on the loop, and returns whether
  /// it succeeded. Returns false at once unless there is an attempt and a valid lease.
  template <class Action>
  bool try_in_attempt(Action&& action) {
    if (interrupted_) heed_interruption();
    effects_.note_write();
    return loop_.enter([&] {
      Attempt* const attempt = worker_->attempt();
      const bool has_succeeded = attempt != nullptr && gate_.is_open() && action(*attempt);
      if (has_succeeded) recorder_->checkouts().add_prompt();
      return has_succeeded;
    });
  }

  /// Runs `action(recorder)` on the loop.
  template <class Action>
  decltype(auto) record(Action&& action) {
    return loop_.enter([&]() -> decltype(auto) { return action(*recorder_); });
  }
  /// Needs no lock.
  void add_small_call(observe::SmallCalls::Kind kind, Duration time) {
    recorder_->add_small_call(kind, time);
  }
  /// Tells the launcher now what it would otherwise hear within an update period.
  void send_update();
  /// Ends the thread that does so unasked.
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
  T wait_for_task(Task<T> task, observe::Use use) {
    Call call;
    task_detail::Result<T> result;
    run(complete(std::move(task), result, call), call, use);
    return result.take();
  }

  /// Returns when `task` has ended the call, and throws the call's error.
  void run(Task<> task, Call& call, observe::Use use);
  void block_on(Latch& latch);
  void heed_interruption();
  void tear_down();

  const std::function<bool()> interrupted_;
  RealLoop loop_;
  Context context_;
  HitGate gate_;
  Effects effects_;
  const std::shared_ptr<Recorder> recorder_ = std::make_shared<Recorder>(context_);
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<SharedMemory> shared_memory_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Ledger> ledger_;
  std::unique_ptr<Worker> worker_;
  Scope calls_;
  std::mutex updating_;
  std::jthread updater_;
};

}  // namespace epocharray
