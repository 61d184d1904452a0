#include "api/save_gate.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "epocharray/errors.hpp"
#include "io/task.h"

namespace epocharray {
namespace {

constexpr std::chrono::milliseconds kWaitingPeriod{100};
/// Each loop finds out by a first save what its saves cost, unless the last save took so long.
constexpr double kDearSaveSeconds = 2;

Time now() { return std::chrono::steady_clock::now(); }
double seconds_since(Time time) { return std::chrono::duration<double>(now() - time).count(); }

/// An abort brings its cause to every worker, as text.
bool tells_of_spoiled_save(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const EpochAborted& abort) {
  return std::string_view(abort.what()).find(SaveGate::kSpoiledSave) != std::string_view::npos;
} catch (...) {
  return false;
}

}  // namespace

thread_local SaveGate::Thread* SaveGate::t_thread = nullptr;
thread_local bool SaveGate::t_is_saver = false;

// ---- The lock

bool SaveGate::is_pausing() const { return state_ != State::open || error_ || now() >= pause_at_; }

void SaveGate::hold(Thread& thread) {
  if (!thread.holds.exchange(true)) thread.since = now();
  thread.is_waiting = false;
}

void SaveGate::release(Thread& thread) {
  if (!thread.holds.exchange(false)) return;
  const double held_s = seconds_since(thread.since);
  times_.held_s += held_s;
  times_.held_squared_s += held_s * held_s;
  if (state_ != State::open) for_saver_.notify_one();
}

/// The saver hands the gate directly to the waiting threads. So each thread makes progress in every
/// phase, however short the phases are.
void SaveGate::wait_to_hold(Lock& lock, Thread& thread) {
  release(thread);
  thread.is_waiting = true;
  thread.since = now();
  for_saver_.notify_one();
  const auto is_over = [&] { return thread.holds || thread.must_end || !is_in_use(); };
  while (!is_over()) {
    if (thread.item && now() >= end_items_at_) {
      thread.must_end = true;
    } else if (!options_.while_waiting && end_items_at_ == Time::max()) {
      for_threads_.wait(lock);
    } else if (!for_threads_.wait_for(lock, kWaitingPeriod, is_over) && options_.while_waiting) {
      lock.unlock();
      options_.while_waiting();
      lock.lock();
    }
  }
  thread.is_waiting = false;
  if (thread.item && !thread.holds) std::rethrow_exception(error_);
}

/// This thread may hold one of the program's own locks, for which a thread that holds the gate is
/// waiting. To avoid a deadlock, this thread is admitted for as long as the save has not begun.
void SaveGate::hold_within_item(Thread& thread) {
  if (thread.holds) return;
  Lock lock(mutex_);
  if (thread.holds || state_ == State::open || state_ == State::closing) return hold(thread);
  wait_to_hold(lock, thread);
}

void SaveGate::admit_waiting_threads() {
  for (Thread& thread : threads_) {
    if (thread.is_waiting && !thread.has_run_out) hold(thread);
  }
  for_threads_.notify_all();
}

void SaveGate::throw_if_failed() const {
  if (error_) std::rethrow_exception(error_);
}

// ---- The library's calls

void SaveGate::before_read() {
  if (t_thread == nullptr && !t_is_saver) is_helper_exposed_ = true;
}

void SaveGate::before_write() {
  if (t_thread == nullptr) return note_helper();
  hold_within_item(*t_thread);
  t_thread->has_written = t_thread->has_written_in_epoch = true;
}

void SaveGate::before_contribution() {
  if (t_thread == nullptr) note_helper();
}

void SaveGate::before_looking_at_job() {
  if (t_thread == nullptr || !t_thread->item) return;
  hold_within_item(*t_thread);
  t_thread->depends_on_generation = true;
}

/// Makes every running item hold the gate, since the helper may be working for any of them. An item
/// that waits at a safepoint is left alone, because its helpers must be idle there.
///
/// An item that has outlasted an abort may have to end after the recovery. What its helper does
/// then would count in the next attempt, so the helper gets the abort's exception.
///
/// During a save, the helper waits if any item is in an overlap. But it may be `before_sync` that
/// it helps, and that would wait for it for ever. So in the end it goes on, and the save is given
/// up.
void SaveGate::note_helper() {
  if (!is_in_use() || t_is_saver || is_helped_) return;
  is_helper_exposed_ = true;
  Lock lock(mutex_);
  const auto overlaps = [](const Thread& thread) { return thread.is_in_overlap.load(); };
  const auto may_go_on = [&] {
    return state_ != State::closed || std::ranges::none_of(threads_, overlaps);
  };
  while (!for_threads_.wait_for(lock, options_.timeout, may_go_on)) {
    if (!is_in_before_sync_) continue;
    is_save_spoiled_ = is_before_sync_helped_ = is_helped_ = true;
    return;
  }
  const auto is_in_doubt = [&](const Thread& thread) {
    return overlaps(thread) || thread.must_end;
  };
  if (state_ == State::stopped && std::ranges::any_of(threads_, is_in_doubt)) throw_if_failed();
  is_helped_ = true;
  is_before_sync_helped_ |= is_in_before_sync_;
  for (Thread& thread : threads_) {
    if (thread.item && (!thread.is_waiting || thread.is_in_overlap)) hold(thread);
  }
  for_threads_.notify_all();
}

bool SaveGate::can_outlast(const Thread& thread) const {
  return thread.is_in_overlap && is_clean(thread) && !thread.has_written_in_epoch &&
         !thread.depends_on_generation && !is_helper_exposed_ && !thread.must_end;
}

bool SaveGate::outlast(const std::exception_ptr& abort) {
  if (t_thread == nullptr) return false;
  Lock lock(mutex_);
  if (!can_outlast(*t_thread)) return false;
  if (!error_) error_ = abort;
  wait_to_hold(lock, *t_thread);
  if (is_clean(*t_thread)) release(*t_thread);
  return true;
}

void SaveGate::note_interrupted() {
  if (t_thread != nullptr) t_thread->depends_on_generation = true;
}

// ---- Phase's calls

bool SaveGate::should_hand_back(const Thread& thread) {
  return thread.has_written_in_epoch ? thread.hand_back.if_written : thread.hand_back.if_unwritten;
}

void SaveGate::end_if_handed_back(Thread& thread) {
  if (!should_hand_back(thread)) return;
  thread.is_handed_back = true;
  throw EpochAborted("this item is handed back, since its machine is slow");
}

void SaveGate::safepoint() {
  if (t_thread == nullptr || !t_thread->item) return;
  Thread& thread = *t_thread;
  SaveGate& gate = *thread.gate;
  Lock lock(gate.mutex_);
  if (!gate.is_clean(thread)) return;
  end_if_handed_back(thread);
  const bool was_holding = thread.holds;
  gate.release(thread);
  if (!thread.is_in_overlap) {
    return gate.is_pausing() ? gate.wait_to_hold(lock, thread) : gate.hold(thread);
  }
  // Without this wait, threads that write between every two safepoints could hold the gate in turn,
  // and keep a save out for ever.
  if (was_holding) {
    gate.for_threads_.wait(lock, [&] { return gate.state_ != State::closing || thread.holds; });
  }
  if (gate.state_ != State::stopped) return;
  gate.wait_to_hold(lock, thread);
  if (gate.is_clean(thread)) gate.release(thread);
}

bool SaveGate::safepoint(const std::function<void()>& release) {
  if (t_thread == nullptr || !t_thread->item || !t_thread->holds) return false;
  Thread& thread = *t_thread;
  SaveGate& gate = *thread.gate;
  Lock lock(gate.mutex_);
  if (!gate.is_clean(thread)) return false;
  if (!gate.is_pausing() && !should_hand_back(thread)) {
    gate.release(thread);  // A save could have begun here, and the times should show that.
    gate.hold(thread);
    return false;
  }
  lock.unlock();
  release();
  lock.lock();
  if (!gate.is_clean(thread)) return true;
  end_if_handed_back(thread);
  if (gate.is_pausing()) gate.wait_to_hold(lock, thread);
  return true;
}

void SaveGate::overlap(const std::function<void()>& work) {
  if (t_thread == nullptr || !t_thread->item || t_thread->is_in_overlap) return work();
  Thread& thread = *t_thread;
  SaveGate& gate = *thread.gate;
  thread.is_in_overlap = true;
  // Only an item that must end leaves without the gate.
  const Finally leave_overlap([&] { thread.is_in_overlap = false; });
  safepoint();
  try {
    work();
  } catch (...) {
    note_interrupted();             // The exception may follow from an abort.
    gate.hold_within_item(thread);  // The item may catch the exception, and go on.
    throw;
  }
  Lock lock(gate.mutex_);
  thread.has_overlapped = gate.is_clean(thread);
  if (!thread.holds) gate.is_pausing() ? gate.wait_to_hold(lock, thread) : gate.hold(thread);
}

void SaveGate::repeatable(const std::function<void()>& writes) {
  const bool had_written = t_thread != nullptr && t_thread->has_written;
  writes();
  if (t_thread != nullptr) t_thread->has_written = had_written;
}

// ---- The threads that run items

void SaveGate::enter(int index) { t_thread = &threads_[index]; }
void SaveGate::leave() { t_thread = nullptr; }

/// A thread whose last item used an overlap begins its next item even if a save is near. It will
/// soon release the gate in the next overlap, and then has work to do while the save waits for
/// other workers.
bool SaveGate::wait_for_turn() {
  Thread& thread = *t_thread;
  Lock lock(mutex_);
  const bool goes_on = thread.holds && thread.has_overlapped && state_ != State::stopped && !error_;
  if (thread.has_run_out || (is_pausing() && !goes_on)) {
    wait_to_hold(lock, thread);
    return thread.holds;
  }
  release(thread);
  hold(thread);
  return true;
}

void SaveGate::begin_item(uint64_t item) {
  Thread& thread = *t_thread;
  const Lock lock(mutex_);
  thread.item = item;
  thread.has_written = thread.has_written_in_epoch = false;
  thread.depends_on_generation = thread.has_overlapped = false;
  thread.hand_back = {};
  thread.is_handed_back = false;
}

void SaveGate::finish_item() { hold_within_item(*t_thread); }

bool SaveGate::was_handed_back() {
  Thread& thread = *t_thread;
  if (!thread.is_handed_back) return false;
  hold_within_item(thread);
  const Lock lock(mutex_);
  if (!is_clean(thread)) throw EpochAborted("an item has written after it was handed back");
  return true;
}

void SaveGate::end_item() {
  const Lock lock(mutex_);
  t_thread->item.reset();
  t_thread->must_end = false;
}

void SaveGate::note_ran_out() {
  const Lock lock(mutex_);
  t_thread->has_run_out = true;
}

void SaveGate::note_no_item() {
  const Lock lock(mutex_);
  t_thread->has_overlapped = false;
}

void SaveGate::hurry_saver() {
  const Lock lock(mutex_);
  is_saver_hurried_ = true;
  for_saver_.notify_one();
}

void SaveGate::fail(std::exception_ptr error) {
  const Lock lock(mutex_);
  if (!error_) error_ = std::move(error);
  for_saver_.notify_one();
}

// ---- The thread that saves

void SaveGate::begin_loop(int threads) {
  const Lock lock(mutex_);
  threads_ = std::deque<Thread>(threads);
  for (Thread& thread : threads_) thread.gate = this;
  state_ = State::stopped;
  error_ = nullptr;
  is_helped_ = is_before_sync_helped_ = false;
  is_in_use_ = true;
}

void SaveGate::enter_as_saver() { t_is_saver = true; }

void SaveGate::begin_phase() {
  const Lock lock(mutex_);
  times_ = {};
  is_saver_hurried_ = false;
  for (Thread& thread : threads_) {
    if (state_ == State::closed && thread.is_waiting && !thread.has_run_out) {
      times_.last_wait_s += seconds_since(thread.since);
      options_.on_wait(now() - thread.since);
    }
    // No thread holds the gate, so none is writing. What they wrote before has been committed.
    thread.has_written_in_epoch = thread.has_run_out = false;
  }
  if (state_ == State::closed) {
    const bool was_dear = times_.last_wait_s > kDearSaveSeconds * double(threads_.size());
    dear_wait_s_ = was_dear ? times_.last_wait_s : 0;
  }
  state_ = State::open;
  pause_at_ = Time::max();
  phase_began_ = now();
  admit_waiting_threads();
}

bool SaveGate::wait_until(Time time) {
  Lock lock(mutex_);
  const auto is_idle = [](const Thread& thread) { return thread.has_run_out && thread.is_waiting; };
  for_saver_.wait_until(lock, time, [&] {
    return error_ || is_saver_hurried_ || std::ranges::all_of(threads_, is_idle);
  });
  is_saver_hurried_ = false;
  throw_if_failed();
  return std::ranges::all_of(threads_, is_idle);
}

void SaveGate::pause_at(Time time) {
  const Lock lock(mutex_);
  pause_at_ = time;
}

void SaveGate::reopen() {
  const Lock lock(mutex_);
  throw_if_failed();
  pause_at_ = Time::max();
  admit_waiting_threads();
}

bool SaveGate::is_held() const {
  const Lock lock(mutex_);
  throw_if_failed();
  return std::ranges::any_of(threads_, [](const Thread& thread) { return thread.holds.load(); });
}

std::vector<uint64_t> SaveGate::close() {
  Lock lock(mutex_);
  state_ = State::closing;
  const auto holds = [](const Thread& thread) { return thread.holds.load(); };
  for_saver_.wait(lock, [&] { return error_ || std::ranges::none_of(threads_, holds); });
  throw_if_failed();
  state_ = State::closed;
  for_threads_.notify_all();
  return items_under_way();
}

void SaveGate::set_hand_back(int index, HandBack when) {
  const Lock lock(mutex_);
  threads_[index].hand_back = threads_[index].item ? when : HandBack();
}

void SaveGate::run_before_sync(const std::function<void()>& before_sync) {
  Lock lock(mutex_);
  is_in_before_sync_ = true;
  lock.unlock();
  before_sync();
  lock.lock();
  is_in_before_sync_ = false;
  if (is_save_spoiled_) throw EpochAborted(kSpoiledSave);
}

std::vector<uint64_t> SaveGate::items_under_way() const {
  std::vector<uint64_t> items;
  for (const Thread& thread : threads_) {
    if (thread.item) items.push_back(*thread.item);
  }
  return items;
}

/// Ends the waiting items that can't outlast the abort or that `may_stay` rejects. Returns once
/// every thread is waiting, either between items or in an item that stays.
void SaveGate::end_items(Lock& lock, const std::function<bool(const Thread&)>& may_stay) {
  const Time deadline = now() + options_.timeout;
  for (;;) {
    const bool is_late = now() >= deadline;
    for (Thread& thread : threads_) {
      if (!thread.is_waiting || !thread.item) continue;
      thread.must_end = is_late || !can_outlast(thread) || !may_stay(thread);
    }
    for_threads_.notify_all();
    const auto is_at_rest = [](const Thread& thread) {
      return thread.is_waiting && !thread.must_end;
    };
    if (std::ranges::all_of(threads_, is_at_rest)) return;
    is_late ? for_saver_.wait(lock) : void(for_saver_.wait_until(lock, deadline));
  }
}

void SaveGate::stop(std::exception_ptr error) {
  Lock lock(mutex_);
  state_ = State::stopped;
  error_ = std::move(error);
  // Otherwise each worker could spoil a save in its turn, until the job gives up.
  is_before_sync_helped_ |= tells_of_spoiled_save(error_);
  end_items_at_ = Time::max();
  end_items(lock, [](const Thread&) { return true; });
}

void SaveGate::begin_describing() {
  const Lock lock(mutex_);
  if (items_under_way().empty()) return;
  end_items_at_ = now() + options_.timeout;
  for_threads_.notify_all();
}

std::vector<uint64_t> SaveGate::resume(const std::function<bool(uint64_t)>& is_mine) {
  Lock lock(mutex_);
  state_ = State::stopped;
  end_items_at_ = Time::max();
  end_items(lock, [&](const Thread& thread) { return is_mine(*thread.item); });
  error_ = nullptr;
  is_helped_ = is_before_sync_helped_;
  is_helper_exposed_ = is_in_before_sync_ = is_save_spoiled_ = false;
  return items_under_way();
}

void SaveGate::end_loop() {
  const Lock lock(mutex_);
  state_ = State::stopped;
  is_in_use_ = false;
  for_threads_.notify_all();
}

void SaveGate::note_sync_at_end(Duration time) {
  const Lock lock(mutex_);
  const double seconds = std::chrono::duration<double>(time).count();
  if (seconds > kDearSaveSeconds)
    dear_wait_s_ = std::max(dear_wait_s_, seconds * double(threads_.size()));
}

SaveGate::Times SaveGate::times() const {
  const Lock lock(mutex_);
  Times times = times_;
  times.phase_s = seconds_since(phase_began_) * static_cast<double>(threads_.size());
  for (const Thread& thread : threads_) {
    const double held_s = thread.holds ? seconds_since(thread.since) : 0;
    times.held_s += held_s;
    times.held_squared_s += held_s * held_s;
  }
  // Items that mostly overlap saves wait far less than those of an earlier loop may have.
  if (2 * times.held_s > times.phase_s)
    times.last_wait_s = std::max(times.last_wait_s, dear_wait_s_);
  return times;
}

}  // namespace epocharray
