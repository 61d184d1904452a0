// Which threads have done something that a sync would save.
#pragma once

#include <atomic>

namespace epocharray {

/// A long loop may suspend an item only if that has had no such effect yet. Its own threads'
/// effects belong to their items. Any other thread may be helping any item. Thread-safe.
class Effects {
 public:
  /// Whether the calling thread is one of a long loop's.
  static inline thread_local bool t_runs_items = false;
  /// Whether it has written, claimed or discarded since the loop cleared this.
  static inline thread_local bool t_has_written = false;

  void note_write() {
    t_has_written = true;
    note_contribution();
  }
  void note_contribution() {
    if (!t_runs_items && !by_helpers()) by_helpers_.store(true, std::memory_order_relaxed);
  }

  /// Whether any other thread has written or contributed since `forget_helpers`.
  bool by_helpers() const { return by_helpers_.load(std::memory_order_relaxed); }
  void forget_helpers() { by_helpers_ = false; }

 private:
  std::atomic<bool> by_helpers_ = false;
};

}  // namespace epocharray
