// Calls that are large for the loop, for the cache, or for the memory beside it.
#include <sys/resource.h>

#include <chrono>
#include <random>
#include <thread>

#include "program.h"

namespace epocharray::test {
namespace {

std::vector<uint64_t> random_indices(const Words& array, size_t count) {
  std::mt19937_64 random(count);
  std::vector<uint64_t> indices(count);
  for (uint64_t& index : indices) index = random() % array.size();
  return indices;
}

/// Nothing in such a read has to wait. The calls grow until one outlasts the failure timeout.
TEST(Driven, ALongReadOfUnwrittenBlocksSilencesNobody) {
  using Clock = std::chrono::steady_clock;
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 10'000);
  Clock::duration taken{};
  for (size_t count = 1000; job.rank() == 0 && taken < std::chrono::seconds(parameter("SECONDS"));
       count *= 2) {
    std::vector<Range> ranges;
    for (const uint64_t index : random_indices(array, count)) ranges.push_back({index, index + 1});
    std::vector<uint64_t> values(count);
    const Clock::time_point began = Clock::now();
    array.get_scattered(ranges, values);
    taken = Clock::now() - began;
  }
  job.sync();
}

TEST(LargeCalls, AGatherNeedsOnlyAFewFreeFrames) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", job.size() * job.cache_bytes());
  fill(array, part_of(array, job.rank(), job.size()), 1);
  job.sync();
  const Scratch scratch = job.scratch(job.pinnable_bytes() - 4 * job.block_bytes());
  const std::vector<uint64_t> indices = random_indices(array, 20'000);
  std::vector<uint64_t> values(indices.size());
  array.gather(indices, values);
  for (size_t at = 0; at < indices.size(); ++at) ASSERT_EQ(values[at], word_at(indices[at], 1));
}

TEST(Driven, TheThreadsGathersShareOneAllowanceOfMemory) {
  const auto peak_mib = [] {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss >> 10;
  };
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 8 * job.cache_bytes());
  const std::vector<uint64_t> indices = random_indices(array, 2'000'000);
  std::vector<std::vector<uint64_t>> values(job.threads(), indices);
  const long before = peak_mib();
  {
    std::vector<std::jthread> threads;
    for (auto& own : values) threads.emplace_back([&] { array.gather(indices, own); });
  }
  EXPECT_LT(peak_mib() - before, static_cast<long>(job.cache_bytes() / (1 << 20)) + 32);
}

}  // namespace
}  // namespace epocharray::test
