// Sums, minima and maxima into shared arrays.
#include <cmath>
#include <numeric>
#include <random>

#include "program.h"

namespace epocharray::test {
namespace {

constexpr uint64_t kItems = 24;

/// The same for whichever worker runs the item.
std::vector<uint64_t> indices_of(uint64_t item, uint64_t count, uint64_t array_size) {
  std::mt19937_64 random(item);
  std::vector<uint64_t> indices(count);
  // A quarter fall on a few records, which every worker therefore adds to.
  for (uint64_t& index : indices) index = random() % (random() % 4 == 0 ? 10 : array_size);
  return indices;
}

TEST(Accumulate, IntegerSumsAreExactFarBeyondTheMemoryForThem) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "sums", 12);
  const uint64_t per_item = 150'000;
  const Range written{0, array.size() / 2};  // The other extents have no owner yet.
  job.phase("fill", [&](Phase&) {
    if (job.rank() == 0) fill(array, written, 1);
  });
  job.phase("add", [&](Phase& phase) {
    const Accumulator<uint64_t> sums = phase.accumulate(array, sum);
    phase.for_each(kItems, [&](uint64_t item) {
      const std::vector<uint64_t> indices = indices_of(item, per_item, array.size());
      if (item % 2 == 0) return sums.add(indices, std::vector<uint64_t>(per_item, item + 1));
      for (const uint64_t index : indices) sums.add(index, item + 1);
    });
    EXPECT_TRUE(holds(array, {0, 100}, 1)) << "a read saw sums before the sync";
  });

  std::vector<uint64_t> expected(array.size());
  for (uint64_t index = 0; index < written.end; ++index) expected[index] = word_at(index, 1);
  for (uint64_t item = 0; item < kItems; ++item) {
    for (const uint64_t index : indices_of(item, per_item, array.size()))
      expected[index] += item + 1;
  }
  const Results counts = job.phase("check", [&](Phase&) {
    std::vector<uint64_t> seen(array.size());
    array.get(0, seen);
    EXPECT_TRUE(seen == expected);
    sum_counters(job);
  });
  EXPECT_GT(counts.integer("update_merges"), 0);
}

/// For a quota of a few times the array, and a cache with which many runs could pile up.
TEST(Driven, ManyUpdatesOfFewRecords) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "counts", 16);
  const uint64_t per_item = 200'000;
  job.phase("add", [&](Phase& phase) {
    const Accumulator<uint64_t> counts = phase.accumulate(array, sum);
    phase.for_each(kItems, [&](uint64_t item) {
      for (const uint64_t index : indices_of(item, per_item, array.size())) counts.add(index, 1);
    });
  });
  job.phase("check", [&](Phase&) {
    std::vector<uint64_t> counts(array.size());
    array.get(0, counts);
    EXPECT_EQ(std::reduce(counts.begin(), counts.end()), kItems * per_item);
  });
}

