// Bytes that are pinned in the cache, as the loop's side of a checkout holds them.
#pragma once

#include "base/interval_set.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// Owns one pin of a frame.
class Pinned {
 public:
  Pinned() = default;
  explicit Pinned(Cache::Pin pin) : pin_(pin) {}
  Pinned(Pinned&& other) noexcept : pin_(other.give_up()) {}
  Pinned& operator=(Pinned&& other) noexcept {
    std::swap(pin_, other.pin_);
    return *this;
  }
  ~Pinned() {
    if (pin_) Cache::unpin(pin_.count);
  }

  explicit operator bool() const { return static_cast<bool>(pin_); }
  std::byte* data() const { return pin_.data; }
  Cache::Pin give_up() { return std::exchange(pin_, {}); }

 private:
  Cache::Pin pin_;
};

/// A pin that the library holds for a moment, and that ends whatever the program does. A task that
/// needs a frame waits for those to end. Use it on the loop.
class BriefPin {
 public:
  BriefPin(Cache& cache, Pinned pinned) : cache_(cache), pinned_(std::move(pinned)) {
    cache_.begin_brief_pin();
  }
  BriefPin(const BriefPin&) = delete;
  BriefPin& operator=(const BriefPin&) = delete;
  ~BriefPin() { cache_.end_brief_pin(); }

  std::byte* data() const { return pinned_.data(); }

 private:
  Cache& cache_;
  Pinned pinned_;
};

/// Copies only the bytes that differ. This fills a frame in which other threads may be reading
/// parts that were fetched earlier. The bytes of those parts are right already, and writing them
/// again would be a data race with their readers.
inline void copy_changed_bytes(const std::byte* from, std::span<std::byte> to) {
  for (size_t index = 0; index < to.size(); ++index) {
    if (to[index] != from[index]) to[index] = from[index];
  }
}

/// The part of a checkout that lies in one block.
struct Segment {
  BlockId block{};
  Interval bytes;
  Pinned pinned;  ///< Empty until the block has a frame.

  std::span<std::byte> span() const { return {pinned.data() + bytes.begin, bytes.size()}; }
};

}  // namespace epocharray
