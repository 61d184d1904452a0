#include "io/buffer_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <new>

namespace epocharray {

std::shared_ptr<std::byte> map_memory(size_t bytes) {
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<std::byte*>(memory), [bytes](std::byte* data) { munmap(data, bytes); }};
}

/// A task that waits for a buffer. A released buffer goes straight to the first such task, so that
/// nobody can jump the queue.
struct BufferPool::Borrower : Waiter {
  explicit Borrower(Loop& loop) : served(loop) {}
  Signal served;
  Buffer buffer;
};

BufferPool::BufferPool(Loop& loop, size_t count, size_t buffer_bytes)
    : loop_(loop),
      count_(count),
      buffer_bytes_(buffer_bytes),
      shared_(std::make_shared<Shared>(loop, count * buffer_bytes)),
      memory_(shared_->memory.data()) {
  for (size_t index = count; index-- > 0;) shared_->free.push_back(address_of(index));
}

Buffer BufferPool::lend(const std::shared_ptr<Shared>& shared, std::byte* data, size_t bytes) {
  auto give_back = [shared, bytes](std::byte* returned) {
    if (shared->borrowers.empty()) {
      shared->free.push_back(returned);
      shared->released.notify_all();
      return;
    }
    auto& borrower = static_cast<Borrower&>(shared->borrowers.front());
    shared->borrowers.pop_front();
    borrower.buffer = lend(shared, returned, bytes);
    borrower.served.notify_all();
  };
  return {std::shared_ptr<std::byte>(data, std::move(give_back), RecyclingAllocator<std::byte>()),
          bytes};
}

Buffer BufferPool::try_acquire() {
  if (shared_->free.empty()) return {};
  std::byte* data = shared_->free.back();
  shared_->free.pop_back();
  return lend(shared_, data, buffer_bytes_);
}

std::vector<Buffer> BufferPool::try_acquire_from(size_t first) {
  const auto is_wanted = [&](const std::byte* data) { return data >= address_of(first); };
  std::vector<Buffer> buffers;
  buffers.reserve(std::ranges::count_if(shared_->free, is_wanted));
  for (size_t place = shared_->free.size(); place-- > 0;) {
    if (!is_wanted(shared_->free[place])) continue;
    std::swap(shared_->free[place], shared_->free.back());
    buffers.push_back(try_acquire());
  }
  return buffers;
}

std::vector<bool> BufferPool::which_are_free() const {
  std::vector<bool> is_free(count_);
  for (const std::byte* data : shared_->free) is_free[(data - memory_) / buffer_bytes_] = true;
  return is_free;
}

void BufferPool::release_memory(std::span<const Buffer> buffers) {
  // The kernel rounds a length up to whole pages, which would wipe a small buffer's neighbours.
  if (buffer_bytes_ < static_cast<size_t>(getpagesize())) return;
  std::vector<std::byte*> starts(buffers.size());
  std::ranges::transform(buffers, starts.begin(), &Buffer::data);
  std::ranges::sort(starts);
  // Adjacent buffers go together, so that whole huge pages are freed without being split.
  for (size_t first = 0, end = 0; first < starts.size(); first = end) {
    while (++end < starts.size() && starts[end] == starts[end - 1] + buffer_bytes_) continue;
    shared_->memory.release({starts[first], (end - first) * buffer_bytes_});
  }
}

Task<Buffer> BufferPool::acquire() {
  if (Buffer buffer = try_acquire()) co_return buffer;
  Borrower borrower(loop_);
  shared_->borrowers.push_back(borrower);
  co_await borrower.served.wait();
  co_return std::move(borrower.buffer);
}

}  // namespace epocharray
