// What the inline functions of the other headers need from the library. It is no part of the API.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace epocharray {
struct Range;
}

namespace epocharray::detail {

class Client;
struct AccumulatorState;
struct ArrayState;
struct HeldWrite;
struct ResultsState;

/// Names an attempt. 0 names none, and a later attempt has a higher number.
enum class AttemptId : std::uint64_t {};

/// A *pin* keeps a frame of the cache in place. It is a word in memory that is not 0. The word
/// either counts several pins, or has this value and stands for a single pin, which can then be
/// released without a locked instruction.
inline constexpr std::uint32_t kSolePin = 1U << 31;

/// Any thread may release any pin.
inline void unpin(std::atomic<std::uint32_t>* pin) noexcept {
  if (pin->load(std::memory_order_relaxed) == kSolePin) [[likely]] {
    pin->store(0, std::memory_order_release);
  } else {
    pin->fetch_sub(1, std::memory_order_release);
  }
}

/// What keeps a checkout's bytes in place. Plain data; Checkout owns it.
struct Hold {
  std::byte* data = nullptr;
  std::uint32_t bytes = 0;
  // Set for a read. For a write, `write` is set instead.
  std::atomic<std::uint32_t>* pin = nullptr;
  HeldWrite* write = nullptr;
};

enum class WriteEnd { release, cancel, release_unless_unwinding };
/// Releases or cancels the write, and frees `write`.
void end_write(HeldWrite* write, WriteEnd end) noexcept;

/// The result of a lookup in the cache, small enough to be returned in registers. It is empty
/// unless the records were ready there.
struct Hit {
  std::byte* data = nullptr;
  std::atomic<std::uint32_t>* pin = nullptr;
};
Hit try_hit(const ArrayState* array, Range range) noexcept;

}  // namespace epocharray::detail
