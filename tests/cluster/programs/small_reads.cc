// What small reads and gathers move between workers.
#include <random>
#include <thread>
#include <tuple>

#include "program.h"

namespace epocharray::test {
namespace {

/// Twenty times one cache. Each worker has written its own part.
Words large_array(Job& job) {
  const Words array = job.array<uint64_t>("large", 20 * job.cache_bytes() / sizeof(uint64_t));
  job.phase("fill", [&](Phase&) { fill(array, part_of(array, job.rank(), job.size()), 1); });
  return array;
}

TEST(Driven, RandomReadsAndGathersMoveLittleMoreThanTheirBytes) {
  constexpr uint64_t kReads = 3000;
  Job job = Job::join();
  const Words array = large_array(job);
  job.phase("read", [&](Phase&) {
    std::mt19937_64 random(job.rank());
    const Growth reading(job);
    for (uint64_t read = 0; read < kReads; ++read) {
      const uint64_t first = random() % (array.size() / 8) * 8;
      ASSERT_TRUE(holds(array, {first, first + 8}, 1));
    }
    EXPECT_LT(reading["network_bytes"], kReads * job.block_bytes() / 8);

    std::vector<uint64_t> indices(kReads);
    for (uint64_t& index : indices) index = random() % array.size();
    std::vector<uint64_t> words(kReads);
    const Growth gathering(job);
    array.gather(indices, words);
    for (uint64_t at = 0; at < kReads; ++at) ASSERT_EQ(words[at], word_at(indices[at], 1));
    EXPECT_LT(gathering["part_bytes_fetched"], kReads * sizeof(uint64_t));
    EXPECT_GT(gathering["part_fetches"], 0);
  });
}

TEST(Driven, SmallPrefetchesMoveLittleMoreThanTheirBytes) {
  constexpr uint64_t kReads = 3000;
  constexpr uint64_t kAhead = 20;
  Job job = Job::join();
  const Words array = large_array(job);
  job.phase("read", [&](Phase&) {
    std::mt19937_64 random(job.rank());
    std::vector<Range> ranges(kReads + kAhead);
    for (Range& range : ranges) {
      range.begin = random() % (array.size() / 8) * 8;
      range.end = range.begin + 8;
    }
    const Growth growth(job);
    for (uint64_t read = 0; read < kReads; ++read) {
      array.prefetch(ranges[read + kAhead]);
      ASSERT_TRUE(holds(array, ranges[read], 1));
    }
    while (!array.cached(ranges.back().begin)) std::this_thread::yield();
    EXPECT_LT(growth["network_bytes"], kReads * job.block_bytes() / 8);
    EXPECT_GT(growth["parts_prefetched"], kReads / 3);  // Half are on its own disk.
    EXPECT_LT(growth["part_fetches"], growth["parts_prefetched"] + kReads / 20);
  });
}

TEST(Driven, ShortEpochsOfRandomReadsMoveLittleToo) {
  constexpr uint64_t kEpochs = 50;
  constexpr uint64_t kReads = 40;
  Job job = Job::join();
  const Words array = large_array(job);
  std::mt19937_64 random(job.rank());
  const Growth growth(job);
  for (uint64_t epoch = 0; epoch < kEpochs; ++epoch) {
    job.phase("read", [&](Phase&) {
      for (uint64_t read = 0; read < kReads; ++read) {
        const uint64_t index = random() % array.size();
        ASSERT_EQ(array.get(index), word_at(index, 1));
      }
    });
  }
  EXPECT_LT(growth["peer_fetches"], kEpochs * kReads / 8);
}

TEST(Driven, ABlockThatIsReadOnceInEachEpochIsCachedUnlessItChanges) {
  constexpr uint64_t kEpochs = 10;
  Job job = Job::join();
  const Words array = large_array(job);
  const uint64_t step = 3 * array.records_per_extent() / 2;
  for (const bool changes : {true, false}) {
    const auto fetches_in = [&](uint64_t epochs) {
      const Growth growth(job);
      for (uint64_t epoch = 0; epoch < epochs; ++epoch) {
        job.phase("probe", [&](Phase&) {
          for (uint64_t index = 0; index < array.size(); index += step) {
            if (job.rank() == 0) array.get(index);
            if (job.rank() == 1 && changes) array.set(index, epoch);
          }
        });
      }
      return std::tuple(growth["part_fetches"], growth["peer_fetches"],
                        growth["slow_parts"] + growth["hedges"]);
    };
    fetches_in(kEpochs);
    const auto [parts, blocks, slow_replies] = fetches_in(kEpochs);
    EXPECT_LE(blocks, slow_replies);  // Only a replica that stalls is asked for a whole block.
    EXPECT_EQ(parts > 0, changes && job.rank() == 0);
  }
}

TEST(Driven, BlocksThatAreWantedAgainAndAgainAreCached) {
  Job job = Job::join();
  const Words array = large_array(job);
  job.phase("read", [&](Phase&) {
    const uint64_t per_block = array.records_per_block();
    for (int part = 0; part < job.size(); ++part) {
      const uint64_t first = array.block_of(part_of(array, part, job.size()).begin).end;
      const Growth growth(job);
      for (uint64_t step = 0; step < 100; ++step) {
        const std::vector<uint64_t> indices{first + step, first + per_block + step};
        std::vector<uint64_t> words(2);
        array.gather(indices, words);
        EXPECT_EQ(array.get(first + 2 * per_block + step),
                  word_at(first + 2 * per_block + step, 1));
      }
      EXPECT_LE(growth["part_fetches"], 5);
    }
  });
}

TEST(Driven, AHeldPartShowsALaterWriteAndIsNeverTakenForItsBlock) {
  Job job = Job::join();
  const Words array = large_array(job);
  const Results results = job.phase("read and write", [&](Phase& phase) {
    if (job.rank() != 0) return;
    const Growth growth(job);
    for (uint64_t first = 0; first < array.size(); first += 3 * array.records_per_block()) {
      const bool is_probed = first / array.records_per_block() % 20 == 0;
      const Checkout<const uint64_t> held = array.read({first, first + 2});
      if (!is_probed) continue;
      array.set(first + 1, 7);
      EXPECT_EQ(held[0], word_at(first, 1));
      EXPECT_EQ(held[1], 7);
      EXPECT_TRUE(holds(array, {first + 2, array.block_of(first).end}, 1));
    }
    phase.sum("parts", growth["part_fetches"]);
  });
  EXPECT_GT(results.integer("parts"), 20);
}

TEST(SmallReads, ALargeGatherInAnyOrderReadsEachBlockAboutOnce) {
  Job job = Job::join();
  const Words array = large_array(job);
  std::mt19937_64 random(1);
  std::vector<uint64_t> indices(600'000);
  for (uint64_t& index : indices) index = random() % array.size();
  job.phase("gather", [&](Phase&) {
    if (job.rank() != 0) return;
    std::vector<uint64_t> words(indices.size());
    const Growth growth(job);
    array.gather(indices, words);
    for (size_t at = 0; at < words.size(); ++at) ASSERT_EQ(words[at], word_at(indices[at], 1));
    EXPECT_LT(growth["loads"] + growth["part_fetches"], 1.1 * array.chunks().count());
  });
}

TEST(SmallReads, AGatherWithBadInputCopiesNothing) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("small", 10);
  const std::vector<uint64_t> indices{3, 10};
  std::vector<uint64_t> words{5, 5};
  EXPECT_THAT([&] { array.gather(indices, words); }, throws<UsageError>("index 10", "'small'"));
  EXPECT_THAT([&] { array.gather(std::span(indices).first(1), words); },
              throws<UsageError>("1 indices", "2 records"));
  EXPECT_THAT(words, testing::Each(5));
}

}  // namespace
}  // namespace epocharray::test
