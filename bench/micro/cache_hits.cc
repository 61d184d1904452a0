// What the cache's operations cost, in nanoseconds.
#include <fmt/format.h>

#include <latch>
#include <thread>

#include "bench/measure/stopwatch.h"
#include "unit/storage/cache/cache_user.h"

namespace epocharray {
namespace {

/// The median over the threads.
template <class F>
double ns_each(size_t threads, uint64_t count, F operation) {
  std::vector<double> results(threads);
  std::latch start(static_cast<ptrdiff_t>(threads));
  std::vector<std::jthread> running;
  for (double& result : results) {
    running.emplace_back([&] {
      start.arrive_and_wait();
      const bench::Stopwatch watch;
      for (uint64_t i = 0; i < count; ++i) operation(i);
      result = watch.seconds() * 1e9 / static_cast<double>(count);
    });
  }
  running.clear();
  std::ranges::sort(results);
  return results[threads / 2];
}

void measure_hits(size_t frames) {
  CacheUser user(frames);
  for (uint64_t block = 0; block < frames; ++block) user.read(block);
  const auto hit = [&](uint64_t block) { Cache::unpin(user.cache.try_pin(BlockId{block}).count); };
  std::atomic<uint32_t> shared = 0;
  for (const size_t threads : {1, 16}) {
    fmt::print("{} frames, {} threads: one atomic {:.1f}, one block {:.1f}, any block {:.1f}\n",
               frames, threads, ns_each(threads, 200'000, [&](uint64_t) { ++shared, --shared; }),
               ns_each(threads, 10'000'000, [&](uint64_t) { hit(7); }),
               ns_each(threads, 2'000'000, [&](uint64_t i) { hit(scramble(i) & (frames - 1)); }));
  }
  fmt::print("  any_pinned {:.0f}\n", ns_each(1, 100, [&](uint64_t) { user.cache.any_pinned(); }));
}

void measure_evictions(size_t frames, size_t pinned_percent) {
  CacheUser user(frames);
  for (uint64_t block = 0; block < frames * pinned_percent / 100; ++block) user.hold(block);
  fmt::print("  miss with {}% pinned {:.0f}\n", pinned_percent,
             ns_each(1, 500'000, [&](uint64_t i) { user.read(frames + i); }));
}

}  // namespace
}  // namespace epocharray

int main() {
  for (const size_t frames : {2048, 65536}) {
    epocharray::measure_hits(frames);
    for (const size_t percent : {0, 85, 99}) epocharray::measure_evictions(frames, percent);
  }
}
