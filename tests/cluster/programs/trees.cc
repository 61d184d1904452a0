// Trees in arrays, on caches so small that there are dozens of buckets. Every worker keeps all of
// the points in memory too, as the model.
#include <unistd.h>

#include <cmath>
#include <csignal>

#include "dataflow/passes/thread_scratch.h"
#include "program.h"
#include "trees/generate.h"
#include "trees/knn/knn.h"
#include "trees/memory_tree.h"
#include "trees/motion.h"
#include "trees/motion/step_passes.h"
#include "trees/pair_counts.h"
#include "trees/point_results.h"
#include "trees/sort/sort_plan.h"

namespace epocharray::test {
namespace {

using namespace trees;

constexpr uint64_t kPoints = 30'000;
constexpr int kNeighbours = 4;

/// The sum of the ids, which shows whether every summary covers exactly its node's points.
class IdSums : public Summarizer {
 public:
  size_t summary_bytes() const override { return sizeof(uint64_t); }
  void of_leaf(const Node&, std::span<const Point> points, std::byte* out) const override {
    uint64_t sum = 0;
    for (const Point& point : points) sum += point.id;
    std::memcpy(out, &sum, sizeof(sum));
  }
  void of_parent(const Node&, Child first, Child second, std::byte* out) const override {
    const uint64_t sum = read(first.summary) + read(second.summary);
    std::memcpy(out, &sum, sizeof(sum));
  }
  static uint64_t read(const std::byte* summary) {
    uint64_t sum = 0;
    std::memcpy(&sum, summary, sizeof(sum));
    return sum;
  }
};

class Trees : public testing::Test {
 protected:
  using Steer = std::function<Velocity(const Point&)>;

  void build(
      const std::function<void(Point&)>& place = [](Point&) {}, const PointOrigin& origin = {}) {
    Generator(Distribution::uniform, model_.size(), 1).fill(0, model_);
    std::ranges::for_each(model_, place);
    const auto source = [&](uint64_t first, std::span<Point> into) {
      std::copy_n(&model_[first], into.size(), into.begin());
    };
    tree_ = build_tree(job_, load_points(job_, "points", model_.size(), source, origin),
                       {64, &id_sums_}, next_dt_, life_);
    ASSERT_GT(tree_.buckets.count(), 10);
    expect_tree_is_model();
  }

  /// Every step has a `dt` of 1. It also counts its kicks in each point's `user`.
  Motion move(Then then, const Steer& steer) {
    const auto kick = [&](const Batch& batch, std::span<ActivePoint> active) {
      for (auto& [i, state] : active) {
        state.velocity = steer(batch.points[i]);
        state.user += 1;
      }
      batch.phase.sum("kicked", active.size());
    };
    const Motion motion = kick_and_drift(job_, "move", tree_, {1, then, next_dt_}, kick);
    EXPECT_EQ(motion.results.integer("kicked", Reduce::sum), model_.size());
    for (Point& point : model_) {
      point.velocity = steer(point);
      point.user += 1;
      drift(point, 1);
    }
    return motion;
  }

  enum Way { kOnePass, kTwoPasses, kFullSort };

  /// Blocks of one page can't be compressed, so the disks then have no room for one pass.
  Way predicted() const { return job_.block_bytes() > 4096 ? kOnePass : kTwoPasses; }

  Way step(const Steer& steer) {
    const Buckets before = tree_.buckets;
    const Motion motion = move(Then::rebuild, steer);
    tree_ = rebuild(job_, motion);
    expect_tree_is_model();
    bool has_same_planes = false;
    job_.phase("compare the planes", [&](Phase&) {
      try {
        has_same_planes = !before.planes_of(0).empty();
      } catch (const UsageError&) {  // They were dropped.
      }
    });
    if (!has_same_planes) return kFullSort;
    return motion.step->next ? kOnePass : kTwoPasses;
  }

  void store_neighbours() {
    store_neighbourhoods(job_, tree_, kNeighbours);
    MemoryTree whole(model_, {});
    const auto search = NeighbourSearch::make({.k = kNeighbours});
    search->run(whole.nodes(), whole.points(), whole);
    for (size_t i = 0; i < model_.size(); ++i) {
      model_[whole.points()[i].id].neighbourhood = neighbourhood_of(search->neighbours(i));
    }
  }

  void expect_model(std::vector<Point> points) const {
    std::ranges::sort(points, {}, &Point::id);
    EXPECT_EQ(std::memcmp(points.data(), model_.data(), model_.size() * sizeof(Point)), 0);
  }

  void expect_tree_is_model() {
    job_.phase("look", [&](Phase& phase) {
      phase.for_each(1, [&](uint64_t) {
        std::vector<Point> points(model_.size());
        tree_.get(0, points);
        expect_model(points);
        EXPECT_EQ(expect_subtree(0, points), (Range{0, model_.size()}));
      });
    });
  }

