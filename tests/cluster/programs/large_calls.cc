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

TEST(LargeCalls, APutNeedsOnlyOneFreeFrame) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", job.size() * (job.cache_bytes() / 4 + 3));
  const Range mine = part_of(array, job.rank(), job.size());
  std::vector<uint64_t> words;
  for (uint64_t index = mine.begin; index < mine.end; ++index) words.push_back(word_at(index, 1));
  {
    const Scratch scratch = job.scratch(job.pinnable_bytes() - job.block_bytes());
    array.put(mine.begin, words);
  }
  job.sync();
  EXPECT_TRUE(holds(array, all_of(array), 1));
  const Words other = job.array<uint64_t>("b", job.pinnable_bytes() / sizeof(uint64_t));
  {
    const Range all_but_one{other.records_per_block(), other.size()};
    const auto pinned = other.read_batch({&all_but_one, 1});
    array.put(mine.begin, words);
  }
  job.sync();
  EXPECT_TRUE(holds(array, all_of(array), 1));
}

TEST(LargeCalls, ThousandsOfSeparateBlocksAreDiscarded) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 200);
  fill(array, part_of(array, job.rank(), job.size()), 1);
  job.sync();
  const uint64_t step = array.records_per_block();
  for (uint64_t first = 0; job.rank() == 0 && first < array.size(); first += 2 * step) {
    array.discard({first, first + step});
  }
  job.sync();
  for (uint64_t first = 0; first < array.size(); first += step) {
    ASSERT_EQ(array.get(first), word_at(first, first / step % 2));
  }
}

/// With blocks of 1 MiB the bytes lie in one extent, and a list of every other one would not fit in
/// a message.
class Checkerboard {
 public:
  static constexpr uint64_t kBytes = 18 << 20;

  explicit Checkerboard(Job& job) : bytes(job.array<uint8_t>("a", kBytes)), job_(job) {
    if (job.rank() == 0) bytes.set(0, 0);
    job.sync();
    turn = (job.rank() + job.size() - bytes.home_of(0)) % job.size();
  }
  /// Runs the steps one after the other, each on the worker whose turn is given.
  void step(int whose, const std::function<void()>& action) {
    if (whose == turn) action();
    job_.accumulate(job_.array<int64_t>(std::to_string(++steps_), 1), Reduce::sum);  // A barrier.
  }

  const Array<uint8_t> bytes;
  int turn = 0;  // 0 for the extent's owner.

 private:
  Job& job_;
  int steps_ = 0;
};

/// With CONTESTED, the writer gets lock-aheads instead of the delegation.
TEST(Driven, MillionsOfSeparateWritesInOneExtent) {
  Job job = Job::join();
  Checkerboard board(job);
  const Array<uint8_t>& bytes = board.bytes;
  const uint64_t last = bytes.size() - 2;
  if (parameter("CONTESTED") != 0) board.step(0, [&] { bytes.set(1, 2); });
  board.step(1, [&] {
    for (uint64_t index = 2; index <= last; index += 2) bytes.set(index, 1);
    for (uint64_t index : {7, 13, 11, 21, 17}) bytes.set(index, 1);  // In no stride.
  });
  board.step(0, [&] {
    bytes.set(last - 1, 2);
    for (uint64_t index = 2; index <= last; index += 99'998) {
      EXPECT_THROW(bytes.set(index, 2), Overlap);
    }
    EXPECT_THROW(bytes.set(last, 2), Overlap);
  });
  job.sync();
  EXPECT_EQ(bytes.get(last), 1);
  EXPECT_EQ(bytes.get(last - 1), 2);
}

TEST(Driven, ABatchOfMillionsOfRangesIsClaimedWholeOrNotAtAll) {
  Job job = Job::join();
  Checkerboard board(job);
  const Array<uint8_t>& bytes = board.bytes;
  const uint64_t last = bytes.size() - 2, granted = 300'000;
  board.step(0, [&] { bytes.set(last, 2); });
  board.step(1, [&] {
    std::vector<Range> ranges;
    for (uint64_t index = 0; index <= last; index += 2) ranges.push_back({index, index + 1});
    EXPECT_THROW(bytes.overwrite_batch(ranges), Overlap);
    for (const auto& each : bytes.overwrite_batch(std::span(ranges).first(granted / 2)))
      each[0] = 1;
  });
  board.step(0, [&] {
    for (const uint64_t index : {uint64_t{0}, granted - 2})
      EXPECT_THROW(bytes.set(index, 2), Overlap);
    for (const uint64_t index : {granted, last - 2}) bytes.set(index, 2);
  });
  job.sync();
  EXPECT_EQ(bytes.get(granted - 2), 1);
  EXPECT_EQ(bytes.get(granted), 2);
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
