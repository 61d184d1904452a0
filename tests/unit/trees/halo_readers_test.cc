// Which machine gets the backup of each extent of a bucket.
#include "trees/sort/halo_readers.h"

#include <gtest/gtest.h>

#include <random>

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kExtentPoints = 20'000;
constexpr std::uint64_t kFirstRecord = 3 * kExtentPoints + 7'000;

/// Uniform points in a bucket that is four times as long as it is wide.
class HaloReadersTest : public testing::Test {
 protected:
  HaloReadersTest() {
    std::mt19937_64 random(1);
    std::uniform_real_distribution<double> uniform;
    std::vector<Point> points(12 * kExtentPoints);
    for (std::uint64_t id = 0; Point & point : points) {
      point = {id++, {4 * uniform(random), uniform(random), uniform(random)}};
    }
    std::vector<std::uint64_t> workspace(points.size() * LocalTree::kWorkspaceWords);
    LocalTree().build(
        points, workspace, {.leaf_points = 256},
        [&](std::span<const Point> leaf) {
          sorted_.insert(sorted_.end(), leaf.begin(), leaf.end());
        },
        1,
        [&](std::span<const LocalTree::Cell> cells) {
          EXPECT_TRUE(sorted_.empty());
          cells_.assign(cells.begin(), cells.end());
        });
  }

  std::vector<Home> homes(const HaloReaders::ReaderAt& reader_at) const {
    return HaloReaders(cells_, reader_at)
        .of_extents({kFirstRecord, kFirstRecord + sorted_.size()}, kExtentPoints);
  }

  std::vector<Point> sorted_;
  std::vector<LocalTree::Cell> cells_;
};

TEST_F(HaloReadersTest, TheCellsTellWhereTheSortedPointsWillLie) {
  std::uint64_t next = 0;
  for (const LocalTree::Cell& cell : cells_) {
    ASSERT_EQ(cell.points.begin, std::exchange(next, cell.points.end));
    const Box exact = box_of(std::span(sorted_).subspan(cell.points.begin, cell.points.size()));
    Box both = exact;
    both.include(cell.box);
    EXPECT_EQ(both.squared_diagonal(), exact.squared_diagonal());
    EXPECT_GT(cell.box.squared_diagonal(), exact.squared_diagonal() / 4);
  }
  EXPECT_EQ(next, sorted_.size());
}

TEST_F(HaloReadersTest, ThePointsAlongAFaceGoToTheMachineAcrossIt) {
  std::vector<int> ranks(sorted_.size(), -1);
  const auto reader_at = [](const Position& position) {
    return position[0] < 0 ? 10 : position[0] > 4 ? 20 : std::optional<int>();
  };
  for (const auto [range, rank, writer_keeps_backup] : homes(reader_at)) {
    EXPECT_EQ(range.begin / kExtentPoints, (range.end - 1) / kExtentPoints);
    std::fill_n(&ranks[range.begin - kFirstRecord], range.size(), rank);
  }
  for (std::size_t i = 0; i < sorted_.size(); ++i) {
    const double x = sorted_[i].position[0];
    if (x < 0.1 || x > 3.9) {
      ASSERT_EQ(ranks[i], x < 2 ? 10 : 20);
    }
  }
  EXPECT_TRUE(homes([](const Position&) { return std::nullopt; }).empty());
}

TEST_F(HaloReadersTest, ALargeFaceCountsForMoreThanASmallOne) {
  const auto reader_at = [](const Position& position) {
    return position[1] < 0 ? 10 : position[0] > 4 ? 20 : std::optional<int>();
  };
  const std::vector<Home> found = homes(reader_at);
  EXPECT_GT(std::ranges::count(found, 10, &Home::rank),
            2 * std::ranges::count(found, 20, &Home::rank));
}

}  // namespace
}  // namespace epocharray::trees
