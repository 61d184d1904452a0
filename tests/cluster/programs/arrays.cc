// What arrays and checkouts do, case by case.
#include <unistd.h>

#include <thread>
#include <vector>

#include "program.h"

namespace epocharray::test {
namespace {

TEST(Arrays, AWriteIsSeenByItsWorkerAtOnceAndByOthersAfterTheSync) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 64);
  ASSERT_GT(array.size() * sizeof(uint64_t), 4 * job.cache_bytes());
  if (job.rank() == 0) {
    // Only a part of each block, so that what is read back has to be merged.
    for (uint64_t index = 0; index < array.size(); index += array.records_per_block()) {
      fill(array, {index + 1, index + 100}, 1);
    }
    const Growth growth(job);
    EXPECT_TRUE(holds(array, {1, 100}, 1));
    EXPECT_GT(growth["own_writes_read_back"], 0U);
    raise_flag("written");
  } else {
    wait_for_flag("written");
    EXPECT_TRUE(holds(array, all_of(array), 0));
  }
  job.sync();
  EXPECT_TRUE(holds(array, {1, 100}, 1));
  EXPECT_TRUE(holds(array, {100, array.records_per_block() + 1}, 0));
}

TEST(Arrays, EveryWorkerKnowsEachRanksMachine) {
  Job job = Job::join();
  const Results results = job.phase("tell", [&](Phase& phase) {
    phase.gather("machine", job.rank(), std::array{job.machine()});
  });
  const std::vector<int> machines = results.gathered<int>("machine");
  for (int rank = 0; rank < job.size(); ++rank) {
    EXPECT_EQ(job.machine_of(rank), machines[rank]);
    const Range ranks = job.ranks_on(machines[rank]);
    EXPECT_EQ(ranks.size(), std::ranges::count(machines, machines[rank]));
    EXPECT_EQ(ranks.begin, std::ranges::find(machines, machines[rank]) - machines.begin());
  }
  EXPECT_THAT([&] { job.machine_of(job.size()); }, throws<UsageError>("no rank"));
}

TEST(Arrays, OneInChunksOpensOnlyForACallerThatExpectsThat) {
  Job job = Job::join();
  job.array({"tiles", 100, 8, "chunks(5, 5) of (10,)<f8"});
  job.sync();
  EXPECT_THROW(job.open("tiles"), UsageError);
  EXPECT_THROW(job.open<double>("tiles"), UsageError);
  EXPECT_EQ(job.open("tiles", "*").size(), 100);
}

TEST(Arrays, RecordsNeverStraddleBlocks) {
  struct Odd {
    uint8_t bytes[1000];
  };
  Job job = Job::join();
  const auto array = job.array<Odd>("odd", 10);
  EXPECT_EQ(array.records_per_block(), job.block_bytes() / sizeof(Odd));
  EXPECT_EQ(array.block_of(9), (Range{8, 10}));
  EXPECT_EQ(array.chunks(UINT64_MAX).count(), 1U);
  const Range ranges[] = {{3, 9}, {5, 5}};
  std::vector<size_t> sizes;
  for (const auto& checkout : array.read_batch(ranges)) sizes.push_back(checkout.size());
  EXPECT_THAT(sizes, testing::ElementsAre(1, 4, 1));
  EXPECT_TRUE(array.read({10, 10}).empty());
  EXPECT_TRUE(array.write_batch({}).empty());
}

TEST(Arrays, PinnedBlocksStayPutWhileEverythingElseIsEvicted) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 64);
  fill(array, part_of(array, job.rank(), job.size()), 1);
  job.sync();
  std::vector<Checkout<const uint64_t>> pinned;
  const uint64_t stride = 8 * array.records_per_block();
  // All but a few frames, so that some sets of the cache are full of pins.
  while (pinned.size() + 8 < job.pinnable_bytes() / job.block_bytes()) {
    pinned.push_back(array.read({pinned.size() * stride, pinned.size() * stride + 1}));
  }
  EXPECT_TRUE(holds(array, all_of(array), 1));
  for (size_t index = 0; index < pinned.size(); ++index) {
    ASSERT_EQ(pinned[index][0], word_at(index * stride, 1));
  }
  std::thread([moved = std::move(pinned)]() mutable { moved.clear(); }).join();
  job.sync();
}