  Range expect_subtree(uint64_t index, std::span<const Point> points) const {
    Node node;
    std::byte summary[sizeof(uint64_t)];
    tree_.nodes.get(index, {&node, 1}, summary);
    Box box;
    uint64_t ids = 0;
    for (const Point& point : points.subspan(node.points.begin, node.points.size())) {
      box.include(point.position);
      ids += point.id;
    }
    EXPECT_TRUE(!node.points.empty() && box.low == node.box.low && box.high == node.box.high);
    EXPECT_EQ(IdSums::read(summary), ids);
    if (node.is_leaf()) return node.points;
    const Range first = expect_subtree(node.children, points);
    const Range second = expect_subtree(node.children + 1, points);
    EXPECT_TRUE(first.end == second.begin && node.points == (Range{first.begin, second.end}));
    return node.points;
  }

  Job job_ = Job::join();
  std::optional<double> next_dt_;
  std::optional<ShortLife> life_;
  IdSums id_sums_;
  std::vector<Point> model_ = std::vector<Point>(kPoints);
  Tree tree_;
};

Velocity nudge(const Point& point) { return {point.id % 2 ? 0.01f : -0.01f, 0.005f, 0}; }
Velocity scatter(const Point& point) { return {0, point.id % 2 ? 5.f : -5.f, 0}; }

TEST_F(Trees, SmallStepsMoveOnlyTheMigrantsAndKeepResults) {
  build();
  store_neighbours();
  EXPECT_EQ(step(nudge), kTwoPasses);
  next_dt_ = 1;
  EXPECT_EQ(step(nudge), kTwoPasses);
  EXPECT_EQ(step(nudge), predicted());
  store_neighbours();
  EXPECT_EQ(step(nudge), kTwoPasses);
  next_dt_ = 0.5;
  EXPECT_EQ(step(nudge), predicted());
  EXPECT_EQ(step(nudge), kTwoPasses);  // Its migration was for another dt.
  store_neighbours();
  const PointSet set = settle(job_, move(Then::settle, nudge));
  job_.phase("look", [&](Phase&) {
    std::vector<Point> points(model_.size());
    set.points.get(0, points);
    expect_model(points);
  });
  set.drop();
  EXPECT_TRUE(job_.arrays().empty());
}

TEST_F(Trees, ALastStepMayLeaveWhatItOnlyCarriesInTheOldPoints) {
  build([](Point& point) { point.user = point.id % 5; });
  const PointSet set = settle(job_, move(Then::read, nudge));
  EXPECT_EQ(set.points.is_whole(), predicted() == kTwoPasses);
  job_.phase("look", [&](Phase&) {
    std::vector<Point> points(model_.size());
    set.points.get(0, points);
    expect_model(points);
  });
  tree_ = build_tree(job_, load_points(job_, set), {64, &id_sums_});
  expect_tree_is_model();
  drop(move(Then::read, nudge));
  EXPECT_TRUE(job_.arrays().empty());
}

/// The worker that has the first points is killed in the step, which has to remake them.
TEST_F(Trees, ADerivedTreeLosesAMachine) {
  const std::array<Way, 3> ways{kOnePass, kTwoPasses, kFullSort};
  const uint64_t way = parameter("WAY", 1);
  model_.resize(parameter("POINTS", kPoints));
  next_dt_ = way == 1 ? 0.5 : 1;
  life_ = ShortLife{};
  build([](Point& point) {  // These leave the disks room to keep the runs.
    for (double& x : point.position) x = std::round(x * 4096) / 4096;
    point.velocity = nudge(point);
  });
  ASSERT_EQ(tree_.derived != nullptr, predicted() == kOnePass);
  bool is_doomed = false;
  job_.phase("choose",
             [&](Phase&) { is_doomed = tree_.derived && tree_.points.home_of(0) == job_.rank(); });
  const auto steer = [&](const Point& point) {
    if (is_doomed) kill(getpid(), SIGKILL);
    return way == 2 ? scatter(point) : nudge(point);
  };
  if (way < ways.size()) {
    EXPECT_EQ(step(steer), ways.at(way));
  } else {
    tree_ =
        build_tree(job_, load_points(job_, settle(job_, move(Then::read, steer))), {64, &id_sums_});
    expect_tree_is_model();
  }
  tree_.drop();
  EXPECT_TRUE(job_.arrays().empty());
}

TEST_F(Trees, WildStepsFallBackOnAFullSort) {
  build();
  store_neighbours();
  EXPECT_EQ(step(scatter), kFullSort);
  // Few points leave, but they overfill one bucket.
  EXPECT_EQ(step([](const Point& point) {
              return point.id % 6 ? Velocity{} : Velocity{20, 20, 20};
            }),
            kFullSort);
  EXPECT_EQ(step([](const Point&) { return Velocity{}; }), kTwoPasses);
  tree_.drop();
  EXPECT_TRUE(job_.arrays().empty());
}

TEST_F(Trees, PointsThatAKickTakesElsewhereThanPredictedArriveAStepLater) {
  next_dt_ = 1;
  build([](Point& point) { point.velocity = nudge(point); });
  const auto wave = [](const Point& point) { return Velocity{-point.velocity[0], 0.005f, 0}; };
  const Motion motion = move(Then::rebuild, wave);
  EXPECT_EQ(motion.step->stray_share > 0.01, predicted() == kOnePass);
  tree_ = rebuild(job_, motion);
  expect_tree_is_model();
  const Motion steady = move(Then::rebuild, &Point::velocity);
  EXPECT_EQ(steady.step->stray_share, 0);
  tree_ = rebuild(job_, steady);

  EXPECT_EQ(step(scatter), kFullSort);  // Too many strays.
  tree_.drop();
  EXPECT_TRUE(job_.arrays().empty());
}

TEST_F(Trees, ABucketMayBecomeEmpty) {
  next_dt_ = 1;
  build();
  std::vector<uint32_t> buckets(model_.size());
  job_.phase("route", [&](Phase&) { tree_.buckets.route(model_, buckets); });
  const auto leave = [&](const Point& point) {
    const bool leaves = buckets[point.id] == 0;
    return leaves ? Velocity{0.5f + point.id % 2, 0.5f * (point.id % 3), 0.5f} : Velocity{};
  };
  EXPECT_EQ(step(leave), predicted());
  EXPECT_EQ(step(&Point::velocity), predicted());
  job_.phase("look", [&](Phase&) { EXPECT_TRUE(tree_.buckets.points_of(0).empty()); });
  EXPECT_NE(step(nudge), kFullSort);
}

TEST_F(Trees, AKickCanReadTheSourcesOfOtherPointsButNotTheirStates) {
  next_dt_ = 1;
  build();
  const auto kick = [&](const Batch&, std::span<ActivePoint>) {
    Node leaf = tree_.nodes.get(0);
    while (!leaf.is_leaf()) leaf = tree_.nodes.get(leaf.children);
    StoredTreeReader reader(tree_);
    const SourcePoint source = reader.read_sources(leaf)[0];
    EXPECT_EQ(source.where(), model_[source.id].position);
    EXPECT_THAT([&] { reader.read_points(leaf); }, throws<UsageError>("a step is changing"));
  };
  kick_and_drift(job_, "move", tree_, {1}, kick);
}

TEST_F(Trees, WithManyBucketsSpaceIsCutInTwoLevels) {
  model_.resize(250'000);
  build([](Point& point) { point.position[0] = point.id % 3 ? point.id / 250'000.0 : 0.5; });
  ASSERT_GT(tree_.buckets.partitions(), 1);
  store_neighbours();
  EXPECT_EQ(step([](const Point& point) {
              return Velocity{0, point.id % 2 ? 0.002f : 0, 0};
            }),
            kTwoPasses);
  tree_.drop();
  EXPECT_TRUE(job_.arrays().empty());
}

TEST_F(Trees, SubtreesOfLonePointsStillFitTheirRegions) {
  // Every cut in half takes off a single point.
  build([](Point& point) {
    point.position = {std::ldexp(1.0, -int(point.id % 500)), double(point.id / 500) * 8, 0};
  });
}

TEST_F(Trees, AGroupThatAFalseSampleOverfillsIsBuiltInParts) {
  const auto pick = [&](std::span<const uint64_t> rows, std::span<Point> points) {
    for (size_t i = 0; i < rows.size(); ++i) {
      points[i] = model_[rows[i]];
      points[i].position[0] = std::pow(points[i].position[0], 1.7);
    }
  };
  model_.resize(200'000);
  build([](Point&) {}, {.pick = pick});
  const SortPlan plan(tree_.layout, job_.block_bytes() / sizeof(Point));
  std::vector<uint64_t> group_points(plan.groups.count());
  job_.phase("look", [&](Phase&) {
    std::ranges::fill(group_points, 0);
    for (uint64_t bucket = 0; bucket < tree_.buckets.count(); ++bucket) {
      group_points[plan.groups.group_of(bucket)] += tree_.buckets.points_of(bucket).size();
    }
  });
  EXPECT_GT(std::ranges::max(group_points) * sizeof(Point), plan.thread_bytes);
}

TEST_F(Trees, AStepToNowhereIsRefusedAndLosesNoPoint) {
  const auto refused_step = [&] {
    try {
      move(Then::rebuild, [](const Point& point) { return Velocity{point.id == 77 ? NAN : 0}; });
    } catch (const RefusedStep& refusal) {
      EXPECT_THAT(refusal.what(), testing::HasSubstr("row 77 "));
      return refusal.motion();
    }
    throw std::logic_error("the step was not refused");
  };
  build([](Point& point) { point.velocity = {}; });
  next_dt_ = 1;
  for (int round = 0; round < 2; ++round) {  // The first finds no migration, and takes two passes.
    tree_ = rebuild(job_, refused_step());
    for (Point& point : model_) point.user += point.id != 77;
    expect_tree_is_model();
  }
  drop(refused_step());
  EXPECT_TRUE(job_.arrays().empty());
}

TEST_F(Trees, ACacheThatIsSmallerThanTheLayoutGetsAdvice) {
  const ThreadScratch scratch(job_, job_.pinnable_bytes());
  EXPECT_THAT([&] { scratch.get<std::byte>(1); },
              throws<CacheExhausted>("same --cache and --threads"));
}

TEST_F(Trees, ASweepsResultsComeOutInTheOrderOfTheIds) {
  build();
  PointResults<double> heights(job_, tree_, {"heights", true});
  heights.write(sweep(
      job_, "heights", tree_,
      [&](const Batch& batch) {
        std::vector<double> found;
        for (const Point& point : batch.points) found.push_back(point.position[2]);
        heights.set(batch, found);
      },
      /*batch_points=*/300));
  tree_.drop();
  job_.phase("look", [&](Phase&) {
    std::vector<double> stored(model_.size());
    job_.open<double>("heights").get(0, stored);
    for (const Point& point : model_) ASSERT_EQ(stored[point.id], point.position[2]);
  });
  EXPECT_EQ(job_.arrays().size(), 1);
}

TEST_F(Trees, ResultsHaveARowForEachRowThatTheTreeHasSkipped) {
  const auto odd_rows = [](uint64_t first, std::span<Point> points) {
    Generator(Distribution::uniform, 1000, 1).fill(first, points);
    for (Point& point : points) point.id = 2 * point.id + 1;
  };
  tree_ = build_tree(job_, load_points(job_, "points", 1000, odd_rows, {.skipped_rows = 1000}));
  PointResults<int64_t> ids(job_, tree_, {"ids", true});
  ids.write(sweep(job_, "ids", tree_, [&](const Batch& batch) {
    std::vector<int64_t> found(batch.points.size());
    std::ranges::transform(batch.points, found.begin(), &Point::id);
    ids.set(batch, found);
  }));
  job_.phase("look", [&](Phase&) {
    std::vector<int64_t> stored(2000);
    job_.open<int64_t>("ids").get(0, stored);
    for (int64_t row = 0; row < std::ssize(stored); ++row)
      ASSERT_EQ(stored[row], row % 2 ? row : -1);
  });
}

TEST_F(Trees, ARulesSourcesHaveTheirLatestNeighbourhoods) {
  build();
  store_neighbours();
  sweep(job_, "read the sources", tree_, [&](const Batch& batch) {
    StoredTreeReader sources(tree_);
    for (const Point& point : sources.read_points({.points = batch.range()})) {
      ASSERT_EQ(point.neighbourhood.kth_distance, model_[point.id].neighbourhood.kth_distance);
    }
  });
}

TEST_F(Trees, ResultsOfPointsWhoseIdsAreNotTheirRowsAreRefused) {
  const auto source = [](uint64_t first, std::span<Point> points) {
    Generator(Distribution::uniform, 1000, 1).fill(first, points);
    for (Point& point : points) point.id += point.id == 7;
  };
  tree_ = build_tree(job_, load_points(job_, "points", 1000, source));
  PointResults<double> results(job_, tree_, {"results", true});
  const PassResults swept = sweep(job_, "results", tree_, [&](const Batch& batch) {
    results.set(batch, std::vector<double>(batch.points.size()));
  });
  EXPECT_THAT([&] { results.write(swept); }, throws<Error>("row 7 has no result"));
}

TEST_F(Trees, ARuleOfTheUsersRunsInASweep) {
  build();
  const std::vector<double> radii = {0.01, 0.03};
  const PassResults results = sweep(job_, "count pairs", tree_, [&](const Batch& batch) {
    StoredTreeReader sources(tree_);
    PairCounts rule(batch.nodes, batch.points, radii);
    Traversal().run(batch.nodes, sources, rule);
    batch.phase.reduce("pairs", Reduce::sum, rule.counts());
  });
  MemoryTree whole(model_, {.leaf_points = 64});
  PairCounts expected(whole.nodes(), whole.points(), radii);
  Traversal().run(whole.nodes(), whole, expected);
  EXPECT_THAT(results.integers("pairs", Reduce::sum), testing::ElementsAreArray(expected.counts()));
}

}  // namespace
}  // namespace epocharray::test
