#include "storage/spill/extent_table.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

namespace epocharray {
namespace {

constexpr size_t kCacheDivisor = 4;
/// After the program has asked for the borrowed frames back, none are borrowed for this long.
constexpr Duration kPause = std::chrono::milliseconds(100);
/// The allocator may keep this much of what the tables have freed.
constexpr size_t kUntrimmedBytes = 2 << 20;

}  // namespace

HeapAllowance::HeapAllowance(Context& context, Cache& cache, size_t block_bytes, size_t most_bytes,
                             Scope& scope)
    : context_(context),
      cache_(cache),
      most_frames_(std::min(cache.frames() / kCacheDivisor, most_bytes / block_bytes)) {
  scope.spawn(return_frames_on_demand());
}

/// The tables are gone by now. Their heap is returned to the system, since the cache is about to
/// use its frames again.
HeapAllowance::~HeapAllowance() {
  if (bytes_ever_allowed_ > kUntrimmedBytes) malloc_trim(0);
}

void HeapAllowance::raise(size_t& account, size_t bytes) {
  if (context_.loop.now() < paused_until_) return;
  for (const size_t wanted = account + bytes; account < wanted && frames_.size() < most_frames_;) {
    Buffer frame = cache_.try_allocate();
    if (!frame) return;
    // The kernel rounds a length up to whole pages, which would wipe a small frame's neighbours.
    if (frame.size() >= static_cast<size_t>(getpagesize())) {
      madvise(frame.data(), frame.size(), MADV_DONTNEED);
    }
    account += frame.size() / 4 * 3;  // A quarter is left for the heap's fragmentation.
    bytes_ever_allowed_ += frame.size();
    frames_.push_back(std::move(frame));
    context_.counters.add(Counter::frames_borrowed);
  }
}

Task<> HeapAllowance::return_frames_on_demand() {
  for (;;) {
    co_await cache_.exhausted().wait();
    context_.counters.add(Counter::frames_recalled, frames_.size());
    frames_.clear();
    std::ranges::fill(accounts_, 0);
    paused_until_ = context_.loop.now() + kPause;
  }
}

}  // namespace epocharray
