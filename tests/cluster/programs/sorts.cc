// The shuffle under the sorts, in the forms that otherwise take hundreds of workers: with an index
// of its directory, and in two levels. ../test_two_levels.py kills a machine in the second level.
#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <numeric>
#include <thread>

#include "dataflow/shuffle/shuffle.h"
#include "program.h"
#include "trees/generate.h"
#include "trees/knn/knn.h"
#include "trees/point_results.h"
#include "trees/sort/loaded_runs.h"

namespace epocharray::test {
namespace {

using namespace trees;

bool is_victim(const Job& job) { return job.rank() == 1 && parameter("FAULT") != 0; }

/// The first time only. The phase can't end while this worker stands still, so the test outside may
/// take its time to kill the machine.
void stop_for_the_fault() {
  if (!is_first_time("fault")) return;
  say("stopped for the fault");
  std::raise(SIGSTOP);
}

/// Sends the numbers below kWords to buckets by their remainder, with so little memory that there
/// are a hundred runs.
class Remainders {
 public:
  static constexpr uint64_t kWords = 400'000;

  Remainders(Job& job, uint64_t buckets) : job_(job), buckets_(buckets) {}

  /// Calls `on_route` for every run that is made, of either level.
  Shuffle send(const std::function<void()>& on_route) const {
    const Words words = job_.array<uint64_t>("words", kWords);
    job_.phase("fill", [&](Phase& phase) {
      phase.for_each(words.chunks(), [&](Range range) {
        const auto chunk = words.overwrite(range);
        std::iota(chunk.begin(), chunk.end(), range.begin);
      });
    });
    const auto route = [&](std::span<const std::byte> records, std::span<uint32_t> to) {
      on_route();
      const auto* numbers = reinterpret_cast<const uint64_t*>(records.data());
      for (size_t i = 0; i < to.size(); ++i) to[i] = numbers[i] % buckets_;
    };
    const Layout layout{.shards = 4, .machines = 2, .thread_bytes = 64 << 10};
    return shuffle_array(job_, "sent", words, layout, buckets_, route);
  }

  /// Drops the runs.
  void expect_all_in(const Shuffle& runs) const {
    job_.phase("look", [&](Phase& phase) {
      phase.for_each(buckets_, [&](uint64_t bucket) {
        std::vector<uint64_t> arrived(runs.size_of(bucket)), expected;
        runs.read(bucket, std::as_writable_bytes(std::span(arrived)));
        std::ranges::sort(arrived);
        for (uint64_t word = bucket; word < kWords; word += buckets_) expected.push_back(word);
        EXPECT_EQ(arrived, expected);
      });
    });
    runs.drop();
    EXPECT_TRUE(job_.arrays().empty());
  }

