// Coroutines for the protocol code. They are cancelled by destruction. A Scope owns the tasks that
// it has spawned, and a task owns the task that it awaits, so destroying either unwinds everything
// beneath it. That is how an abort discards all the work of an epoch.
//
// GCC 12 destroys some temporaries twice if they are built inside a co_await expression (braced
// aggregates, capturing lambdas, the arms of ?:). Give those a name first. It also miscompiles
// `if (co_await ...)` in a coroutine that has no local variable: name the result. And its
// vectorizer can break a loop that has a co_await in it, which is why src/ is built without it.
//
// Nothing here is thread-safe. Use and destroy all of it on the loop.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "base/check.h"
#include "io/loop.h"
#include "io/recycler.h"

namespace epocharray {

namespace task_detail {
template <class T>
struct Result {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(*value); }
  std::optional<T> value;
};
template <>
struct Result<void> {
  void return_void() {}
  void take() {}
};
}  // namespace task_detail

/// A coroutine that gives a `T` or throws. It starts when it is awaited or spawned, and whatever
/// its parameters refer to must outlive it.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::Result<T> {
    static void* operator new(size_t bytes) { return Recycler::allocate(bytes); }
    static void operator delete(void* frame, size_t bytes) { Recycler::free(frame, bytes); }

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    auto final_suspend() noexcept {
      struct ResumeCaller : std::suspend_always {
        std::coroutine_handle<> await_suspend(Handle self) noexcept {
          return self.promise().caller;
        }
      };
      return ResumeCaller{};
    }
    void unhandled_exception() { error = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr error;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // The task first runs as a plain call. Unlike a symmetric transfer, that keeps the stack flat in
  // builds without tail calls, however many tasks in a row finish at once.
  bool await_ready() {
    handle_.resume();
    return handle_.done();
  }
  void await_suspend(std::coroutine_handle<> caller) { handle_.promise().caller = caller; }
  T await_resume() {
    if (handle_.promise().error) std::rethrow_exception(handle_.promise().error);
    return handle_.promise().take();
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}
  Handle handle_;
};

/// Owns tasks that run concurrently. Declare it after the members that those tasks use, and never
/// clear or destroy it from inside one of its own tasks.
class Scope {
 public:
  /// `on_error` gets the exceptions that escape a task. Without it they stop the process.
  using OnError = std::function<void(std::exception_ptr)>;
  explicit Scope(OnError on_error = nullptr) : on_error_(std::move(on_error)) {}
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope() { clear(); }

  /// Runs the task up to its first wait.
  void spawn(Task<> task);
  void clear();
  bool empty() const { return running_.empty(); }

 private:
  struct Root;
  Root run(Task<> task);

  OnError on_error_;
  WaiterList running_;
};

/// A condition variable for tasks: `while (!condition) co_await signal.wait();`.
class Signal {
 public:
  explicit Signal(Loop& loop) : loop_(&loop) {}

  struct [[nodiscard]] Wait : std::suspend_always {
    explicit Wait(WaiterList& list) : list(&list) {}
    void await_suspend(std::coroutine_handle<> coroutine) {
      waiter.coroutine = coroutine;
      list->push_back(waiter);
    }
    WaiterList* list;
    Waiter waiter;
  };
  Wait wait() { return Wait(waiters_); }
  /// Returns at the next notification, or when `limit` has passed.
  Task<> wait_for(Duration limit);

  void notify_all() { loop_->wake(waiters_); }

 private:
  Loop* loop_;
  WaiterList waiters_;
};

/// Turns a callback into something to await:
///
///     Future<int> done(loop);
///     file.sync(done.callback());
///     int error = co_await done.get();
///
/// The callback may outlive the Future, and then does nothing.
template <class T>
class Future {
 public:
  explicit Future(Loop& loop) : state_(make_recycled<State>(loop)) {}

  std::function<void(T)> callback() const {
    return [state = state_](T value) {
      state->value.emplace(std::move(value));
      state->arrived.notify_all();
    };
  }
  Task<T> get() {
    while (!state_->value) co_await state_->arrived.wait();
    co_return std::move(*state_->value);
  }

 private:
  struct State {
    explicit State(Loop& loop) : arrived(loop) {}
    Signal arrived;
    std::optional<T> value;
  };
  std::shared_ptr<State> state_;
};

/// Tasks that run side by side and are awaited together.
class TaskGroup {
 public:
  explicit TaskGroup(Loop& loop) : loop_(loop), finished_(loop) {}

  void spawn(Task<> task) { scope_.spawn(count(std::move(task))); }
  /// Waits until at most `limit` tasks are running. Rethrows as soon as any task has thrown.
  Task<> wait(size_t limit = 0);
  /// Waits for all tasks, but at most for `limit`. Returns whether all have finished. If not, they
  /// go on.
  Task<bool> wait_for(Duration limit);

 private:
  Task<> count(Task<> task);

  Loop& loop_;
  Signal finished_;
  size_t running_ = 0;
  std::exception_ptr error_;
  Scope scope_;
};

Task<> sleep(Loop& loop, Duration duration);

/// For a task that the program wakes but does not wait for, such as the one that flushes blocks.
/// After `co_await InBackground(loop)`, the task no longer takes time from the program's computing.
class [[nodiscard]] InBackground : public std::suspend_always {
 public:
  explicit InBackground(Loop& loop) : loop_(&loop) {}

  bool await_suspend(std::coroutine_handle<> coroutine) {
    waiter_.coroutine = coroutine;
    return loop_->defer(waiter_);
  }

 private:
  Loop* loop_;
  Waiter waiter_;
};

/// For long work that may never have to wait. It must leave the loop now and then, or the worker
/// answers no heartbeat, and is taken for dead:
///
///     if (turn.is_over()) co_await turn.yield();
class Turn {
 public:
  explicit Turn(Loop& loop) : loop_(loop), began_(loop.now()) {}

  bool is_over() const { return loop_.now() - began_ > std::chrono::milliseconds(20); }
  Task<> yield();
  /// For a task that has just waited for something else.
  void restart() { began_ = loop_.now(); }

 private:
  Loop& loop_;
  Time began_;
};

/// Runs a function when it goes out of scope. A cancelled task is never resumed, so this is how it
/// clears up.
template <class F>
class Finally {
 public:
  explicit Finally(F action) : action_(std::move(action)) {}
  Finally(const Finally&) = delete;
  Finally& operator=(const Finally&) = delete;
  ~Finally() { action_(); }

 private:
  F action_;
};

}  // namespace epocharray
