#pragma once

#include <atomic>

#include "base/files.h"
#include "io/loop.h"

namespace epocharray {

/// Says whether the host has so many idle cores that a thread may spin for a short wait. Waking a
/// sleeping thread takes tens of microseconds, and a miss needs up to four wakings. But where
/// threads compete for cores, or for a container's quota, spinning takes time from real work.
class IdleCores {
 public:
  IdleCores();

  /// For any thread.
  bool exist() const { return exist_.load(std::memory_order_relaxed); }
  /// For one thread, as often as it likes.
  void update(Time now);

 private:
  const double usable_cores_;
  const Descriptor load_file_;
  double mean_running_;
  Time next_look_{};
  std::atomic<bool> exist_ = false;
};

}  // namespace epocharray
