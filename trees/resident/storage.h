// Where the threads of one process keep many records, and how they exchange them.
#pragma once

#include <sys/mman.h>

#include <atomic>
#include <cstdlib>
#include <memory>
#include <numeric>
#include <span>
#include <vector>

#include "base/check.h"
#include "trees/resident/threads.h"

namespace epocharray::trees {

/// Records that are not initialized. So the threads that fill them share the page faults, and what
/// stays unused costs no memory.
template <class T>
class LargeBuffer {
 public:
  explicit LargeBuffer(std::size_t size = 0) : size_(size) {
    constexpr std::size_t kHugePageBytes = 2 << 20;
    const std::size_t alignment =
        size * sizeof(T) < kHugePageBytes ? alignof(std::max_align_t) : kHugePageBytes;
    const std::size_t bytes = (size * sizeof(T) / alignment + 1) * alignment;
    data_.reset(static_cast<T*>(std::aligned_alloc(alignment, bytes)));
    if (!data_) throw std::bad_alloc();
    if (alignment == kHugePageBytes) madvise(data_.get(), bytes, MADV_HUGEPAGE);
  }

  std::span<T> span() const { return {data_.get(), size_}; }

 private:
  struct Free {
    void operator()(T* data) const { std::free(data); }
  };
  std::unique_ptr<T, Free> data_;
  std::size_t size_;
};

/// Sends records to buckets, as a Shuffle does in a job. The order within a bucket does not depend
/// on the threads.
template <class T>
class MemoryShuffle {
 public:
  MemoryShuffle(std::uint64_t most_records, std::size_t runs, std::size_t buckets)
      : records_(most_records), buckets_(buckets), starts_(runs * (buckets + 1)) {}

  /// From any thread, at most once for each run. `to` has each record's bucket.
  void add(std::size_t run, std::span<const T> records, std::span<const std::uint32_t> to) {
    const auto starts = std::span(starts_).subspan(run * (buckets_ + 1), buckets_ + 1);
    starts[0] = size_.fetch_add(records.size());
    for (const std::uint32_t bucket : to) ++starts[bucket + 1];
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    const std::span<T> all = records_.span();
    EA_CHECK(starts.back() <= all.size());
    std::vector<std::uint64_t> next(starts.begin(), starts.end());
    for (std::size_t i = 0; i < records.size(); ++i) all[next[to[i]]++] = records[i];
  }
  void add_by(std::size_t run, std::span<const T> records, auto bucket_of) {
    std::vector<std::uint32_t> to(records.size());
    std::ranges::transform(records, to.begin(), bucket_of);
    add(run, records, to);
  }

  std::uint64_t size() const { return size_; }

  /// Calls `body(bucket, first, records)`, where the lower buckets have `first` records in all.
  void for_each_bucket(Threads& threads, auto body) const {
    std::vector<std::vector<T>> buffers(threads.count());
    threads.for_each(buckets_, [&](std::uint64_t bucket, int thread) {
      std::vector<T>& records = buffers[thread];
      records.clear();
      std::uint64_t first = 0;
      const T* all = records_.span().data();
      for (std::size_t run = 0; run < starts_.size(); run += buckets_ + 1) {
        first += starts_[run + bucket] - starts_[run];
        records.insert(records.end(), all + starts_[run + bucket], all + starts_[run + bucket + 1]);
      }
      body(bucket, first, std::span(records));
    });
  }

 private:
  LargeBuffer<T> records_;
  std::size_t buckets_;
  std::vector<std::uint64_t> starts_;  // For each run: where its pieces start, and where it ends.
  std::atomic<std::uint64_t> size_ = 0;
};

}  // namespace epocharray::trees
