#include "trees/passes/thread_scratch.h"

#include "base/check.h"

namespace epocharray::trees {

ThreadScratch::ThreadScratch(Job& job, std::uint64_t thread_bytes)
    : job_(job), thread_bytes_((thread_bytes / kAlignment + 1) * kAlignment) {}

std::byte* ThreadScratch::at(std::uint64_t offset_bytes, std::uint64_t bytes) const {
  EA_CHECK(offset_bytes + bytes <= thread_bytes_);
  const std::lock_guard lock(mutex_);
  if (!memory_) memory_ = job_.scratch(thread_bytes_ * job_.threads());
  return &memory_[Phase::thread_index() * thread_bytes_ + offset_bytes];
}

}  // namespace epocharray::trees
