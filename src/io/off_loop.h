// Work on a block's bytes, done outside the loop so that it does not hold up a worker's other
// threads.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "io/task.h"

namespace epocharray {

/// A piece of work, and a callback that follows it on the loop. The work must not block or throw,
/// and may touch only memory that the loop leaves alone until `run` or `cancel` has returned.
class OffLoopWork {
 public:
  OffLoopWork(std::function<void()> work, std::function<void()> done)
      : work_(std::move(work)), done_(std::move(done)) {}

  /// For any thread, the loop's included. Returns when the work has been done, here or elsewhere,
  /// or has been cancelled.
  void run() {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(is_over_, true)) work_();
  }
  /// On the loop. If the work has begun this waits for its end, and otherwise it never begins.
  /// The callback does not follow.
  void cancel() {
    const std::lock_guard lock(mutex_);
    is_over_ = is_cancelled_ = true;
  }
  /// The loop calls this once, after `run`.
  void finish() const {
    if (!is_cancelled_) done_();
  }

 private:
  std::mutex mutex_;
  bool is_over_ = false;
  bool is_cancelled_ = false;
  const std::function<void()> work_;
  const std::function<void()> done_;
};

/// Lets a task wait for work that runs outside the loop. `bytes` is about how much data it handles:
///
///     OffLoop expanding(loop, block.size(), [&] { is_sound = expand(block, encoded_bytes); });
///     co_await expanding.done();
///
/// Cancelling the task cancels the work, so the work may use locals that were declared before it.
class [[nodiscard]] OffLoop {
 public:
  template <class Work>
  OffLoop(Loop& loop, size_t bytes, Work work) {
    if (!loop.is_worth_offloading(bytes)) {
      work();
      is_done_ = true;
      return;
    }
    work_ = make_recycled<OffLoopWork>(std::move(work), [this, &loop] {
      is_done_ = true;
      if (waiter_.coroutine) loop.wake(waiter_);
    });
    loop.offload(work_);
  }
  OffLoop(const OffLoop&) = delete;
  OffLoop& operator=(const OffLoop&) = delete;
  ~OffLoop() {
    if (!is_done_) work_->cancel();
  }

  /// Null if the work was done at once.
  const std::shared_ptr<OffLoopWork>& work() const { return work_; }

  struct Wait {
    bool await_ready() const { return owner->is_done_; }
    void await_suspend(std::coroutine_handle<> task) const { owner->waiter_.coroutine = task; }
    void await_resume() const {}
    OffLoop* owner;
  };
  Wait done() { return {this}; }

 private:
  std::shared_ptr<OffLoopWork> work_;
  Waiter waiter_;
  bool is_done_ = false;
};

}  // namespace epocharray
