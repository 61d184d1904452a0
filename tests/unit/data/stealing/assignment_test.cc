#include "data/stealing/assignment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace epocharray {
namespace {

using testing::ElementsAre;
using Home = std::function<int(uint64_t)>;

/// The rank of each item, after checking that it has exactly one and that all agree on the digest.
std::vector<int> ranks_of(uint64_t count, const Home& home, int size) {
  std::vector<int> ranks(count, -1);
  for (int rank = 0; rank < size; ++rank) {
    const Assignment assignment = assign_items(count, home, rank, size);
    EXPECT_EQ(assignment.digest, assign_items(count, home, 0, size).digest);
    for (const Range range : assignment.items) {
      for (uint64_t item = range.begin; item < range.end; ++item) {
        EXPECT_EQ(std::exchange(ranks.at(item), rank), -1);
      }
    }
  }
  EXPECT_EQ(std::ranges::count(ranks, -1), 0);
  return ranks;
}

TEST(Assignments, ItemsWithoutHomesGoOutInEvenRuns) {
  EXPECT_THAT(ranks_of(7, nullptr, 3), ElementsAre(0, 0, 0, 1, 1, 2, 2));
  EXPECT_THAT(ranks_of(
                  7, [](uint64_t) { return -1; }, 3),
              ElementsAre(0, 0, 0, 1, 1, 2, 2));
  EXPECT_THAT(ranks_of(1, nullptr, 3), ElementsAre(0));
  EXPECT_EQ(assign_items(UINT64_MAX, nullptr, 2, 3).items.back().end, UINT64_MAX);
}

TEST(Assignments, ItemsStayAtHomeAndTheHomelessFillUpTheRest) {
  const int homes[] = {2, 2, -1, 0, 99, -1};
  EXPECT_THAT(ranks_of(
                  6, [&](uint64_t item) { return homes[item]; }, 3),
              ElementsAre(2, 2, 0, 0, 1, 1));
}

TEST(Assignments, EachItemGoesToOneWorkerAndNoneGetsFarMoreThanItsShare) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    const int size = 1 + random() % 9;
    const int popular = 1 + random() % size;
    std::vector<int> homes(random() % 100);
    for (int& home : homes) home = int(random() % (popular + 1)) - 1;
    const auto ranks = ranks_of(
        homes.size(), [&](uint64_t item) { return homes[item]; }, size);
    for (int rank = 0; rank < size; ++rank) {
      ASSERT_LE(std::ranges::count(ranks, rank), 1.5 * std::ceil(double(homes.size()) / size));
    }
  }
}

std::vector<int> ranks_by_machine(uint64_t count, const Home& home,
                                  const std::vector<int>& starts) {
  std::vector<int> ranks(count, -1);
  for (int rank = 0; rank < starts.back(); ++rank) {
    for (const Range range : assign_by_machine(count, home, rank, starts).items) {
      for (uint64_t item = range.begin; item < range.end; ++item) {
        EXPECT_EQ(std::exchange(ranks.at(item), rank), -1);
      }
    }
  }
  EXPECT_EQ(std::ranges::count(ranks, -1), 0);
  return ranks;
}

TEST(Assignments, AMachinesWorkersTakeTurnsWithinItsRun) {
  EXPECT_THAT(ranks_by_machine(10, nullptr, {0, 3, 5}), ElementsAre(0, 1, 2, 0, 1, 2, 3, 4, 3, 4));
  EXPECT_THAT(ranks_by_machine(6, nullptr, {0, 2, 4}), ElementsAre(0, 1, 1, 2, 3, 3));
  EXPECT_NE(assign_by_machine(6, nullptr, 0, std::array{0, 2}).digest,
            assign_items(6, nullptr, 0, 2).digest);
}

TEST(Assignments, ByMachineTooEachItemGoesToOneWorker) {
  std::mt19937 random(2);
  for (int round = 0; round < 300; ++round) {
    std::vector<int> starts{0};
    for (int more = 1 + random() % 4; more > 0; --more)
      starts.push_back(starts.back() + 1 + random() % 4);
    std::vector<int> homes(random() % 100);
    for (int& home : homes) home = int(random() % 5) - 1;
    ranks_by_machine(
        homes.size(), [&](uint64_t item) { return homes[item]; }, starts);
    ranks_by_machine(homes.size(), nullptr, starts);
  }
}

TEST(Assignments, TheDigestShowsWorkersThatDescribeTheItemsDifferently) {
  const auto all_at = [](int rank) { return [rank](uint64_t) { return rank; }; };
  EXPECT_NE(assign_items(5, nullptr, 0, 2).digest, assign_items(6, nullptr, 0, 2).digest);
  EXPECT_NE(assign_items(5, all_at(0), 0, 2).digest, assign_items(5, all_at(1), 0, 2).digest);
}

}  // namespace
}  // namespace epocharray
