// Keeps freed memory for reuse on the loop.
#pragma once

#include <array>
#include <cstddef>
#include <new>
#include <vector>

namespace epocharray {

/// Moving one block makes and frees some twenty coroutine frames. Most are too large for malloc's
/// fast path, and many are freed by another thread than made them. A loop's lock already orders all
/// of that, so the thread that holds it can use plain lists. Other threads use the heap, and memory
/// from either may be given back to the other.
class Recycler {
 public:
  Recycler() = default;
  Recycler(const Recycler&) = delete;
  Recycler& operator=(const Recycler&) = delete;
  ~Recycler() {
    for (const std::vector<void*>& list : lists_) {
      for (void* memory : list) ::operator delete(memory);
    }
  }

  /// For the calling thread, from now on. It may be null.
  static void use(Recycler* recycler) { t_in_use = kIsEnabled ? recycler : nullptr; }

  static void* allocate(size_t bytes) {
    const size_t steps = steps_of(bytes);
    Recycler* const self = t_in_use;
    if (self == nullptr || steps > kMaxSteps || self->lists_[steps].empty()) {
      return ::operator new(steps* kStepBytes);
    }
    void* const memory = self->lists_[steps].back();
    self->lists_[steps].pop_back();
    self->kept_bytes_ -= steps * kStepBytes;
    return memory;
  }

  static void free(void* memory, size_t bytes) {
    const size_t steps = steps_of(bytes);
    Recycler* const self = t_in_use;
    if (self == nullptr || steps > kMaxSteps || self->lists_[steps].size() >= kMaxOfOneSize ||
        self->kept_bytes_ >= kMaxKeptBytes) {
      return ::operator delete(memory);
    }
    self->lists_[steps].push_back(memory);
    self->kept_bytes_ += steps * kStepBytes;
  }

 private:
  static constexpr size_t kStepBytes = 64;
  static constexpr size_t kMaxSteps = 64;
  static constexpr size_t kMaxOfOneSize = 256;
  static constexpr size_t kMaxKeptBytes = 256 << 10;
#ifdef __SANITIZE_ADDRESS__
  static constexpr bool kIsEnabled = false;  // It would hide the use of a frame after its end.
#else
  static constexpr bool kIsEnabled = true;
#endif

  static size_t steps_of(size_t bytes) { return (bytes + kStepBytes - 1) / kStepBytes; }

  static inline constinit thread_local Recycler* t_in_use = nullptr;
  std::array<std::vector<void*>, kMaxSteps + 1> lists_;
  size_t kept_bytes_ = 0;
};

}  // namespace epocharray
