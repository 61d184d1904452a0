// The loop of a real worker.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <tuple>
#include <vector>

#include "io/off_loop.h"
#include "io/task.h"
#include "platform/loop/combining_lock.h"
#include "platform/loop/idle_cores.h"
#include "platform/loop/latch.h"
#include "platform/loop/watch.h"

namespace boost::asio {
class io_context;
}

namespace epocharray {

/// Whoever holds this object's lock is "on the loop". Its own *I/O threads* take the lock for every
/// socket event, disk event and timer. Any other thread may take it too: a checkout that needs no
/// I/O then costs no switch of threads, and a miss sends its request itself. A thread that finds
/// the lock taken leaves its action to the holder, so code on the loop can't rely on its thread.
///
/// The lock is held only for decisions. System calls and work on a block's bytes are *offloaded*. A
/// *turn* is one hold of the lock, and the thread that has just had a turn runs the work that was
/// offloaded in it, and then takes the lock again for the callbacks. So the work is spread over the
/// threads that take turns. An I/O thread is woken to help when more work is queued than one thread
/// should take. A thread of the program sends its small messages itself. But it works on blocks,
/// and runs tasks that are `InBackground`, only while it waits: the job waits for its computing,
/// and an I/O thread may have a core of its own. While it waits for a checkout it sits at a Desk,
/// where it takes its own replies.
///
/// `now` is CLOCK_BOOTTIME, which counts the time for which the host was suspended.
class RealLoop final : public Loop {
 public:
  /// Work that is cheaper in bulk, such as a system call for everything that one turn queued. A
  /// turn is one hold of the lock. Use and destroy it on the loop, but not from its own action.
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

  /// While it lives, the calling thread sits at a desk, if one is free.
  class Seat {
   public:
    explicit Seat(RealLoop& loop);
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat() { leave(); }

    /// Runs the handlers of what its turns have borrowed, and offloaded work, until the latch
    /// opens. It gives up if it has borrowed nothing, or after a while. Then it leaves the desk.
    void wait_for(Latch& latch);

   private:
    void leave() {
      if (desk_ != nullptr) std::exchange(desk_, nullptr)->leave();
    }

    RealLoop& loop_;
    Desk* desk_ = nullptr;
  };

  /// Starts the I/O threads, with all signals blocked in them. `cache_bytes` sizes the Recycler.
  explicit RealLoop(size_t io_threads = 1, uint64_t cache_bytes = 0);
  /// Whatever was built on the loop must have been destroyed, inside `enter`.
  ~RealLoop() override;

  Time now() const override;
  uint64_t random() override;
  std::unique_ptr<Pending> after(Duration delay, std::function<void()> callback) override;
  bool is_worth_offloading(size_t bytes) override;
  void offload(std::shared_ptr<OffLoopWork> work) override {
    bulk_work_.push_back(std::move(work));
  }
  bool defer(Waiter& waiter) override;

  /// For a system call that others are waiting for, and that moves up to `bytes`. It goes ahead of
  /// all other work.
  void offload_call(std::shared_ptr<OffLoopWork> call, size_t bytes = 0) {
    (is_worth_offloading(bytes) ? long_calls_ : calls_).push_back(std::move(call));
  }
  /// Has the thread that holds the lock run `action` as soon as it has released it. The action is
  /// also destroyed outside the lock.
  void after_unlock(std::function<void()> action) { after_unlock_.push_back(std::move(action)); }

