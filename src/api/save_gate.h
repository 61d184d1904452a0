// Coordinates the threads that run a long loop's items with the thread that saves their work.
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

/// The gate is a reader-writer lock. A thread that runs an item normally *holds* the gate, as a
/// reader, and a save waits until no thread holds it.
///
/// An item is *clean* while it has done nothing that a commit would save, apart from writes that
/// may be repeated. The thread of a clean item releases the gate for a moment at each safepoint. It
/// also releases the gate for the whole of an *overlap* (Phase::overlap_saves), in which it goes on
/// reading and computing during a save. An item that is under way at a save is listed as
/// unfinished, so it may later be run again from its start.
///
/// An item in an overlap also *outlasts* an abort, if the abort has undone nothing that the item
/// did. That is safe because the item has read only data that the loop leaves unchanged, and those
/// data are the same in every generation.
///
/// A clean item can be *handed back*: it ends at its next safepoint, and stays unfinished.
///
/// Thread-safe. The calls about "this thread's item" do nothing on a thread that does not run the
/// loop's items. A *helper* is such a thread that the program has started, perhaps to help an item.
class SaveGate {
 public:
  struct Options {
    /// How long the items get to stop after a failure. Once this time is up, no item may outlast
    /// the failure. An item that waits here may hold one of the program's own locks, which another
    /// item needs before it can stop. It is also how long a helper waits for `before_sync`.
    Duration timeout{};
    /// Called with the time for which a thread has waited for a save.
    std::function<void(Duration)> on_wait;
    /// If set, a thread that waits calls it ten times a second.
    std::function<void()> while_waiting;
  };

  /// The cause of the abort that `run_before_sync` throws.
  static constexpr char kSpoiledSave[] =
      "a loop's before_sync seems to wait for a thread that writes or contributes, so the loop's "
      "items will no longer overlap its saves";

  explicit SaveGate(Options options) : options_(std::move(options)) {}

  // ---- For the library's calls

  /// Whether a long loop is running.
  bool is_in_use() const { return is_in_use_.load(std::memory_order_relaxed); }
  /// Before a read that is no hit.
  void before_read();
  /// Before a write, a claim or a discard. Waits for a save that is under way.
  void before_write();
  /// Before a reduction or an attribute. It matters only for helpers, because the contributions of
  /// the loop's own threads are held back until their item ends.
  void before_contribution();
  /// Before a look at ranks, homes or the catalogue, which a save or a recovery changes.
  void before_looking_at_job();
  /// For a read that has thrown `abort`. Returns true, after the recovery, if this thread's item
  /// has outlasted the abort and may read again.
  bool outlast(const std::exception_ptr& abort);
  /// Call it before an abort is thrown to this thread's item. The item might catch the exception
  /// and go on as if nothing had failed, so it must not outlast the abort.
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
  static bool runs_items() { return t_thread != nullptr; }
  /// Waits until this thread should begin an item, and returns with the gate held. Returns false if
  /// the loop has ended.
  bool wait_for_turn();
  void begin_item(uint64_t item);
  /// Waits until the item may count as finished, and returns with the gate held.
  void finish_item();
  /// Call it after an item has returned or thrown. Returns whether the item was handed back, and
  /// then holds the gate. Throws EpochAborted if the item has gone on to write in spite of that.
  bool was_handed_back();
  /// Of this thread's item, which must hold the gate. Writes that may be repeated count too.
  static bool has_written_in_epoch() { return t_thread->has_written_in_epoch; }
  void end_item();
  /// There is no item left for this thread in this phase.
  void note_ran_out();
  /// The thread has begun no item since `wait_for_turn`, so its next call must wait if a save is
  /// near.
  void note_no_item();
  /// Ends the saver's present or next `wait_until` of this phase early.
  void hurry_saver();
  /// Notes that an item has failed. Only the first error is kept, until `resume` clears it.
  void fail(std::exception_ptr error);

  // ---- For the thread that saves. The calls that wait throw the error given to `fail`.

