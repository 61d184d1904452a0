#include "trees/passes/thread_scratch.h"

#include <fmt/format.h>

#include "base/check.h"

namespace epocharray::trees {

ThreadScratch::ThreadScratch(Job& job, std::uint64_t thread_bytes)
    : job_(job), thread_bytes_((thread_bytes / kAlignment + 1) * kAlignment) {}

Scratch ThreadScratch::take() const {
  const std::uint64_t bytes = thread_bytes_ * job_.threads();
  if (bytes > job_.pinnable_bytes()) {
    throw CacheExhausted(fmt::format(
        "this work was planned with {} bytes for each of {} threads, but the cache can lend only "
        "{} in all: resume a run with the same --cache and --threads that it began with",
        thread_bytes_, job_.threads(), job_.pinnable_bytes()));
  }
  return job_.scratch(bytes);
}

std::byte* ThreadScratch::at(std::uint64_t offset_bytes, std::uint64_t bytes) const {
  EA_CHECK(offset_bytes + bytes <= thread_bytes_);
  const std::lock_guard lock(mutex_);
  if (!memory_) memory_ = take();
  return &memory_[Phase::thread_index() * thread_bytes_ + offset_bytes];
}

}  // namespace epocharray::trees
