#include "storage/spill/extent_table.h"

#include <random>

#include "epocharray/errors.hpp"
#include "unit/storage/store/simulated_store.h"

namespace epocharray {
namespace {

struct Text {
  std::string bytes;

  size_t heap_bytes() const { return bytes.size(); }
  std::string pack() const { return bytes; }
  static Text unpack(std::string_view packed) { return {std::string(packed)}; }
};

class ExtentTableTest : public store::SimulatedStore {
 protected:
  void make_table(size_t memory_bytes, size_t allowed_bytes = 0) {
    spill.emplace(context, *store, buffers);
    allowance.emplace(context, cache, store::kTestBlockBytes, allowed_bytes, scope);
    table.emplace(
        TableSpace{context, *spill, scope, memory_bytes, store::kTestBlockBytes, *allowance});
  }

  Task<> exchange(ExtentId extent, std::string& bytes) {
    const auto text = co_await table->open(extent);
    std::swap(text->bytes, bytes);
  }
  std::string put(ExtentId extent, std::string bytes) {
    wait(exchange(extent, bytes));
    return bytes;
  }

  Context context{loop};
  BufferPool buffers{loop, 1, store::kTestBlockBytes};
  Cache cache{loop, 256, store::kTestBlockBytes};
  std::optional<SpillArea> spill;
  std::optional<HeapAllowance> allowance;
  std::optional<ExtentTable<Text>> table;
  Scope scope;
};

TEST_F(ExtentTableTest, ItIsAnOrderedMapHoweverLittleOfItFitsInMemory) {
  make_table(16 << 10);
  std::mt19937_64 random(1);
  std::map<ExtentId, std::string> model;
  for (int step = 0; step < 20'000; ++step) {
    const ExtentId extent{random() % 3 << 40 | random() % 500};
    // Erased ones, equal neighbours, and some that are longer than a block.
    const size_t size =
        random() % 100 == 0 ? random() % (3 * store::kTestBlockBytes) : random() % 3;
    const std::string bytes(size, static_cast<char>('a' + random() % 2));
    ASSERT_TRUE(model[extent].empty() || table->may_contain(extent));
    ASSERT_EQ(put(extent, bytes), std::exchange(model[extent], bytes));
  }
  std::erase_if(model, [](const auto& entry) { return entry.second.empty(); });
  std::map<ExtentId, std::string> found;
  for (auto extent = wait(table->first_from({})); extent;
       extent = wait(table->first_from(next(*extent)))) {
    if (const std::string bytes = put(*extent, ""); !bytes.empty()) found[*extent] = bytes;
  }
  EXPECT_EQ(found, model);
  EXPECT_GT(context.counters[Counter::claim_blocks_read], 1000U);
}

TEST_F(ExtentTableTest, EqualNeighboursTakeTwoBytesEach) {
  make_table(100 << 10);
  for (uint64_t extent = 0; extent < 20'000; ++extent) put(ExtentId{extent}, "the whole extent");
  EXPECT_GT(context.counters[Counter::claim_sweeps], 0U);
  EXPECT_EQ(context.counters[Counter::claim_blocks_spilled], 0U);
}

TEST_F(ExtentTableTest, OnlyATableThatComesBackToItsRecordsBorrowsFromTheCache) {
  make_table(16 << 10, 1 << 20);
  const auto visit_all = [&] {
    for (uint64_t extent = 0; extent < 100; ++extent) put(ExtentId{extent}, std::string(1000, 'a'));
  };
  visit_all();
  EXPECT_EQ(cache.lent_frames(), 0U);
  visit_all();
  visit_all();
  const uint64_t sweeps = context.counters[Counter::claim_sweeps];
  visit_all();
  EXPECT_EQ(context.counters[Counter::claim_sweeps], sweeps);

  cache.exhausted().notify_all();
  wait(sleep(loop, std::chrono::milliseconds(1)));
  EXPECT_EQ(cache.lent_frames(), 0U);
  EXPECT_EQ(put(ExtentId{100}, "new"), "");
  EXPECT_GT(context.counters[Counter::claim_sweeps], sweeps);
}

// A record shrinks when its lock-ahead ends.
TEST_F(ExtentTableTest, WhoeverWaitsForASweepGoesOnIfItIsNotNeededAfterAll) {
  make_table(16 << 10);
  put(ExtentId{1}, "known");
  std::string large(32 << 10, 'a'), late = "late";
  TaskGroup all(loop);
  all.spawn(exchange(ExtentId{1}, large));
  all.spawn(exchange(ExtentId{2}, late));
  all.spawn(exchange(ExtentId{1}, large));
  ASSERT_EQ(late, "late") << "it must have had to wait";
  wait(all.wait());
  EXPECT_EQ(put(ExtentId{2}, ""), "late");
}

}  // namespace
}  // namespace epocharray