  /// Runs `action` on the loop, and then whatever it made ready. Returns or throws what the action
  /// does. Like the two below, it may also run some offloaded work, and is not reentrant.
  template <class F>
  std::invoke_result_t<F&> enter(F&& action) {
    using Result = std::invoke_result_t<F&>;
    if (try_lock()) [[likely]] {
      const Finally unlock([this] { leave(); });
      return action();
    }
    if constexpr (std::is_void_v<Result>) {
      delegate_and_wait(std::ref(action));
    } else {
      std::optional<std::tuple<Result>> result;  // A tuple may hold a reference.
      delegate_and_wait([&] { result.emplace(action()); });
      return std::get<0>(std::move(*result));
    }
  }
  /// The same if the loop is free at once. Otherwise it returns false, and does nothing.
  template <class F>
  bool try_enter(F&& action) {
    if (!try_lock()) return false;
    const Finally unlock([this] { leave(); });
    action();
    return true;
  }
  /// Never waits: the action runs now, or soon on another thread. It must not throw.
  template <class F>
  void dispatch(F action) {
    if (!try_enter(action)) delegate(std::move(action));
  }

  /// Spins until the latch opens, for about the length of one turn at most. For a thread that has
  /// dispatched an action which may open the latch.
  void spin_for_turn(const Latch& latch);
  /// For a thread of the program that waits for the latch: runs offloaded work while there is any.
  void help_until(const Latch& latch);
  /// For any thread that is about to sleep on the latch. If the host has cores to spare, this first
  /// spins for a moment, which is often long enough.
  void spin_on(const Latch& latch);

  /// For the implementations of `Disk` and `Network`. Each I/O thread runs one context, and the
  /// first has the timers. Their handlers run without the lock, and call `dispatch` or `enter`.
  size_t io_threads() const;
  boost::asio::io_context& context(size_t io_thread = 0);
  /// Picks an I/O thread, round robin.
  size_t next_io_thread() { return io_threads_handed_out_++ % io_threads(); }
  /// The calling thread's index, if it is one of this loop's I/O threads.
  std::optional<size_t> own_io_thread() const;
  /// Throws std::system_error.
  std::shared_ptr<Watch> watch(int descriptor, size_t io_thread = 0);
  /// On the loop: the number of the desk whose thread has begun this turn for its own ends. That
  /// thread runs the turn's `after_unlock` actions.
  std::optional<size_t> desk_of_turn() const;
  /// On the loop: has that desk's thread borrow the watch, before it sends anything.
  void borrow(Watch& watch) {
    if (desk_of_turn_ != nullptr) to_borrow_.push_back(watch.shared_from_this());
  }

 private:
  struct State;
  using WorkList = std::vector<std::shared_ptr<OffLoopWork>>;

  void run(size_t io_thread);
  void stop_threads();
  bool is_worth_spinning(Time now, size_t io_thread);
  bool try_lock() {
    if (!lock_.try_lock()) return false;
    Recycler::use(&recycler_);
    desk_of_turn_ = Desk::own();
    return true;
  }
  void delegate(std::function<void()> action);
  void delegate_and_wait(absl::FunctionRef<void()> action);
  bool wants_turn() const;
  bool wants_helper() const;
  void leave();
  void share_out_work(WorkList* share);
  void finish_turn();
  void unlock(WorkList* share);
  void run_offloaded(WorkList work);
  bool report(WorkList& work, bool wants_more);
  void ask_for_help();

  CombiningLock lock_;
  Recycler recycler_;
  IdleCores idle_cores_;
  /// When a thread of the program last began to wait for the loop.
  std::atomic<Time> last_wait_{};
  boost::intrusive::list<EndOfTurn, boost::intrusive::constant_time_size<false>> end_of_turn_;
  std::array<Desk, Desk::kCount> desks_;
  std::unique_ptr<State> state_;

  WorkList calls_;
  WorkList long_calls_;
  WorkList bulk_work_;
  WaiterList deferred_;
  std::atomic<bool> has_deferred_ = false;  ///< For threads that don't hold the lock.
  std::vector<std::function<void()>> after_unlock_;
  Desk* desk_of_turn_ = nullptr;
  absl::InlinedVector<std::shared_ptr<Watch>, 2> to_borrow_;
  std::atomic<size_t> io_threads_handed_out_ = 0;
};

}  // namespace epocharray
