#include "dataflow/formats/hdf5_windows.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"

namespace epocharray::dataflow::hdf5 {
namespace {

/// A pass may take half of the cache, and its checkouts need some too.
constexpr std::uint64_t kCacheOverLimit = 4;
constexpr std::uint64_t kLeastCacheToReserveFrom = 16 << 20;
constexpr std::uint64_t kLimitWithoutJob = 1 << 30;
/// These two may go beyond the limit, out of what a worker may use beside its cache.
constexpr std::uint64_t kLeastRoomBytes = 6 << 20, kInflateBytesBeside = 16 << 20;

std::uint64_t limit_for(const Job* job) {
  if (job == nullptr) return kLimitWithoutJob;
  const std::uint64_t bytes = job->pinnable_bytes();
  return bytes < kLeastCacheToReserveFrom ? 0 : bytes / kCacheOverLimit;
}

/// After a loss the input may be read again in the middle of a pass, which keeps its share of the
/// cache. To go beyond the cache is then better than to fail.
Scratch reserve(Job& job, std::uint64_t bytes) try {
  return job.scratch(bytes);
} catch (const CacheExhausted&) {
  return nullptr;
}

}  // namespace

const Windows::Pool::Window* Windows::Pool::find(const std::string& dataset, std::uint64_t row) {
  const auto found = std::ranges::find_if(windows_, [&](const Window& window) {
    return window.rows.begin <= row && row < window.rows.end && window.dataset == dataset;
  });
  if (found == windows_.end()) return nullptr;
  windows_.splice(windows_.begin(), windows_, found);
  return &*found;
}

const Windows::Pool::Window& Windows::Pool::add(
    const std::string& dataset, Range rows, std::uint64_t bytes, std::uint64_t room_bytes,
    const std::function<void(std::span<std::byte>)>& fill) {
  auto kept = windows_.begin();
  for (std::uint64_t total = bytes; kept != windows_.end(); ++kept) {
    if ((total += kept->bytes.size()) > room_bytes) break;
  }
  windows_.erase(kept, windows_.end());
  Window window{dataset, rows, std::vector<std::byte>(bytes)};
  fill(window.bytes);
  return windows_.emplace_front(std::move(window));
}

Windows::Windows(Job* job, int threads)
    : job_(job), threads_(threads), limit_bytes_(limit_for(job)) {}

std::optional<std::string> Windows::refusal(const Need& need, const std::string& origin) const {
  if (job_ == nullptr || need.chunk_bytes == 0 ||
      need.inflate_bytes <= limit_bytes_ + kInflateBytesBeside) {
    return std::nullopt;
  }
  const std::uint64_t lent = std::max(kLeastCacheToReserveFrom,
                                      kCacheOverLimit * (need.inflate_bytes - kInflateBytesBeside));
  return fmt::format(
      "{}: inflating one of its chunks takes {} MiB, which the cache can't spare. Give a --cache "
      "of {}MiB or more, or write the file with smaller chunks (h5repack does that)",
      origin, need.inflate_bytes >> 20, (lent + lent / 2) >> 20);
}

Windows::Grant Windows::grant(const Need& need, const std::string& origin) {
  if (need.chunk_bytes == 0) return {};
  if (const auto why = refusal(need, origin)) throw UsageError(*why);
  // One more set than there are threads, so that a thread's next windows replace its own last ones.
  const std::uint64_t ample = (threads_ + 1) * need.chunk_bytes;
  const std::uint64_t wanted = std::min(limit_bytes_, ample + need.inflate_bytes);
  const std::uint64_t room =
      std::max(kLeastRoomBytes, wanted - std::min(wanted, need.inflate_bytes));

  const std::lock_guard lock(mutex_);
  kept_ = in_use_.lock();
  if (!kept_) in_use_ = kept_ = std::make_shared<Pool>();
  if (job_ != nullptr && kept_->reserved_bytes_ < wanted) {
    kept_->reservations_.push_back(reserve(*job_, wanted - kept_->reserved_bytes_));
    kept_->reserved_bytes_ = wanted;
  }
  return {kept_, room, std::min(1.0, static_cast<double>(room) / static_cast<double>(ample))};
}

void Windows::release() {
  const std::lock_guard lock(mutex_);
  kept_.reset();
}

}  // namespace epocharray::dataflow::hdf5
