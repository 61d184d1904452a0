// What must not happen, or only so often, as the workers' counters show.
#include <thread>

#include "program.h"

namespace epocharray::test {
namespace {

TEST(Counters, AnExtentRewrittenByOneWorkerIsNextReadByItWithoutTheNetwork) {
  Job job = Job::join();
  // Each worker's part is twice its cache, so the cache alone can't be the reason.
  const Words array = array_of_extents(job, "a", 16 * job.size());
  const uint64_t extent = array.records_per_extent();
  fill(array, part_of(array, job.rank(), job.size()), 1);
  job.sync();
  const Range taken = part_of(array, job.rank() + 1, job.size());
  EXPECT_NE(array.home_of(taken.begin), job.rank());
  fill(array, taken, 2);
  job.sync();
  const Growth growth(job);
  EXPECT_TRUE(holds(array, taken, 2));
  EXPECT_EQ(growth["peer_fetches"], 0U);
  EXPECT_GT(growth["disk_reads"], 0U);
  for (uint64_t record = taken.begin; record < taken.end; record += extent) {
    EXPECT_EQ(array.home_of(record), job.rank());
  }
}

TEST(Counters, ASoleWriterMakesAtMostOneClaimRoundTripForEachExtent) {
  constexpr uint64_t kExtentsEach = 8;
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", kExtentsEach * job.size());
  // First where nobody owns the extents, and then where another worker does.
  for (const int shift : {0, 1}) {
    const Range mine = part_of(array, job.rank() + shift, job.size());
    const Growth growth(job);
    const auto write_every_other = [&, handle = job.on(array)](uint64_t first) {
      for (uint64_t index = first; index < mine.end; index += 200) {
        fill(handle, {index, index + 1}, 1);
      }
    };
    std::thread other(write_every_other, mine.begin + 100);
    write_every_other(mine.begin);
    other.join();
    job.sync();
    EXPECT_GT(growth["write_checkouts"], 100 * kExtentsEach);
    EXPECT_LE(growth["claim_round_trips"], kExtentsEach);
    if (shift == 1) {
      EXPECT_GT(growth["claim_round_trips"], 0U);
    }
  }
}

TEST(Counters, OnlyChangedBlocksAreFetchedAgainAfterASync) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 4);
  fill(array, part_of(array, job.rank(), job.size()), 1);
  job.sync();
  EXPECT_TRUE(holds(array, all_of(array), 1));
  job.sync();
  const Range changed{5 * array.records_per_block() + 3, 5 * array.records_per_block() + 4};
  const Growth growth(job);
  if (job.rank() == 0) fill(array, changed, 2);
  job.sync();
  // The replicas' reads for merging are over by now.
  const Growth afterwards(job);
  EXPECT_TRUE(holds(array, {0, changed.begin}, 1));
  EXPECT_TRUE(holds(array, changed, 2));
  EXPECT_TRUE(holds(array, {changed.end, array.size()}, 1));
  EXPECT_EQ(growth["blocks_invalidated"], job.rank() == 0 ? 0U : 1U);
  EXPECT_LE(afterwards["read_misses"], 1U);
  EXPECT_LE(afterwards["peer_fetches"], 1U);
}

TEST(Counters, AnOverwriteFetchesNothingAndAPrefetchSparesTheMiss) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 2 * job.size());
  fill(array, part_of(array, job.rank(), job.size()), 1);
  job.sync();
  const Growth overwriting(job);
  fill(array, part_of(array, job.rank() + 1, job.size()), 2);
  job.sync();
  EXPECT_EQ(overwriting["peer_fetches"], 0U);

  const Range ahead = part_of(array, job.rank() + 2, job.size());
  EXPECT_FALSE(array.cached(ahead.begin));
  array.prefetch(ahead);
  for (uint64_t record = ahead.begin; record < ahead.end; record += array.records_per_block()) {
    while (!array.cached(record)) std::this_thread::yield();
  }
  const Growth reading(job);
  EXPECT_TRUE(holds(array, ahead, 2));
  EXPECT_EQ(reading["read_misses"], 0U);
}

TEST(Counters, WritesStreamOutDuringTheEpoch) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", job.size());
  const Growth growth(job);
  fill(array, part_of(array, job.rank(), job.size()), 1);  // Far less than the cache holds.
  while (growth["bytes_flushed"] < array.records_per_extent() * sizeof(uint64_t)) {
    std::this_thread::yield();
  }
  job.sync();
}

TEST(Counters, ASyncCarriesOnlyWhatHasChanged) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 4000);
  const Range mine = part_of(array, job.rank(), job.size());
  for (uint64_t index = mine.begin; index < mine.end; index += array.records_per_extent()) {
    array.set(index, 1);
  }
  job.sync();
  const Growth growth(job);
  if (job.rank() == 1) array.set(mine.begin, 2);
  job.sync();
  EXPECT_LT(growth["sync_link_bytes"], 500U);
}

}  // namespace
}  // namespace epocharray::test
