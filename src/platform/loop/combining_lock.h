#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>

namespace epocharray {

/// A lock that nobody waits for. A thread that finds it taken leaves its action for the holder to
/// run, which is known as *flat combining*. So the lock never stands idle while a thread wakes up,
/// nobody starves, and under load the data behind it stays in one core's cache for many actions.
///
/// Every action is run as long as all threads keep two rules. After `leave_action`, try the lock
/// once more. After `unlock`, if `has_actions`, make sure that some thread tries the lock.
class CombiningLock {
 public:
  CombiningLock() = default;
  CombiningLock(const CombiningLock&) = delete;
  CombiningLock& operator=(const CombiningLock&) = delete;
  /// Actions that are left are destroyed without being run.
  ~CombiningLock();

  // All of these are sequentially consistent. So if one thread leaves an action and then tries the
  // lock, while another unlocks and then looks for actions, either the first finds the lock
  // released or the second finds the action.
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
