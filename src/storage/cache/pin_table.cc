#include "storage/cache/pin_table.h"

#include <algorithm>
#include <array>
#include <mutex>

#include "io/buffer_pool.h"

namespace epocharray {
namespace {

constexpr uint32_t kMaxStripes = 256;

/// No thread has ever had a stripe from this one on.
constinit std::atomic<uint32_t> stripes_in_use = 0;

/// Assigns a stripe to a thread for the thread's lifetime. It chooses the lowest of the stripes
/// with the fewest threads, so that threads which come and go don't add stripes for the evictor to
/// read. Pins that outlive their thread stay valid.
class StripeLease {
 public:
  StripeLease() {
    const std::lock_guard lock(mutex_);
    stripe_ = static_cast<uint32_t>(std::ranges::min_element(threads_) - threads_.begin());
    ++threads_[stripe_];
    stripes_in_use = std::max(stripes_in_use.load(), stripe_ + 1);
  }
  ~StripeLease() {
    const std::lock_guard lock(mutex_);
    --threads_[stripe_];
  }
  uint32_t stripe() const { return stripe_; }

 private:
  static inline constinit std::mutex mutex_;
  static inline constinit std::array<uint32_t, kMaxStripes> threads_{};
  uint32_t stripe_;
};

/// Rounds up to whole pairs of cache lines, which processors fetch together, and adds one more pair
/// to keep the stripes apart.
size_t padded(size_t bytes) {
  constexpr size_t kPairBytes = 2 * kCacheLineBytes;
  return (bytes / kPairBytes + 2) * kPairBytes;
}

}  // namespace

PinTable::PinTable(size_t frames)
    : frames_(frames),
      stripe_bytes_(padded(sizeof(uint64_t) + frames * sizeof(Stripe::Pins))),
      memory_(map_memory(kMaxStripes * stripe_bytes_)) {}

uint32_t PinTable::lease_stripe() {
  thread_local const StripeLease lease;
  return lease.stripe();
}

bool PinTable::is_pinned(FrameIndex frame) const {
  const uint32_t stripes = stripes_in_use;
  for (uint32_t number = 0; number < stripes; ++number) {
    if (stripe(number).is_pinned(frame)) return true;
  }
  return false;
}

bool PinTable::any_pinned() const {
  const uint32_t stripes = stripes_in_use;
  for (uint32_t number = 0; number < stripes; ++number) {
    const Stripe pins = stripe(number);
    for (FrameIndex frame = 0; frame < frames_; ++frame) {
      if (pins.is_pinned(frame)) return true;
    }
  }
  return false;
}

uint64_t PinTable::hits() const {
  const uint32_t stripes = stripes_in_use;
  uint64_t total = 0;
  for (uint32_t number = 0; number < stripes; ++number) total += stripe(number).hits();
  return total;
}

}  // namespace epocharray
