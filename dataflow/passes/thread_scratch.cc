#include "dataflow/passes/thread_scratch.h"

#include <fmt/format.h>

#include "base/check.h"

namespace epocharray::dataflow {
namespace {

/// A thread's memory shrinks once it exceeds what is needed by this factor.
constexpr double kMostExcess = 1.125;

void require_room(const Job& job, std::uint64_t thread_bytes) {
  if (thread_bytes * job.threads() <= job.pinnable_bytes()) return;
  throw CacheExhausted(fmt::format(
      "this work was planned with {} bytes for each of {} threads, but the cache can lend only "
      "{} in all: resume a run with the same --cache and --threads that it began with",
      thread_bytes, job.threads(), job.pinnable_bytes()));
}

}  // namespace

ThreadScratch::ThreadScratch(Job& job, std::uint64_t thread_bytes)
    : job_(job), thread_bytes_((thread_bytes / kAlignment + 1) * kAlignment) {}

Scratch ThreadScratch::take() const {
  require_room(job_, thread_bytes_);
  return job_.scratch(thread_bytes_ * job_.threads());
}

std::byte* ThreadScratch::at(std::uint64_t offset_bytes, std::uint64_t bytes) const {
  EA_CHECK(offset_bytes + bytes <= thread_bytes_);
  const std::lock_guard lock(mutex_);
  if (!memory_) memory_ = take();
  return &memory_[Phase::thread_index() * thread_bytes_ + offset_bytes];
}

ItemScratch::ItemScratch(Job& job, std::uint64_t usual_bytes, std::uint64_t most_bytes)
    : job_(job),
      usual_bytes_(std::min(usual_bytes, most_bytes)),
      most_bytes_(most_bytes),
      allocations_(job.threads()) {}

std::span<std::byte> ItemScratch::for_item(std::uint64_t bytes) {
  EA_CHECK(bytes <= most_bytes_);
  Allocation& mine = allocations_[Phase::thread_index()];
  const std::uint64_t wanted = std::max(bytes, usual_bytes_);
  if (mine.bytes < wanted || mine.bytes > kMostExcess * wanted) {
    require_room(job_, most_bytes_);
    mine = {};  // The cache may not have room for both.
    mine = {job_.scratch(wanted), wanted};
  }
  return {mine.memory.get(), bytes};
}

}  // namespace epocharray::dataflow
