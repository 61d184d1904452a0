// The loop of a real worker.
#pragma once

#include <mutex>

#include "io/real/loop_lock.h"
#include "io/real/spare_cores.h"
#include "io/task.h"

namespace boost::asio {
class io_context;
}

namespace epocharray {

/// Whoever holds this object's lock is "on the loop". Its own thread takes the lock for every
/// socket event and timer. Any other thread may take it too, with `enter`: a checkout that needs no
/// I/O then costs no switch of threads, and a miss sends its request itself.
///
/// `now` is CLOCK_BOOTTIME, which counts the time for which the host was suspended.
class RealLoop final : public Loop {
 public:
  /// Work that is cheaper in bulk, such as a system call for everything that one turn queued. A
  /// turn is one `enter`. Use and destroy it on the loop, but don't destroy it from its own action.
  class EndOfTurn : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    EndOfTurn(RealLoop& loop, std::function<void()> action)
        : loop_(loop), action_(std::move(action)) {}

    /// Has the action run once, when no coroutine is ready any more.
    void schedule() {
      if (!is_linked()) loop_.end_of_turn_.push_back(*this);
    }

   private:
    friend RealLoop;
    RealLoop& loop_;
    std::function<void()> action_;
  };

  /// Starts the thread, with all signals blocked in it.
  RealLoop();
  /// Whatever was built on the loop must have been destroyed, inside `enter`.
  ~RealLoop() override;

  Time now() const override;
  uint64_t random() override;
  std::unique_ptr<Pending> after(Duration delay, std::function<void()> callback) override;

  /// Runs `action` on the loop, in the calling thread, and then whatever it made ready. Not
  /// reentrant.
  template <class F>
  decltype(auto) enter(F&& action) {
    const std::lock_guard lock(lock_);
    const Finally finish([this] { finish_turn(); });
    return action();
  }

  /// For any thread that is about to sleep until `has_ended` is set. If the host has cores to
  /// spare, this first spins for a moment, which is often long enough. It may return before the
  /// flag is set.
  void spin_until(const std::atomic<bool>& has_ended);

  /// For the real seams. Their handlers run without the lock, and call `enter`.
  boost::asio::io_context& context();

 private:
  struct State;
  void run();
  bool is_worth_spinning(Time now);
  void finish_turn();

  LoopLock lock_;
  SpareCores spare_cores_;
  /// When a thread of the program last began to wait for the loop.
  std::atomic<Time> last_wait_{};
  boost::intrusive::list<EndOfTurn, boost::intrusive::constant_time_size<false>> end_of_turn_;
  std::unique_ptr<State> state_;
};

}  // namespace epocharray
