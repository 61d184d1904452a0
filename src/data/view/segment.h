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
