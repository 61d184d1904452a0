// Keeps freed memory for reuse on the loop.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <new>
#include <vector>

namespace epocharray {

/// Moving one block allocates and frees some twenty coroutine frames. Most are too large for
/// malloc's fast path, and many are freed by a different thread from the one that allocated them.
/// The loop's lock already serializes all of this, so the thread that holds the lock can use plain
/// free lists. Other threads use the heap. Memory that came from the lists may be freed to the
/// heap, and the reverse.
class Recycler {
 public:
  /// The limit grows with `threads`, because each thread that runs the loop has its own blocks
  /// under way.
  explicit Recycler(size_t threads) : max_kept_bytes_(threads * kKeptBytesPerThread) {}
  Recycler(const Recycler&) = delete;
  Recycler& operator=(const Recycler&) = delete;
  ~Recycler() {
    for (const std::vector<void*>& list : lists_) {
      for (void* memory : list) ::operator delete(memory);
    }
  }

  /// Makes the calling thread use `recycler` from now on. With null, the thread uses the heap.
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
    if (self == nullptr || steps > kMaxSteps || self->kept_bytes_ >= self->max_kept_bytes_ ||
        self->lists_[steps].size() * steps * kStepBytes >= self->max_kept_bytes_ / 4) {
      return ::operator delete(memory);
    }
    self->lists_[steps].push_back(memory);
    self->kept_bytes_ += steps * kStepBytes;
  }

 private:
  static constexpr size_t kStepBytes = 64;
  static constexpr size_t kMaxSteps = 64;
  static constexpr size_t kKeptBytesPerThread = 256 << 10;
#ifdef __SANITIZE_ADDRESS__
  static constexpr bool kIsEnabled = false;  // It would hide the use of a frame after its end.
#else
  static constexpr bool kIsEnabled = true;
#endif

  static size_t steps_of(size_t bytes) { return (bytes + kStepBytes - 1) / kStepBytes; }

  static inline constinit thread_local Recycler* t_in_use = nullptr;
  const size_t max_kept_bytes_;
  std::array<std::vector<void*>, kMaxSteps + 1> lists_;
  size_t kept_bytes_ = 0;
};

/// For containers and shared pointers that make an object for each block.
template <class T>
struct RecyclingAllocator {
  using value_type = T;

  RecyclingAllocator() = default;
  template <class Other>
  RecyclingAllocator(RecyclingAllocator<Other> /*other*/) {}  // NOLINT(*-explicit-*)
  bool operator==(const RecyclingAllocator&) const = default;

  T* allocate(size_t count) { return static_cast<T*>(Recycler::allocate(count * sizeof(T))); }
  void deallocate(T* memory, size_t count) { Recycler::free(memory, count * sizeof(T)); }
};

template <class T, class... Arguments>
std::shared_ptr<T> make_recycled(Arguments&&... arguments) {
  return std::allocate_shared<T>(RecyclingAllocator<T>(), std::forward<Arguments>(arguments)...);
}

/// A base for classes whose objects are made with `new`.
struct Recycled {
  static void* operator new(size_t bytes) { return Recycler::allocate(bytes); }
  static void operator delete(void* memory, size_t bytes) { Recycler::free(memory, bytes); }
};

}  // namespace epocharray