 private:
  Job& job_;
  uint64_t buckets_;
};

TEST(Shuffles, ReadersNeedNotScanALargeDirectory) {
  Job job = Job::join();
  const Remainders remainders(job, 13);
  const Shuffle runs = remainders.send([] {});
  EXPECT_TRUE(job.exists("sent.index"));
  remainders.expect_all_in(runs);
}

/// As the migrants of a step do in a very large tree.
TEST(Shuffles, ARunMayHaveAFewOfMoreBucketsThanAReductionHolds) {
  constexpr uint64_t kBuckets = 600'000, kRuns = 40, kRecords = 600, kStep = 200'003;
  Job job = Job::join();
  Runs runs(job, "runs", {.record_bytes = sizeof(uint64_t)}, {kRuns, kRecords, 3, kBuckets});
  const RunBuffer buffer(job, kRecords, sizeof(uint64_t));
  const auto send = [&](Phase& phase, uint64_t run) {
    const RunInMemory contents = buffer.first(kRecords);
    for (uint64_t i = 0; i < kRecords; ++i) {
      contents.records_as<uint64_t>()[i] = contents.buckets[i] = (run / 2 + i % 3 * kStep);
    }
    runs.write(phase, run, contents);
  };
  runs.take_in(
      run_pass(job, {.name = "send", .schedule = Schedule::even(kRuns, 4, 2), .body = send}));
  const Offsets offsets(job, "offsets", kBuckets, runs.measurer());
  EXPECT_EQ(offsets.total(), kRuns * kRecords);
  job.phase("look", [&](Phase&) {
    for (const uint64_t bucket : {uint64_t{7}, kStep, 2 * kStep + kRuns / 2 - 1}) {
      std::vector<uint64_t> arrived(offsets[bucket].size());
      runs.read({bucket, bucket + 1}, std::as_writable_bytes(std::span(arrived)));
      EXPECT_EQ(arrived, std::vector<uint64_t>(2 * kRecords / 3, bucket));
      EXPECT_EQ(offsets.holding(offsets.start(bucket)), bucket);
    }
  });
}

/// The shards have unequal numbers of buckets, and the index is so large that it needs one too.
TEST(Shuffles, TheIndexOfDeliveredRunsLiesWithTheirReaders) {
  constexpr uint64_t kBuckets = 203, kRuns = 100, kRecords = 2 * kBuckets;
  Job job = Job::join();
  const uint64_t workers = job.phase("count", [](Phase& phase) { phase.sum("n", 1); }).integer("n");
  const Grouping groups{kBuckets, workers, ceil_div(kBuckets, workers)};
  Runs runs(job, "runs", {.record_bytes = sizeof(uint64_t)},
            {kRuns, kRecords, kBuckets, kBuckets, groups, workers});
  const RunBuffer buffer(job, kRecords, sizeof(uint64_t));
  const auto send = [&](Phase& phase, uint64_t run) {
    const RunInMemory contents = buffer.first(kRecords);
    std::iota(contents.records_as<uint64_t>().begin(), contents.records_as<uint64_t>().end(),
              run * kRecords);
    for (uint64_t i = 0; i < kRecords; ++i) contents.buckets[i] = i % kBuckets;
    runs.write(phase, run, contents);
  };
  runs.take_in(
      run_pass(job, {.name = "send", .schedule = Schedule::even(kRuns, 1, 1), .body = send}));
  runs.index(job, 64 << 10);
  EXPECT_TRUE(job.exists("runs.index.index"));
  job.phase("look", [&](Phase&) {
    const Growth growth(job);
    for (uint64_t bucket = 0; bucket < kBuckets; ++bucket) {
      if (runs.homes()(groups.group_of(bucket)) != job.rank()) continue;
      std::vector<uint64_t> arrived(runs.size_of(bucket)), expected;
      runs.read({bucket, bucket + 1}, std::as_writable_bytes(std::span(arrived)));
      for (uint64_t word = bucket; word < kRuns * kRecords; word += kBuckets) {
        expected.push_back(word);
      }
      EXPECT_EQ(arrived, expected);
    }
    EXPECT_LE(growth["part_fetches"], 8);  // Of the last index's small directory.
  });
  runs.drop();
  EXPECT_TRUE(job.arrays().empty());
}

/// The victim stops in a later phase of the second level, when a part of the first is discarded.
TEST(Driven, ShuffleInTwoLevels) {
  Job job = Job::join();
  const Remainders remainders(job, 211);
  std::atomic<uint64_t> first_epoch = 0;
  remainders.expect_all_in(remainders.send([&] {
    if (!is_victim(job) || !job.exists("sent")) return;
    if (first_epoch == 0) first_epoch = job.epoch();
    if (job.epoch() > first_epoch) stop_for_the_fault();
  }));
}

/// Of every point's place in the tree, its position and its neighbours.
int64_t digest_of(Job& job, const Tree& tree) {
  const PassResults results = sweep(job, "digest", tree, [](const Batch& batch) {
    uint64_t sum = 0;
    for (uint64_t index = batch.first; const Point& point : batch.points) {
      uint64_t hash = mix(mix(index++) + point.id) + point.neighbourhood.checksum;
      for (const double x : point.position) hash = mix(hash + std::bit_cast<uint64_t>(x));
      sum += hash >> 24;  // So that the total does not overflow.
    }
    batch.phase.sum("digest", static_cast<int64_t>(sum));
  });
  return results.integer("digest", Reduce::sum);
}

/// The victim stops once it has written some blocks after the load, which only the second level
/// does before the build.
TEST(Driven, SortInTwoLevels) {
  Job job = Job::join();
  const Generator generator(Distribution::clustered, 1'000'000, 1);
  const LoadedPoints loaded =
      load_points(job, "points", generator.count(), std::bind_front(&Generator::fill, &generator));
  ASSERT_TRUE(loaded.contents->plan.partitions);

  const std::jthread watcher([&job, growth = Growth(job)](const std::stop_token& stop) {
    if (!is_victim(job)) return;
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
      if (growth["disk_writes"] >= 16) return stop_for_the_fault();
    }
  });
  Tree tree = build_tree(job, loaded, kNeighbourTreeShape);
  store_neighbourhoods(job, tree, 8);
  const int64_t digest = digest_of(job, tree);
  if (job.rank() == 0) say(fmt::format("digest {}", digest));
}

/// The victim stops in the middle of an item, so the abort leaves every thread a run half filled.
TEST(Driven, ResultsOfASweep) {
  Job job = Job::join();
  const Generator generator(Distribution::uniform, 200'000, 1);
  const Tree tree = build_tree(job, load_points(job, "points", generator.count(),
                                                std::bind_front(&Generator::fill, &generator)));
  PointResults<uint64_t> hashes(job, tree, {"hashes", true});
  const auto body = [&](const Batch& batch) {
    if (is_victim(job) && batch.first % tree.layout.item_points != 0) stop_for_the_fault();
    std::vector<uint64_t> found;
    for (const Point& point : batch.points) found.push_back(mix(point.id));
    hashes.set(batch, found);
  };
  hashes.write(sweep(job, "hash", tree, body, /*batch_points=*/256));
  job.phase("look", [&](Phase&) {
    std::vector<uint64_t> stored(generator.count());
    job.open<uint64_t>("hashes").get(0, stored);
    for (uint64_t row = 0; row < stored.size(); ++row) ASSERT_EQ(stored[row], mix(row));
  });
}

}  // namespace
}  // namespace epocharray::test