  /// The threads wait until `resume` and `begin_phase`.
  void begin_loop(int threads);
  /// Makes the calling thread the one that saves.
  static void enter_as_saver();
  static bool is_saver() { return t_is_saver; }
  /// Lets all threads go on.
  void begin_phase();
  /// Waits until `time`, or until all threads have run out of items. Returns whether they have.
  bool wait_until(Time time);
  /// From `time` on, no thread leaves an overlap or a safepoint, until `reopen` or `begin_phase`.
  void pause_at(Time time);
  void reopen();
  /// Whether `close` would have to wait just now.
  bool is_held() const;
  /// Waits until no thread holds the gate, and returns the items that are under way.
  std::vector<uint64_t> close();
  struct HandBack {
    bool if_unwritten = false;  ///< If it has written nothing in this epoch.
    bool if_written = false;
  };
  /// Whether to hand back the item that the thread of this index runs, if it reaches a safepoint
  /// while it is clean.
  void set_hand_back(int index, HandBack when);
  /// Runs the program's `before_sync`, with the gate closed. Throws EpochAborted if a helper had to
  /// be let in meanwhile, which may have worked for an item that is under way.
  void run_before_sync(const std::function<void()>& before_sync);

  /// The attempt has failed. Returns once each item has either ended, or waits to be resumed.
  void stop(std::exception_ptr error);
  /// Call it before the program's `describe`, which may need a lock that a waiting item holds. The
  /// waiting items end unless `resume` or `stop` follows within the timeout.
  void begin_describing();
  /// Ends the waiting items that `is_mine` does not accept, and returns the others.
  std::vector<uint64_t> resume(const std::function<bool(uint64_t)>& is_mine);
  /// Ends the waiting items, and makes `wait_for_turn` return false.
  void end_loop();

  /// Sums over the threads, for the running phase.
  struct Times {
    double phase_s = 0;
    double held_s = 0;
    double held_squared_s = 0;
    double last_wait_s = 0;  ///< For the save that began the phase, or a dear earlier one.
  };
  Times times() const;
  /// The sync that ends a loop takes no longer than a save would have. So if it was dear, the next
  /// loop need not find that out by a save.
  void note_sync_at_end(Duration time);

 private:
  enum class State { open, closing, closed, stopped };

  struct Thread {
    SaveGate* gate = nullptr;
    std::optional<uint64_t> item;
    std::atomic<bool> holds = false;
    Time since;  // When it began to hold, or to wait.
    bool is_waiting = false;
    bool has_run_out = false;
    bool must_end = false;  // Whether its item must end.
    HandBack hand_back;
    std::atomic<bool> is_in_overlap = false;
    // Only the thread itself changes these. Other threads look at them only while it waits.
    bool has_written = false;           // A write that may not be repeated.
    bool has_written_in_epoch = false;  // Any write.
    bool depends_on_generation = false;
    bool is_handed_back = false;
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
  static bool should_hand_back(const Thread& thread);
  static void end_if_handed_back(Thread& thread);
  void note_helper();
  void admit_waiting_threads();
  void end_items(Lock& lock, const std::function<bool(const Thread&)>& may_stay);
  std::vector<uint64_t> items_under_way() const;
  void throw_if_failed() const;

  static thread_local Thread* t_thread;
  static thread_local bool t_is_saver;

  const Options options_;
  std::atomic<bool> is_in_use_ = false;
  // A helper has written or contributed. It may be helping any item, so no item is clean.
  std::atomic<bool> is_helped_ = false;
  // A helper has made a call that can throw an abort, so no item can outlast an abort.
  std::atomic<bool> is_helper_exposed_ = false;

  mutable std::mutex mutex_;  // Guards the members below.
  std::condition_variable for_threads_;
  std::condition_variable for_saver_;
  std::deque<Thread> threads_;
  State state_ = State::stopped;
  bool is_saver_hurried_ = false;
  bool is_in_before_sync_ = false;
  bool is_save_spoiled_ = false;
  bool is_before_sync_helped_ = false;  // Then `is_helped_` holds for the rest of the loop.
  Time pause_at_ = Time::max();
  Time end_items_at_ = Time::max();
  Time phase_began_;
  Times times_;
  double dear_wait_s_ = 0;  // For the latest save of any loop, if that took long.
  std::exception_ptr error_;
};

}  // namespace epocharray
