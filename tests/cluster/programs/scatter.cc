// Records written in any order, by `scatter` or one at a time.
#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <vector>

#include "program.h"

namespace epocharray::test {
namespace {

/// This worker's share of a permutation of all indices.
std::vector<uint64_t> dealt_at_random(const Job& job, uint64_t size) {
  std::vector<uint64_t> all(size);
  std::iota(all.begin(), all.end(), 0);
  std::ranges::shuffle(all, std::mt19937_64(size));
  return {all.begin() + size * job.rank() / job.size(),
          all.begin() + size * (job.rank() + 1) / job.size()};
}

void scatter(const Words& array, std::span<const uint64_t> indices, uint64_t version,
             size_t batch = SIZE_MAX) {
  for (std::vector<uint64_t> words; !indices.empty(); indices = indices.subspan(words.size())) {
    words.resize(std::min(batch, indices.size()));
    for (size_t at = 0; at < words.size(); ++at) words[at] = word_at(indices[at], version);
    array.scatter(indices.first(words.size()), words);
  }
}

TEST(Scatter, EachWorkerSeesItsOwnRecordsAtOnceAndAllAfterTheSync) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", job.size() * job.cache_bytes() / 4);
  const std::vector<uint64_t> own = dealt_at_random(job, array.size());
  std::vector<bool> is_own(array.size());
  for (const uint64_t index : own) is_own[index] = true;
  const Growth growth(job);
  for (const auto& [version, batch] : {std::pair<uint64_t, size_t>{1, 3000}, {2, SIZE_MAX}}) {
    scatter(array, own, version, batch);
    for (uint64_t index = 0; index < array.size(); index += 997) {
      ASSERT_EQ(array.get(index), word_at(index, is_own[index] ? version : version - 1));
    }
    job.sum("runs", growth["log_runs_spilled"]);
    job.sum("lists", growth["claim_lists_asked"]);
    const Results results = job.sync();
    EXPECT_GT(results.integer("runs"), 0);
    EXPECT_GT(results.integer("lists"), 0);
    EXPECT_TRUE(holds(array, all_of(array), version));
  }
  // One for each other worker and call, however many extents a call touches.
  EXPECT_LT(growth["claim_round_trips"], (own.size() / 3000 + 50) * job.size());
}

/// Inverts a permutation that fills a block, with a read checkout of it as one of the arguments.
void invert_in_place(bool reads_indices) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", job.block_bytes() / sizeof(uint64_t));
  std::vector<uint64_t> ascending(array.size());
  std::iota(ascending.begin(), ascending.end(), 0);
  std::vector<uint64_t> order = ascending;
  std::ranges::shuffle(order, std::mt19937_64(1));
  if (job.rank() == 0) array.put(0, reads_indices ? order : ascending);
  job.sync();
  if (job.rank() == 0) {
    const auto held = array.read(all_of(array));
    array.scatter(reads_indices ? held.span() : order, reads_indices ? ascending : held.span());
  }
  job.sync();
  for (const uint64_t index : ascending) ASSERT_EQ(array.get(order[index]), index);
}

TEST(Scatter, TheRecordsMayLieInACheckoutOfTheirTarget) { invert_in_place(false); }

/// It takes a block of more indices than are sorted at once.
TEST(Driven, ScatterWithIndicesInACheckoutOfTheirTarget) { invert_in_place(true); }

/// Every part of the batch waits for a recall.
TEST(Driven, ScatterIntoManyExtentsOfAnotherWriter) {
  constexpr uint64_t kExtents = 60'000;
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", kExtents);
  std::vector<uint64_t> indices;
  for (uint64_t extent = 0; extent < kExtents; ++extent) {
    indices.push_back(extent * array.records_per_extent() + job.rank());
  }
  if (job.rank() == 0) {
    for (const uint64_t index : indices) array.set(index, 1);
    raise_flag("written");
  } else {
    wait_for_flag("written");
    array.scatter(indices, indices);
  }
  job.sync();
}

TEST(Scatter, OfRepeatedIndicesTheLastWins) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 1000 * job.size());
  const uint64_t first = 1000 * job.rank();
  std::vector<uint64_t> indices(200'000);
  std::vector<uint64_t> positions(indices.size());
  std::iota(positions.begin(), positions.end(), 0);
  for (const uint64_t position : positions) indices[position] = first + position * 7 % 1000;
  for (const size_t count : {size_t{5000}, indices.size()}) {
    array.scatter(std::span(indices).first(count), std::span(positions).first(count));
    job.sync();
    for (size_t position = count - 1000; position < count; ++position) {
      ASSERT_EQ(array.get(indices[position]), position);
    }
  }
}

TEST(Scatter, OneThatIsRefusedLeavesNoTrace) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "shared", 40);
  std::vector<uint64_t> even;
  for (uint64_t index = 0; index < array.size(); index += 2) even.push_back(index);
  const uint64_t taken = even.back();
  if (job.rank() == 0) {
    array.set(taken, word_at(taken, 2));
    raise_flag("claimed");
  } else if (job.rank() == 1) {
    wait_for_flag("claimed");
    const auto refusal = throws<Overlap>("'shared'", std::to_string(taken), "rank 0");
    EXPECT_THAT([&] { scatter(array, even, 1); }, refusal);
    EXPECT_THAT([&] { scatter(array, std::span(even).last(100), 1); }, refusal);
    EXPECT_TRUE(holds(array, all_of(array), 0));
    raise_flag("refused");
  } else if (job.rank() == 2) {
    wait_for_flag("refused");
    fill(array, {0, taken}, 2);
  }
  job.sync();
  EXPECT_TRUE(holds(array, {0, taken + 1}, 2));
}

