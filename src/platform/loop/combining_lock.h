#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>

namespace epocharray {

/// A lock that nobody waits for. A thread that finds it taken leaves its action for the holder to
/// run, which is known as *flat combining*. So the lock never stands idle while a thread wakes up,
/// nobody starves, and under load the data behind it stays in one core's cache for many actions.
///
/// No action is forgotten as long as everybody keeps two rules: after `leave_action`, try the lock
/// once more; and after `unlock`, see to it that somebody tries the lock if `has_actions`.
class CombiningLock {
 public:
  CombiningLock() = default;
  CombiningLock(const CombiningLock&) = delete;
  CombiningLock& operator=(const CombiningLock&) = delete;
  /// Actions that are left are destroyed without being run.
  ~CombiningLock();

  // All of these are sequentially consistent. Of a thread that leaves an action and then tries the
  // lock, and one that unlocks and then looks for actions, at least one sees the other.
  bool try_lock() { return !is_held_ && !is_held_.exchange(true); }
  void unlock() { is_held_ = false; }
  bool has_actions() const { return newest_ != nullptr; }
  void leave_action(std::function<void()> action);

  /// For the holder. Runs and destroys the actions that have been left so far, oldest first.
  void run_actions(absl::FunctionRef<void()> after_each);

 private:
  struct Node {
    std::function<void()> action;
    Node* next = nullptr;
  };

  std::atomic<bool> is_held_ = false;
  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace epocharray
