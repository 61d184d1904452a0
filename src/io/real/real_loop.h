// The loop of a real worker.
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "io/off_loop.h"
#include "io/real/loop_lock.h"
#include "io/real/spare_cores.h"
#include "io/task.h"

namespace boost::asio {
class io_context;
}

namespace epocharray {

/// Whoever holds this object's lock is "on the loop". Its own *I/O threads* take the lock for every
/// socket event, disk event and timer. Any other thread may take it too, with `enter`: a checkout
/// that needs no I/O then costs no switch of threads, and a miss sends its request itself.
///
/// The lock is held only for decisions. System calls and work on a block's bytes are *offloaded*:
/// the thread whose turn asked for them releases the lock, runs them, and takes the lock again for
/// their callbacks. So the work spreads over threads as the turns do, without waking any. Only
/// when more is queued than one thread should take is an I/O thread woken to help.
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

  /// Starts the I/O threads, with all signals blocked in them.
  explicit RealLoop(size_t io_threads = 1);
  /// Whatever was built on the loop must have been destroyed, inside `enter`.
  ~RealLoop() override;

  Time now() const override;
  uint64_t random() override;
  std::unique_ptr<Pending> after(Duration delay, std::function<void()> callback) override;
  bool is_worth_offloading(size_t bytes) override;
  void offload(std::shared_ptr<OffLoopWork> work) override {
    bulk_work_.push_back(std::move(work));
  }
  /// For a system call that others are waiting for. It goes ahead of all other work.
  void offload_call(std::shared_ptr<OffLoopWork> call) { calls_.push_back(std::move(call)); }
  /// Has this very thread run `action` as soon as it has released the lock. It is destroyed there
  /// too.
  void after_unlock(std::function<void()> action) { after_unlock_.push_back(std::move(action)); }

  /// Runs `action` on the loop, in the calling thread, and then whatever it made ready and some of
  /// what it offloaded. Not reentrant.
  template <class F>
  decltype(auto) enter(F&& action) {
    lock();
    const Finally unlock([this] { leave(); });
    return action();
  }

  /// For any thread that is about to sleep until `has_ended` is set. If the host has cores to
  /// spare, this first spins for a moment, which is often long enough. It may return before the
  /// flag is set.
  void spin_until(const std::atomic<bool>& has_ended);

  /// For the real seams. Each I/O thread runs one context, and the first has the timers. Their
  /// handlers run without the lock, and call `enter`.
  size_t io_threads() const;
  boost::asio::io_context& context(size_t io_thread = 0);
  /// Each of them in turn. Call it on the loop.
  size_t next_io_thread() { return io_threads_handed_out_++ % io_threads(); }
  /// Which of them the caller is, if any.
  std::optional<size_t> own_io_thread() const;

 private:
  struct State;
  using WorkList = std::vector<std::shared_ptr<OffLoopWork>>;

  void run(size_t io_thread);
  bool is_worth_spinning(Time now, size_t io_thread);
  void lock() {
    lock_.lock();
    Recycler::use(&recycler_);
  }
  void leave();
  void finish_turn();
  void take_work(WorkList& into);
  void ask_for_help();

  LoopLock lock_;
  Recycler recycler_;
  SpareCores spare_cores_;
  /// When a thread of the program last began to wait for the loop.
  std::atomic<Time> last_wait_{};
  boost::intrusive::list<EndOfTurn, boost::intrusive::constant_time_size<false>> end_of_turn_;
  std::unique_ptr<State> state_;

  WorkList calls_;
  std::deque<std::shared_ptr<OffLoopWork>> bulk_work_;
  std::vector<std::function<void()>> after_unlock_;
  size_t next_helper_ = 0;
  size_t io_threads_handed_out_ = 0;
};

}  // namespace epocharray