TEST(Arrays, WhatAShrinkCutsOffComesBackAsZeros) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 4);
  const Range all = all_of(array);
  const uint64_t extent = array.records_per_extent();
  const uint64_t block = array.records_per_block();
  job.sync();
  for (const uint64_t cut : {extent + block + 7, extent + block, extent, uint64_t{0}}) {
    fill(array, part_of(array, job.rank(), job.size()), 1);
    job.sync();
    EXPECT_TRUE(holds(array, all, 1));  // So that every cache has the tail.
    array.resize(cut);
    job.sync();
    array.resize(all.end);
    EXPECT_TRUE(holds(array, {0, cut}, 1));
    EXPECT_TRUE(holds(array, {cut, all.end}, 0));
    job.sync();
  }
}

TEST(Arrays, OneThatHasShrunkGrowsOnlyAfterTheSync) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 2);
  job.sync();
  array.resize(10);
  EXPECT_THAT([&] { array.resize(11); }, throws<UsageError>("'a'", "has shrunk"));
  job.sync();
  EXPECT_EQ(array.size(), 10);
  array.resize(11);
  job.sync();
  EXPECT_EQ(array.size(), 11);
}

TEST(Arrays, DiscardAndDropGiveTheDiskBack) {
  Job job = Job::join();
  job.sync();
  // Without that, each round would add to the files what the first one did.
  int64_t after_first_round = 0;
  for (int round = 0; round < 9; ++round) {
    const Words array = array_of_extents(job, "a" + std::to_string(round), 128);
    fill(array, part_of(array, job.rank(), job.size()), 1);
    job.sync();
    job.sum("disk", job.counters().at("disk_bytes"));
    if (round % 3 == 0) array.discard(part_of(array, job.rank() + 1, job.size()));
    if (round % 3 == 1) array.drop();
    if (round % 3 == 2) array.resize(0);
    const int64_t disk_bytes = job.sync().integer("disk");
    if (round == 0) after_first_round = disk_bytes;
    EXPECT_LT(disk_bytes, after_first_round * 3 / 2) << "in round " << round;
    EXPECT_TRUE(round % 3 == 1 || holds(array, all_of(array), 0));
  }
}

TEST(Arrays, ScratchIsTakenFromTheCacheAndOutlivesSyncs) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 16);
  const Range half{0, job.pinnable_bytes() / job.block_bytes() / 2 * array.records_per_block()};
  Scratch scratch = job.scratch(job.pinnable_bytes() * 3 / 4);
  scratch[0] = std::byte{7};
  job.sync();
  EXPECT_THROW(array.read_batch({&half, 1}), CacheExhausted);
  EXPECT_THROW(job.scratch(job.pinnable_bytes() / 2), CacheExhausted);
  EXPECT_EQ(scratch[0], std::byte{7});
  scratch.reset();
  EXPECT_NO_THROW(array.read_batch({&half, 1}));
}

TEST(Driven, ThreeTerabytes) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("huge", 3'000'000'000'000 / sizeof(uint64_t));
  const auto spot = [&](int rank) {
    const uint64_t end = part_of(array, rank, job.size()).end;
    return Range{end - 1000, end};
  };
  job.phase("write", [&](Phase&) { fill(array, spot(job.rank()), 1); });
  report(job, totals_of(job.phase("read", [&](Phase&) {
           const Range other = spot(job.rank() + 1);
           EXPECT_TRUE(holds(array, other, 1));
           EXPECT_TRUE(holds(array, {other.begin - (1 << 22), other.begin}, 0));
           sum_counters(job);
         })));
}

/// Waits for the test to look at this process.
void linger(Job& job) {
  job.sync();
  if (job.rank() == 0) say("done");
  wait_for_flag("go on");
}

