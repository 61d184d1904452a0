#include "io/task.h"

namespace epocharray {

/// The top of a spawned task. It frees itself at its end, and so leaves the scope's list.
struct Scope::Root {
  struct promise_type {
    promise_type(Scope& scope, Task<>& /*task*/) {
      entry.coroutine = std::coroutine_handle<promise_type>::from_promise(*this);
      scope.running_.push_back(entry);
    }
    static void* operator new(size_t bytes) { return Recycler::allocate(bytes); }
    static void operator delete(void* frame, size_t bytes) { Recycler::free(frame, bytes); }
    static Root get_return_object() { return {}; }
    static std::suspend_never initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    static void unhandled_exception() { std::terminate(); }

    Waiter entry;
  };
};

Scope::Root Scope::run(Task<> task) {
  try {
    co_await task;
  } catch (...) {
    if (!on_error_) throw;
    on_error_(std::current_exception());
  }
}

void Scope::spawn(Task<> task) { run(std::move(task)); }

void Scope::clear() {
  while (!running_.empty()) running_.back().coroutine.destroy();
}

Task<> Signal::wait_for(Duration limit) {
  Wait wait(waiters_);
  const auto timer =
      loop_->after(limit, [loop = loop_, waiter = &wait.waiter] { loop->wake(*waiter); });
  // Awaited through a pointer, so that the compiler can't substitute a copy for the timer's waiter.
  struct InPlace : std::suspend_always {
    Wait* wait;
    void await_suspend(std::coroutine_handle<> coroutine) const { wait->await_suspend(coroutine); }
  };
  const InPlace in_place{{}, &wait};
  co_await in_place;
}

Task<> TaskGroup::count(Task<> task) {
  ++running_;
  try {
    co_await task;
  } catch (...) {
    if (!error_) error_ = std::current_exception();
  }
  --running_;
  finished_.notify_all();
}

Task<> TaskGroup::wait(size_t limit) {
  while (running_ > limit && !error_) co_await finished_.wait();
  if (error_) std::rethrow_exception(error_);
}

Task<bool> TaskGroup::wait_for(Duration limit) {
  const Time deadline = loop_.now() + limit;
  while (running_ > 0 && !error_ && loop_.now() < deadline) {
    co_await finished_.wait_for(deadline - loop_.now());
  }
  if (error_) std::rethrow_exception(error_);
  co_return running_ == 0;
}

Task<> Turn::yield() {
  co_await sleep(loop_, std::chrono::microseconds(1));
  restart();
}

Task<> sleep(Loop& loop, Duration duration) {
  Signal never(loop);
  co_await never.wait_for(duration);
}

}  // namespace epocharray
