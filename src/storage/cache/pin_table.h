// Which frames are pinned. A hit records its pin without writing to a shared cache line.
#pragma once

#include <atomic>
#include <memory>

#include "epocharray/detail.hpp"
#include "storage/cache/frame.h"

namespace epocharray {

/// Counts the pins on each frame. Every thread counts in a *stripe* of its own, so that threads on
/// one hot block share no cache line; the evictor pays instead, and reads all stripes in use.
/// A stripe costs memory only once a thread uses it. Safe for any thread.
class PinTable {
 public:
  using Count = std::atomic<uint32_t>;

  class Stripe {
   public:
    /// Pins the frame, until `detail::unpin`. This and `is_pinned` are sequentially consistent. A
    /// reader pins a frame and then checks that it is still visible, while the evictor hides the
    /// frame and then checks for pins. At least one of the two therefore sees what the other did.
    Count& pin(FrameIndex frame) const {
      Pins& pins = pins_of(frame);
      if (pins.first.exchange(detail::kSolePin) == 0) [[likely]]
        return pins.first;
      pins.others.fetch_add(1);
      return pins.others;
    }
    /// Not a locked instruction, so it may lose counts when there are more threads than stripes.
    void count_hit() const {
      hits().store(hits().load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    }

   private:
    friend PinTable;
    struct Pins {
      Count first;
      Count others;
    };

    explicit Stripe(std::byte* memory) : memory_(memory) {}
    bool is_pinned(FrameIndex frame) const {
      return pins_of(frame).first != 0 || pins_of(frame).others != 0;
    }
    std::atomic<uint64_t>& hits() const {
      return *reinterpret_cast<std::atomic<uint64_t>*>(memory_);
    }
    Pins& pins_of(FrameIndex frame) const { return reinterpret_cast<Pins*>(&hits() + 1)[frame]; }

    std::byte* memory_;
  };

  explicit PinTable(size_t frames);

  Stripe own_stripe() const {
    if (thread_stripe_ == kNoStripe) [[unlikely]] {
      thread_stripe_ = lease_stripe();
    }
    return stripe(thread_stripe_);
  }
  bool is_pinned(FrameIndex frame) const;
  bool any_pinned() const;
  uint64_t hits() const;

 private:
  static constexpr uint32_t kNoStripe = ~uint32_t{0};

  static uint32_t lease_stripe();
  Stripe stripe(uint32_t number) const { return Stripe(memory_.get() + number * stripe_bytes_); }

  /// The same in all caches of the process.
  static inline constinit thread_local uint32_t thread_stripe_ = kNoStripe;

  size_t frames_;
  size_t stripe_bytes_;
  std::shared_ptr<std::byte> memory_;
};

}  // namespace epocharray
