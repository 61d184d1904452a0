// What can happen between a write's checkout and its release.
#include <epocharray/epocharray.h>

#include <thread>
#include <vector>

#include "program.h"

namespace epocharray::test {
namespace {

/// Each worker has a part of `array` at version 1. Its cache is full of another array's bytes.
struct Setting {
  Setting() {
    fill(array, mine, 1);
    job.sync();
    flood_cache();
  }
  Setting(const Setting&) = delete;
  Setting& operator=(const Setting&) = delete;
  ~Setting() { job.leave_without_saving(); }
  void flood_cache() { fill(other, part_of(other, job.rank(), job.size()), 9); }

  /// A whole block or a part of one, in the `index`th block of this worker's own.
  Range range(uint64_t index, bool is_whole) const {
    const Range block = array.block_of(mine.begin + index * array.records_per_block());
    return is_whole ? block : Range{block.begin + 3, block.end - 40};
  }
  /// As this worker sees it from its cache, from the replicas, and after the commit.
  void expect_for_good(Range records, uint64_t version) {
    EXPECT_TRUE(holds(array, records, version));
    flood_cache();
    EXPECT_TRUE(holds(array, records, version));
    job.sync();
    flood_cache();
    EXPECT_TRUE(holds(array, records, version));
  }

  Job job = Job::join();
  Words array = array_of_extents(job, "a", 2 * job.size());
  Words other = job.array<uint64_t>("other", job.size() * job.cache_bytes() / 4);
  Range mine = part_of(array, job.rank(), job.size());
};

void scribble(const Checkout<uint64_t>& checkout, Range range, uint64_t version) {
  for (uint64_t i = 0; i < range.size(); ++i) checkout[i] = word_at(range.begin + i, version);
}

TEST(UnreleasedWrites, AReadBesideOneSeesTheOldBytes) {
  Setting s;
  uint64_t index = 0;
  for (const bool is_whole : {true, false}) {
    for (const bool reads_first : {true, false}) {
      for (const bool fetches : {true, false}) {
        const Range range = s.range(index += 2, is_whole);
        auto in = reads_first ? s.array.read(range) : Checkout<const uint64_t>();
        auto out = fetches ? s.array.write(range) : s.array.overwrite(range);
        if (!reads_first) in = s.array.read(range);
        std::reverse_copy(in.begin(), in.end(), out.begin());
        EXPECT_TRUE(holds(s.array, range, 1));
        out.release();
        for (uint64_t i = 0; i < range.size(); ++i) {
          ASSERT_EQ(s.array.get(range.begin + i), word_at(range.end - 1 - i, 1));
          ASSERT_EQ(in[i], word_at(range.end - 1 - i, 1));
        }
      }
    }
  }
}

TEST(UnreleasedWrites, AnOverwriteStartsAsZerosAndWhatIsLeftUnfilledStaysSo) {
  Setting s;
  for (const bool is_whole : {true, false}) {
    const Range range = s.range(is_whole, is_whole);
    for (const auto& checkout : s.array.overwrite_batch({&range, 1})) {
      EXPECT_THAT(std::vector(checkout.begin(), checkout.end()), testing::Each(0U));
    }
    s.array.overwrite(range)[0] = word_at(range.begin, 2);
    EXPECT_TRUE(holds(s.array, {range.begin, range.begin + 1}, 2));
    s.expect_for_good({range.begin + 1, range.end}, 0);
  }
}

TEST(UnreleasedWrites, OneThatAnOverlapUnwindsIsNotWritten) {
  Setting s;
  const Range taken{s.array.size() - 1, s.array.size()};
  if (s.job.rank() == s.job.size() - 1) {
    fill(s.array, taken, 1);
    raise_flag("claimed");
  } else {
    wait_for_flag("claimed");
    const auto hold_and_clash = [&] {
      const auto whole = s.array.overwrite(s.range(0, true));
      const auto part = s.array.overwrite(s.range(1, false));
      s.array.overwrite(taken);
    };
    EXPECT_THROW(hold_and_clash(), Overlap);
  }
  s.expect_for_good(s.mine, 1);
}

TEST(UnreleasedWrites, OneThatADestructorMakesDuringUnwindingIsWritten) {
  Setting s;
  const Range range = s.range(0, false);
  const auto write_at_exit = [&](Setting*) { scribble(s.array.write(range), range, 2); };
  const auto unwind = [&] {
    const std::unique_ptr<Setting, decltype(write_at_exit)> guard(&s, write_at_exit);
    throw std::runtime_error("unwind");
  };
  EXPECT_THROW(unwind(), std::runtime_error);
  s.expect_for_good(range, 2);
}

TEST(UnreleasedWrites, OneThatWasMovedToAnotherThreadIsUnwoundThere) {
  Setting s;
  const Range range = s.range(0, true);
  auto checkout = s.array.write(range);
  std::thread([&] {
    try {
      const auto moved = std::move(checkout);
      scribble(moved, range, 2);
      throw std::runtime_error("unwind");
    } catch (const std::runtime_error&) {
      EXPECT_TRUE(checkout.empty());
    }
  }).join();
  checkout.release();
  s.expect_for_good(range, 1);
}

TEST(UnreleasedWrites, CancellingKeepsThisWorkersEarlierWritesWhereverTheyAre) {
  Setting s;
  enum Earlier { kUnsent, kSent, kDiscarded };
  uint64_t index = 0;
  for (const Earlier earlier : {kUnsent, kSent, kDiscarded}) {
    const Range blocks{s.range(index, true).begin, s.range(index + 4, true).begin};
    earlier == kDiscarded ? s.array.discard(blocks) : fill(s.array, blocks, 2);
    if (earlier == kSent) s.flood_cache();
    for (const bool is_whole : {true, false}) {
      for (const bool fetches : {true, false}) {
        const Range range = s.range(index++, is_whole);
        auto checkout = fetches ? s.array.write(range) : s.array.overwrite(range);
        scribble(checkout, range, 3);
        if (!fetches) s.flood_cache();
        checkout.cancel();
        checkout.release();
      }
    }
    s.expect_for_good(blocks, earlier == kDiscarded ? 0 : 2);
  }
}

TEST(UnreleasedWrites, CancelledBytesStayClaimedButMoveNoExtent) {
  Setting s;
  const Range extent{0, s.array.records_per_extent()};
  const int owner = s.array.home_of(0);
  const int canceller = (owner + 1) % s.job.size();
  if (s.job.rank() == canceller) {
    const Range rest{s.array.block_of(0).end, extent.end};
    auto first = s.array.overwrite(s.array.block_of(0));
    fill(s.array, rest, 1);
    s.flood_cache();
    first.cancel();
    raise_flag("cancelled");
  } else {
    wait_for_flag("cancelled");
    EXPECT_THROW(s.array.set(0, 5), Overlap);
  }
  s.expect_for_good(extent, 1);
  EXPECT_EQ(s.array.home_of(0), owner);
}

TEST(UnreleasedWrites, AnotherWriteOfTheSameBytesIsRefused) {
  Setting s;
  const Range range = s.range(1, false);
  const Range last{range.end - 1, range.end + 1};
  const std::vector<uint64_t> all(s.mine.size(), 7);
  const auto refusal = throws<UsageError>("'a'", "release or cancel");
  auto held = s.array.write(range);
  scribble(held, range, 2);
  EXPECT_THAT([&] { s.array.write(last); }, refusal);
  EXPECT_THAT([&] { s.array.overwrite_batch({&last, 1}); }, refusal);
  EXPECT_THAT([&] { s.array.set(range.begin, 7); }, refusal);
  EXPECT_THAT([&] { s.array.put(s.mine.begin, all); }, refusal);
  EXPECT_THAT([&] { s.array.discard(s.mine); }, refusal);
  EXPECT_TRUE(holds(s.array, s.mine, 1));
  fill(s.array, {range.begin - 1, range.begin}, 2);
  fill(s.array, {range.end, range.end + 1}, 2);
  held.release();
  s.expect_for_good({range.begin - 1, range.end + 1}, 2);
}

TEST(UnreleasedWrites, OverlappingOnesOfOneBatchShareTheirBytes) {
  Setting s;
  const Range block = s.range(0, true);
  const Range one{block.begin + 5, block.begin + 6};
  const Range ranges[] = {one, block, one};
  for (const auto& checkout : s.array.write_batch(ranges)) {
    for (uint64_t& word : checkout) ++word;
  }
  s.job.sync();
  EXPECT_EQ(s.array.get(one.begin), word_at(one.begin, 1) + 3);
  EXPECT_EQ(s.array.get(one.end), word_at(one.end, 1) + 1);
}

TEST(UnreleasedWrites, PartsBeyondTheReserveTakeFramesAndGiveThemBack) {
  Setting s;
  const uint64_t frames = s.job.pinnable_bytes() / s.job.block_bytes();
  const Range mine = part_of(s.other, s.job.rank(), s.job.size());
  std::vector<Checkout<uint64_t>> held;
  const auto hold_all = [&] {
    for (Range block = s.other.block_of(mine.begin);; block = s.other.block_of(block.end)) {
      held.push_back(s.other.write({block.begin + 1, block.end}));
    }
  };
  EXPECT_THROW(hold_all(), CacheExhausted);
  EXPECT_GT(held.size(), frames / 2);
  held.clear();
  const Range all_frames{mine.begin, mine.begin + frames * s.other.records_per_block()};
  EXPECT_NO_THROW(s.other.write_batch({&all_frames, 1}));
  s.job.sync();
  EXPECT_TRUE(holds(s.other, mine, 9));
}

TEST(UnreleasedWrites, RecordsKeepTheirAlignment) {
  struct alignas(256) Wide {
    char bytes[256];
  };
  Job job = Job::join();
  const auto bytes = job.array<char>("bytes", 1000);
  const auto wide = job.array<Wide>("wide", 1000);
  const uint64_t index = job.rank() + 1;
  const auto odd = bytes.write({3 * index, 3 * index + 3});
  EXPECT_EQ(reinterpret_cast<uintptr_t>(odd.data()) % 64, 3 * index);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(wide.write({index, index + 1}).data()) % 256, 0U);
  job.leave_without_saving();
}

TEST(UnreleasedWrites, AWholeBlockThatIsHeldRefusesTheSync) {
  Setting s;
  auto held = s.array.overwrite(s.range(0, true));
  EXPECT_THAT([&] { s.job.sync(); }, throws<UsageError>("checkouts still held"));
  held.cancel();
  s.expect_for_good(s.mine, 1);
}

TEST(UnreleasedWrites, TheyMayOutliveAShrinkOrADropOfTheirArray) {
  Setting s;
  const Range kept = s.range(0, true);
  const uint64_t size = s.array.size();
  const uint64_t cut = s.array.records_per_block() / 2;
  {
    auto whole = s.array.overwrite(kept);
    const Range beyond = s.range(1, false);
    auto part = s.array.write(beyond);
    auto dropped =
        s.other.overwrite(s.other.block_of(part_of(s.other, s.job.rank(), s.job.size()).begin));
    s.array.resize(cut);
    s.other.drop();
    scribble(whole, kept, 2);
    scribble(part, beyond, 2);
  }
  s.job.sync();
  s.array.resize(size);
  EXPECT_TRUE(holds(s.array, {0, cut}, 2));
  EXPECT_TRUE(holds(s.array, {cut, size}, 0));
  s.job.sync();
}

TEST(UnreleasedWrites, APutMayCopyFromAReadOfTheRecordsThatItReplaces) {
  Setting s;
  for (const bool is_whole : {true, false}) {
    const Range range = s.range(is_whole ? 0 : 2, is_whole);
    s.array.put(range.begin + 7, s.array.read(range).span());
    for (uint64_t index = range.begin; index < range.end; ++index) {
      ASSERT_EQ(s.array.get(index + 7), word_at(index, 1));
    }
  }
}

TEST(UnreleasedWrites, CProgramsCancelThemToo) {
  ea_job* job = nullptr;
  ea_array* array = nullptr;
  ASSERT_EQ(ea_join(&job), EA_OK);
  ASSERT_EQ(ea_create(job, "a", 100, sizeof(int), "", &array), EA_OK);
  const uint64_t index = ea_rank(job);
  int value = 1;
  ASSERT_EQ(ea_put(array, index, index + 1, &value), EA_OK);
  ea_checkout* checkout = nullptr;
  void* data = nullptr;
  EXPECT_EQ(ea_check_out(array, index, index + 1, ea_intent(3), &checkout, &data), EA_USAGE_ERROR);
  ASSERT_EQ(ea_check_out(array, index, index + 1, EA_OVERWRITE, &checkout, &data), EA_OK);
  *static_cast<int*>(data) = 2;
  ea_cancel(checkout);
  ASSERT_EQ(ea_sync(job), EA_OK);
  ASSERT_EQ(ea_get(array, index, index + 1, &value), EA_OK);
  EXPECT_EQ(value, 1);
  ea_close(array);
  EXPECT_EQ(ea_leave(job), EA_OK);
}

}  // namespace
}  // namespace epocharray::test