TEST(Scatter, OfWorkersThatWantTheSameRecordsAtOnceExactlyOneGetsThem) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 40);
  std::vector<uint64_t> indices;
  for (uint64_t index = 0; index < array.size(); index += 1001) indices.push_back(index);
  for (int round = 0; round < 10; ++round) {
    job.sync();
    try {
      scatter(array, indices, job.rank() + 1);
      job.sum("winners", 1);
      job.sum("version", job.rank() + 1);
    } catch (const Overlap&) {
    }
    const Results results = job.sync();
    ASSERT_EQ(results.integer("winners"), 1);
    for (const uint64_t index : {indices.front(), indices.back()}) {
      ASSERT_EQ(array.get(index), word_at(index, results.integer("version")));
    }
  }
}

TEST(Scatter, BadInputSaysWhatIsWrongAndChangesNothing) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 100'000);
  if (job.rank() == 0) {
    const std::vector<uint64_t> values = {1, 2, 3};
    const auto with = [&](std::vector<uint64_t> indices) {
      return [&, indices] { array.scatter(indices, values); };
    };
    EXPECT_THAT(with({5, 100'000, 7}), throws<UsageError>("100000", "position 1", "'a'"));
    EXPECT_THAT(with({5, 7}), throws<UsageError>("2 indices", "3 records"));
    auto held = array.write({90'000, 90'001});
    EXPECT_THAT(with({5, 90'000, 7}), throws<UsageError>("release or cancel"));
    array.scatter({}, {});
    raise_flag("refused");
  } else if (job.rank() == 1) {
    wait_for_flag("refused");
    fill(array, {0, 10}, 0);
  }
  job.sync();
  EXPECT_TRUE(holds(array, all_of(array), 0));
}

TEST(Scatter, ItMixesWithOtherWritesInTheirOrderAndNeedsNoFrame) {
  using Odd = std::array<uint8_t, 1000>;
  Job job = Job::join();
  const auto array = job.array<Odd>("odd", 2000 * job.size());
  const Range mine = part_of(array, job.rank(), job.size());
  std::vector<Odd> model(mine.size());
  std::mt19937_64 random(job.rank());
  for (int step = 1; step < 250; ++step) {
    std::vector<Odd> records(1 + random() % 40);
    for (Odd& record : records) record.fill(static_cast<uint8_t>(random()));
    const uint64_t first = random() % (mine.size() - records.size());
    if (step % 3 == 0) {
      std::vector<uint64_t> indices;
      for (const Odd& record : records) {
        indices.push_back(mine.begin + random() % (step % 2 == 0 ? 50 : mine.size()));
        model[indices.back() - mine.begin] = record;
      }
      const Scratch all_frames = step % 30 == 0 ? job.scratch(job.pinnable_bytes()) : nullptr;
      array.scatter(indices, records);
    } else if (step % 3 == 1) {
      array.put(mine.begin + first % 100, records);
      std::ranges::copy(records, model.begin() + first % 100);
    } else {
      array.discard({mine.begin + first % 100, mine.begin + first % 100 + records.size()});
      std::fill_n(model.begin() + first % 100, records.size(), Odd{});
    }
  }
  for (int pass = 0; pass < 2; ++pass) {
    std::vector<Odd> seen(mine.size());
    array.get(mine.begin, seen);
    EXPECT_TRUE(seen == model);
    job.sync();
  }
}

TEST(SingleWrites, InRandomOrderEachCostsAtMostOneRoundTripAndNoSweepOfTheClaims) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 2);
  const std::vector<uint64_t> own = dealt_at_random(job, array.size());
  const Growth growth(job);
  for (int pass = 0; pass < 2; ++pass) {
    for (const uint64_t index : own) array.set(index, word_at(index, 1));
  }
  EXPECT_LE(growth["claim_round_trips"], own.size());
  EXPECT_EQ(growth["claim_sweeps"], 0U);
  job.sync();
  EXPECT_TRUE(holds(array, all_of(array), 1));
}

TEST(SingleWrites, InAStretchOfOnesOwnTheyNeedFewRoundTripsInAnyOrder) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 3000 * job.size());
  const Range mine = part_of(array, job.rank(), job.size());
  std::vector<uint64_t> own(mine.size());
  std::iota(own.rbegin(), own.rend(), mine.begin);
  for (const uint64_t version : {1, 2}) {
    job.sync();
    const Growth growth(job);
    for (const uint64_t index : own) array.write({index, index + 1})[0] = word_at(index, version);
    EXPECT_LT(growth["claim_round_trips"], own.size() / 10);
    job.sync();
    EXPECT_TRUE(holds(array, all_of(array), version));
    std::ranges::shuffle(own, std::mt19937_64(job.rank()));
  }
}

}  // namespace
}  // namespace epocharray::test
