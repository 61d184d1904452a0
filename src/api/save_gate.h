// Between the threads that run a long loop's items, and the one that saves their work.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "io/loop.h"

namespace epocharray {

/// It is a reader-writer lock. An item's thread normally *holds* it, and a save waits until none
/// does. An item is *clean* while it has done nothing that a commit would save, or only what may be
/// done twice. The thread of a clean item lets go for a moment at each safepoint, and for the whole
/// of an *overlap* (Phase::overlap_saves), in which it reads and computes during the save. An item
/// that is under way at a save is listed as unfinished, so it may be run again from its start.
///
/// An item in an overlap also outlasts an abort, if the abort has taken nothing from it. It has
/// read only what the loop leaves unchanged, and that is the same in every generation.
///
/// Thread-safe. On any thread but the loop's own, what concerns "this thread's item" does nothing.
class SaveGate {
 public:
  struct Options {
    /// How long items get to stop after a failure. Then none may outlast it, since one that waits
    /// may have a lock of the program's own that another needs in order to stop.
    Duration timeout{};
    /// Told of each wait of a thread for a save.
    std::function<void(Duration)> on_wait;
    /// If set, a thread that waits calls it ten times a second.
    std::function<void()> while_waiting;
  };

  explicit SaveGate(Options options) : options_(std::move(options)) {}

  // ---- For the library's calls

  /// Whether a long loop is running.
  bool is_in_use() const { return is_in_use_.load(std::memory_order_relaxed); }
  /// Before a read that is no hit.
  void before_read();
  /// Before a write, a claim or a discard. Waits for a save that is under way.
  void before_write();
  /// Before a reduction or an attribute. Those of the loop's own threads are held back anyway.
  void before_contribution();
  /// Before a look at ranks, homes or the catalogue, which a save or a recovery changes.
  void before_looking_at_job();
  /// A read has thrown `abort`. True if this thread's item has outlasted it and may read again.
  bool outlast(const std::exception_ptr& abort);
  /// This thread is about to be thrown an abort, and its item might go on as if it hadn't.
  static void note_interrupted();

  // ---- For Phase. These throw the loop's error if the item must end.

  static void safepoint();
  static bool safepoint(const std::function<void()>& release);
  static void overlap(const std::function<void()>& work);
  static void repeatable(const std::function<void()>& writes);

  // ---- For the threads that run items

  /// Makes the calling thread the loop's thread of that index, until `leave`.
  void enter(int index);
  static void leave();
  /// Returns, holding, once this thread should begin an item. False if the loop has ended.
  bool wait_for_turn();
  void begin_item(uint64_t item);
  /// Returns, holding, once the item may count as finished.
  void finish_item();
  void end_item();
  /// There is no item left for this thread in this phase.
  void note_ran_out();
  /// The thread began no item in its turn, so it must not get another while a save is near.
  void note_no_item();
  /// The first error counts, until `resume`.
  void fail(std::exception_ptr error);

  // ---- For the thread that saves. Those that wait throw the error of `fail`.

  /// The threads wait until `resume` and `begin_phase`.
  void begin_loop(int threads);
  /// Makes the calling thread the one that saves.
  static void enter_as_saver();
  static bool is_saver() { return t_is_saver; }
  /// Lets all threads go on.
  void begin_phase();
  /// Returns then, or as soon as all threads have run out of items. Returns whether they have.
  bool wait_until(Time time);
  /// From then on no thread leaves an overlap or a safepoint, until `reopen` or `begin_phase`.
  void pause_at(Time time);
  void reopen();
  /// Returns once no thread holds, with the items that are under way.
  std::vector<uint64_t> close();

  /// The attempt has failed. Returns once each item has either ended, or waits to be resumed.
  void stop(std::exception_ptr error);
  /// Ends the waiting items that `is_mine` does not accept, and returns the others.
  std::vector<uint64_t> resume(const std::function<bool(uint64_t)>& is_mine);
  /// Ends the waiting items, and the threads' turns.
  void end_loop();

  /// Sums over the threads, for the running phase.
  struct Times {
    double phase_s = 0;
    double held_s = 0;
    double held_squared_s = 0;
    double last_wait_s = 0;  ///< For the save that began it.
  };
  Times times() const;

 private:
  enum class State { open, closing, closed, stopped };

  struct Thread {
    SaveGate* gate = nullptr;
    std::optional<uint64_t> item;
    std::atomic<bool> holds = false;
    Time since;  // When it began to hold, or to wait.
    bool is_waiting = false;
    bool has_run_out = false;
    bool must_end = false;  // Its item.
    std::atomic<bool> is_in_overlap = false;
    // These are the thread's own. Others look at them only while it waits.
    bool has_written = false;           // What can't be done twice.
    bool has_written_in_epoch = false;  // Anything.
    bool depends_on_generation = false;
    bool has_overlapped = false;  // Its latest item was still clean at the end of an overlap.
  };
  using Lock = std::unique_lock<std::mutex>;

  bool is_pausing() const;
  bool is_clean(const Thread& thread) const { return !thread.has_written && !is_helped_; }
  bool can_outlast(const Thread& thread) const;
  void hold(Thread& thread);
  void release(Thread& thread);
  void wait_to_hold(Lock& lock, Thread& thread);
  void hold_within_item(Thread& thread);
  void note_helper();
  void admit_waiting_threads();
  void end_items(Lock& lock, const std::function<bool(const Thread&)>& may_stay);
  std::vector<uint64_t> items_under_way() const;
  void throw_if_failed() const;

  static thread_local Thread* t_thread;
  static thread_local bool t_is_saver;

  const Options options_;
  std::atomic<bool> is_in_use_ = false;
  // A thread that is not the loop's has had an effect. It may be helping any item, so none is
  // clean.
  std::atomic<bool> is_helped_ = false;
  // Such a thread has come to where it may be thrown an abort, so no item can outlast one.
  std::atomic<bool> is_helper_exposed_ = false;

  mutable std::mutex mutex_;  // For the rest.
  std::condition_variable for_threads_;
  std::condition_variable for_saver_;
  std::deque<Thread> threads_;
  State state_ = State::stopped;
  Time pause_at_ = Time::max();
  Time phase_began_;
  Times times_;
  std::exception_ptr error_;
};

}  // namespace epocharray
