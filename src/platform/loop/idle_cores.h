#pragma once

#include <atomic>

#include "base/files.h"
#include "io/loop.h"

namespace epocharray {

/// Says whether the host has so many idle cores that a thread may spin for a short wait. Waking a
/// sleeping thread takes tens of microseconds, and a miss needs up to four wake-ups. But where
/// threads compete for cores, or for a container's quota, spinning takes time from real work.
class IdleCores {
 public:
  IdleCores();

  /// Any thread may call this.
  bool exist() const { return exist_.load(std::memory_order_relaxed); }
  /// Only one thread may call this. It samples the load every few milliseconds at most, so frequent
  /// calls are cheap.
  void update(Time now);

 private:
  const double usable_cores_;
  const Descriptor load_file_;
  double mean_running_;
  Time next_sample_{};
  std::atomic<bool> exist_ = false;
};

}  // namespace epocharray