TEST(Accumulate, RecordsOfSeveralNumbersAndMinimaAndMaxima) {
  using Vector = std::array<float, 3>;
  Job job = Job::join();
  const Array<Vector> highest = job.array<Vector>("highest", 100'000);
  const Array<int16_t> lowest = job.array<int16_t>("lowest", 100'000);
  job.phase("add", [&](Phase& phase) {
    const auto maxima = phase.accumulate(highest, max);
    const auto minima = phase.accumulate(lowest, min);
    phase.for_each(kItems, [&](uint64_t item) {
      maxima.add(99'999, {float(item), -float(item) - 1, item == 5 ? NAN : 1});
      minima.add(7, int16_t(3 - int(item)));
      minima.add(8, 5);
    });
  });
  job.phase("check", [&](Phase&) {
    EXPECT_THAT(highest.get(99'999), testing::ElementsAre(kItems - 1, 0, testing::IsNan()));
    EXPECT_EQ(highest.get(99'998), Vector{});
    EXPECT_EQ(lowest.get(7), 4 - int(kItems));
    EXPECT_EQ(lowest.get(8), 0);
  });
}

TEST(Accumulate, BadInputIsRefusedAndChangesNothing) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("sums", 1000);
  struct Opaque {
    char bytes[8];
  };
  const Array<Opaque> opaque = job.array<Opaque>("opaque", 10);
  Accumulator<uint64_t> sums;
  job.phase("add", [&](Phase& phase) {
    EXPECT_THAT([&] { phase.accumulate(opaque, sum); }, throws<UsageError>("can't be accumulated"));
    sums = phase.accumulate(array, sum);
    const std::vector<uint64_t> two{1, 1};
    const std::vector<uint64_t> beyond{1, 1000};
    EXPECT_THAT([&] { sums.add(beyond, two); }, throws<UsageError>("1000", "position 1", "'sums'"));
    EXPECT_THAT([&] { sums.add(two, std::span(two).first(1)); }, throws<UsageError>("2 indices"));
    EXPECT_THAT([&] { array.set(1, 9); }, throws<UsageError>("accumulates"));
    EXPECT_THAT([&] { array.write({1, 2}); }, throws<UsageError>("accumulates"));
    EXPECT_THAT([&] { array.discard({0, 1000}); }, throws<UsageError>("accumulates"));
    EXPECT_THAT([&] { array.resize(5); }, throws<UsageError>("accumulates"));
    EXPECT_THAT([&] { array.drop(); }, throws<UsageError>("accumulates"));
    EXPECT_THAT([&] { phase.accumulate(array, max); }, throws<UsageError>("already", "sum"));
    phase.accumulate(array, sum).add(2, 1);
  });
  job.phase("check", [&](Phase&) {
    EXPECT_THAT([&] { sums.add(1, 1); }, throws<UsageError>("has ended"));
    EXPECT_EQ(array.get(1), 0);
    EXPECT_EQ(array.get(2), job.size());
  });
}

TEST(Accumulate, AnArrayThatAnyoneHasWrittenIsRefusedEverywhere) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("sums", 1000);
  job.phase("write", [&](Phase& phase) {
    if (job.rank() == job.size() - 1) array.set(3, 7);
    EXPECT_THAT([&] { phase.accumulate(array, sum); }, throws<UsageError>("has written it"));
    if (job.rank() == 0) array.set(4, 8);
  });
  job.phase("resize", [&](Phase& phase) {
    array.resize(2000);
    EXPECT_THAT([&] { phase.accumulate(array, sum); }, throws<UsageError>("resized"));
    EXPECT_EQ(array.get(3) + array.get(4), 15);
  });
}

TEST(Accumulate, WorkersThatDisagreeRollBackAndDoNotHang) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("sums", 1000);
  // Two workers may disagree while a third is still in `recover`, which then throws.
  const auto other_operator = [&] {
    job.recover();
    job.accumulate(array, job.rank() == 1 ? max : sum).add(0, 1);
    job.sync();
  };
  const auto no_call = [&] {
    job.recover();
    if (job.rank() != 1) job.accumulate(array, sum).add(0, 1);
    job.sync();
  };
  EXPECT_THAT(other_operator, throws<UsageError>("out of step", "the max", "the sum"));
  EXPECT_THAT(no_call, throws<UsageError>("out of step", "the sum", "a sync"));
  job.recover();
  EXPECT_EQ(array.get(0), 0);
}

TEST(Accumulate, AnAbortedAttemptAddsNothing) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("sums", 100'000);
  std::vector<uint64_t> all(array.size());
  std::iota(all.begin(), all.end(), 0);
  job.phase("add", [&](Phase& phase) {
    const auto sums = phase.accumulate(array, sum);
    sums.add(all, all);
    if (job.rank() == 1 && is_first_time("abort")) throw EpochAborted("once more");
  });
  job.phase("check", [&](Phase&) {
    for (const uint64_t index : {1, 50'000, 99'999})
      EXPECT_EQ(array.get(index), index * job.size());
  });
}

}  // namespace
}  // namespace epocharray::test