/// Every other byte is claimed, by two workers in turn, so that no claims coalesce.
TEST(Driven, ScatteredClaims) {
  Job job = Job::join();
  const uint64_t claims = parameter("CLAIMS");
  const Array<uint8_t> array = job.array<uint8_t>("scattered", 2 * claims);
  const auto writer_of = [&](uint64_t claim) { return static_cast<int>(claim % job.size()); };
  const auto byte_of = [](uint64_t claim) { return static_cast<uint8_t>(word_at(claim, 1) | 1); };
  std::vector<Range> batch;
  for (uint64_t claim = job.rank(); claim < claims; claim += job.size()) {
    batch.push_back({2 * claim, 2 * claim + 1});
    if (batch.size() < 1000 && claim + job.size() < claims) continue;
    size_t index = 0;
    for (const auto& byte : array.overwrite_batch(batch)) {
      byte[0] = byte_of(batch[index++].begin / 2);
    }
    batch.clear();
  }
  raise_flag("claimed " + std::to_string(job.rank()));
  for (int rank = 0; rank < job.size(); ++rank) wait_for_flag("claimed " + std::to_string(rank));
  for (uint64_t claim = 0; claim < claims; claim += claims / 100 + 1) {
    if (writer_of(claim) == job.rank()) continue;
    EXPECT_THROW(array.overwrite({2 * claim, 2 * claim + 1}), Overlap);
  }
  sum_counters(job);
  report(job, totals_of(job.sync()));
  for (uint64_t claim = 0; claim < claims; ++claim) {
    ASSERT_EQ(array.read({2 * claim, 2 * claim + 1})[0], byte_of(claim));
    ASSERT_EQ(array.read({2 * claim + 1, 2 * claim + 2})[0], 0);
  }
  linger(job);
}

TEST(Driven, DiscardThreeTerabytes) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("huge", 3'000'000'000'000 / sizeof(uint64_t));
  const uint64_t end = part_of(array, job.rank(), job.size()).end;
  fill(array, {end - 1000, end}, 1);
  job.sync();
  if (job.rank() == 0) array.discard(all_of(array));
  job.sync();
  EXPECT_TRUE(holds(array, {end - 1000, end}, 0));
  linger(job);
}

/// Sets the array "kept" to version WRITE, after checking that it is at version EXPECT.
TEST(Driven, CheckAndWrite) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("kept", parameter("WORDS", 1 << 20));
  job.phase("check and write", [&](Phase& phase) {
    phase.for_each(array.chunks(), [&](Range range) {
      ASSERT_TRUE(holds(array, range, parameter("EXPECT")));
      if (parameter("WRITE") != 0) fill(array, range, parameter("WRITE"));
    });
    phase.set_attribute("written by", "the test");
  });
  if (job.rank() == 0) say("done");
  if (parameter("LINGER") != 0) wait_for_flag("go on");
  report(job, totals_of(job.phase("count", [&](Phase&) { sum_counters(job); })));
}

TEST(Driven, MeasureTheDisks) {
  Job job = Job::join();
  const auto measure = [&](Phase& phase) {
    phase.sum("bytes", job.open("kept").owned_disk_bytes());
  };
  report(job, totals_of(job.phase("measure", measure)));
}

/// Writes one block of that array, and reads nothing.
TEST(Driven, WaitForTheScrubber) {
  Job job = Job::join();
  job.phase("wait", [&](Phase&) {
    while (job.counters().at("scrub_passes") == 0) usleep(50'000);
  });
}

/// Writes versions 1 and 2, and waits in a third phase while the test damages a folder. That phase
/// then writes version WRITE, unless that is 0.
TEST(Driven, WaitsForAnAccident) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("kept", parameter("WORDS"));
  for (const uint64_t step : {1, 2, 3}) {
    job.phase("step", [&](Phase& phase) {
      if (step > 1) {
        say("waiting in step " + std::to_string(step));
        wait_for_flag("step " + std::to_string(step));
      }
      const uint64_t version = step < 3 ? step : parameter("WRITE");
      if (version == 0) return;
      phase.for_each(array.chunks(), [&](Range range) { fill(array, range, version); });
    });
  }
  say("done");
  wait_for_flag("go on");
}

TEST(Driven, WriteOneBlock) {
  Job job = Job::join();
  const Words array = job.open<uint64_t>("kept");
  job.phase("write", [&](Phase&) {
    if (job.rank() == 0) fill(array, array.block_of(parameter("WORD")), parameter("WRITE"));
  });
}

}  // namespace
}  // namespace epocharray::test
