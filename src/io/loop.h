// The interface to time, randomness and scheduling.
#pragma once

#include <boost/intrusive/list.hpp>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <cstdlib>
#include <functional>
#include <memory>

namespace epocharray {

using Duration = std::chrono::nanoseconds;
/// A reading of one machine's monotonic clock. It means nothing on another machine.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// An operation that is under way. Destroying this object cancels the operation's callback, and is
/// allowed inside that callback.
class Pending {
 public:
  virtual ~Pending() = default;
};

/// A suspended coroutine. It leaves whatever list it is in when the coroutine is destroyed.
struct Waiter
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  std::coroutine_handle<> coroutine;
};
using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

class OffLoopWork;

/// All of a worker's protocol code runs "on the loop": one callback or coroutine at a time, and
/// never blocking. Every interface of io/ calls back on the loop, and never from inside the call
/// that started the operation.
class Loop {
 public:
  virtual ~Loop() = default;

  virtual Time now() const = 0;
  virtual uint64_t random() = 0;
  [[nodiscard]] virtual std::unique_ptr<Pending> after(Duration, std::function<void()>) = 0;

  /// `offload` has some thread run the work soon, outside the loop. Tasks use it through OffLoop,
  /// which instead does the work at once if it is too small to be worth offloading.
  virtual bool is_worth_offloading(size_t /*bytes*/) { return false; }
  virtual void offload(std::shared_ptr<OffLoopWork> /*work*/) { std::abort(); }

  /// For `InBackground`. Returns false if this thread may as well go on. Otherwise the waiter is
  /// woken soon, in the turn of a thread that the program is not waiting for.
  virtual bool defer(Waiter& /*waiter*/) { return false; }

  /// Moves the waiters to the queue of coroutines that are ready to go on.
  void wake(WaiterList& waiters) { ready_.splice(ready_.end(), waiters); }
  void wake(Waiter& waiter) {
    waiter.unlink();
    ready_.push_back(waiter);
  }

  /// An implementation calls this after every callback that it runs.
  void run_ready() {
    while (!ready_.empty()) {
      Waiter& waiter = ready_.front();
      ready_.pop_front();
      waiter.coroutine.resume();
    }
  }

 private:
  WaiterList ready_;
};

}  // namespace epocharray
