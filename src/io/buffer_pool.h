#pragma once

#include <functional>
#include <vector>

#include "base/buffer.h"
#include "io/huge_pages.h"
#include "io/task.h"

namespace epocharray {

/// Page-aligned zeroed memory that costs nothing until it is touched.
std::shared_ptr<std::byte> map_memory(size_t bytes);

/// A fixed number of equal buffers, aligned for direct I/O. A caller that finds none free waits,
/// which gives every queue of block data its backpressure. Use it on the loop. Buffers may outlive
/// the pool.
class BufferPool {
 public:
  BufferPool(Loop& loop, size_t count, size_t buffer_bytes);
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;

  /// Empty if none is free.
  Buffer try_acquire();
  /// Serves its callers in order.
  Task<Buffer> acquire();
  /// All free buffers whose number is `first` or more.
  std::vector<Buffer> try_acquire_from(size_t first);
  /// By number.
  std::vector<bool> which_are_free() const;
  /// Gives the memory of acquired buffers back to the system, until they are next touched. This may
  /// be called off the loop. See `HugePages::release`.
  void release_memory(std::span<const Buffer> buffers);

  size_t count() const { return count_; }
  size_t available() const { return shared_->free.size(); }
  size_t buffer_bytes() const { return buffer_bytes_; }
  /// A buffer's number, from 0 to count() - 1, and the reverse.
  size_t index_of(const Buffer& buffer) const {
    return static_cast<size_t>(buffer.data() - address_of(0)) / buffer_bytes_;
  }
  std::byte* address_of(size_t index) const { return memory_ + index * buffer_bytes_; }
  bool contains(const void* address) const {
    return std::less_equal<const void*>()(memory_, address) &&
           std::less<const void*>()(address, address_of(count_));
  }

  /// Notified whenever a buffer becomes free.
  Signal& released() { return shared_->released; }

 private:
  struct Borrower;
  struct Shared {
    Shared(Loop& loop, size_t bytes) : memory(bytes), released(loop) {}
    HugePages memory;
    std::vector<std::byte*> free;
    WaiterList borrowers;
    Signal released;
  };
  static Buffer lend(const std::shared_ptr<Shared>& shared, std::byte* data, size_t bytes);

  Loop& loop_;
  size_t count_;
  size_t buffer_bytes_;
  std::shared_ptr<Shared> shared_;
  std::byte* memory_;
};

}  // namespace epocharray
