#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "io/loop.h"

namespace epocharray {

/// A thread that takes over a loop for which many threads compete. When those take turns, the
/// protocol's state moves from core to core with the lock, and a block's decisions take five times
/// as long. The *resident* keeps the lock for a short *stay*, runs everybody's actions in its own
/// cache, and spins between them. It sleeps at other times, and if the host has no core for it.
class Resident {
 public:
  /// `stay` is called on the new thread. It should return once `may_stay` says so.
  Resident(const Loop& loop, std::function<void()> stay);
  ~Resident() { stop(); }
  /// Returns when the thread has ended.
  void stop();

  /// For the lock's holder, which has run so many actions of threads that found the lock taken.
  /// Returns whether the caller should `invite`, once it has unlocked.
  bool note_contention(size_t actions);
  /// Any thread may call these two.
  void invite();
  bool is_staying() const { return state_.load(std::memory_order_relaxed) == State::invited; }
  bool may_stay(Time last_action) const;

 private:
  enum class State { away, invited, stopping };

  void run();

  const Loop& loop_;
  const std::function<void()> stay_;
  std::atomic<State> state_ = State::away;
  std::atomic<Time> away_until_{};
  Time stay_began_{};
  alignas(64) size_t contended_actions_ = 0;  // These two are guarded by the loop's lock.
  Time counting_since_{};
  std::jthread thread_;
};

}  // namespace epocharray
