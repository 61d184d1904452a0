#include "data/fetch/hot_blocks.h"

#include <gtest/gtest.h>

#include <map>

#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr BlockId kBlock{7};

class HotBlocksTest : public testing::Test {
 protected:
  /// The first `requesters` workers ask, evenly over `period`. Counts the copies that each worker
  /// sends, with the replica as WorkerId::none.
  std::map<WorkerId, int> ask_in_turn(int requesters, Duration period) {
    std::map<WorkerId, int> copies;
    for (int rank = 0; rank < requesters; ++rank) {
      now_ += period / requesters;
      ++copies[hot_.route(kBlock, roster_.members()[rank].id, now_).value_or(WorkerId::none)];
    }
    return copies;
  }

  const Roster roster_{running_record(registrations_of(100, 10))};
  HotBlocks hot_{roster_};
  Time now_{};
};

TEST_F(HotBlocksTest, NobodySendsMoreThanAFewCopiesHoweverManyAsk) {
  for (const auto& [sender, copies] : ask_in_turn(1000, 100ms)) {
    EXPECT_LE(copies, HotBlocks::kFanOut);
  }
}

TEST_F(HotBlocksTest, RequestersThatKeepEvictingTheBlockServeEachOther) {
  ask_in_turn(1000, 3s);
  for (int round = 0; round < 20; ++round) EXPECT_EQ(ask_in_turn(1000, 3s)[WorkerId::none], 0);
}

TEST_F(HotBlocksTest, RequestersThatAskAgainAtOnceCostTheReplicaOneCopy) {
  ask_in_turn(1000, 100ms);
  EXPECT_EQ(ask_in_turn(1000, 100ms)[WorkerId::none], 1);
}

TEST_F(HotBlocksTest, AFewWorkersAreAlwaysServedDirectly) {
  for (int round = 0; round < 20; ++round) EXPECT_EQ(ask_in_turn(8, 3s)[WorkerId::none], 8);
}

TEST_F(HotBlocksTest, OnlyRequestsInQuickSuccessionAreAStampede) {
  for (int request = 0; request < 100; ++request) {
    EXPECT_FALSE(hot_.note_request(kBlock, now_ += 20ms));
  }
  now_ += 1s;
  for (int request = 0; request < 100; ++request) {
    EXPECT_EQ(hot_.note_request(kBlock, now_ += 1ms), request >= HotBlocks::kFanOut);
  }
}

TEST_F(HotBlocksTest, LateRequestersFollowTheOthersDownTheTreeForAWhile) {
  for (int request = 0; request < HotBlocks::kFanOut; ++request) hot_.note_request(kBlock, now_);
  hot_.note_child(kBlock, now_);
  EXPECT_TRUE(hot_.note_request(kBlock, now_ += 200ms));
  EXPECT_FALSE(hot_.note_request(kBlock, now_ += 2s));
}

}  // namespace
}  // namespace epocharray
