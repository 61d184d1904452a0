// Steps that save a log of their forces, and derive their tree from it. Every worker keeps all of
// the points in memory too, as the model. test_logged_steps.py steers these.
#include <unistd.h>

#include <csignal>
#include <thread>

#include "program.h"
#include "trees/generate.h"
#include "trees/motion.h"
#include "trees/motion/step_passes.h"
#include "trees/stored/description.h"

namespace epocharray::test {
namespace {

using namespace trees;

constexpr uint64_t kPoints = 200'000;

/// The test's one fault: a worker dies or waits, when it is well into one place of one step.
class Fault {
 public:
  enum Place : uint8_t { kKick, kSort, kBeforeRebuild };

  void begin_step(uint64_t step) { is_due_ = step == parameter("FAULT_IN_STEP", UINT64_MAX); }
  void pass(Place place, uint64_t points) {
    if (!is_due_ || place != place_) return;
    const uint64_t before = points_.fetch_add(points);
    if (before > kPoints / 8 || before + points <= kPoints / 8 || !is_first_time("fault")) return;
    if (parameter("WAITS") == 0) kill(getpid(), SIGKILL);
    say("waiting");
    wait_for_flag("go");
  }

 private:
  const uint64_t place_ = parameter("PLACE");
  bool is_due_ = false;
  std::atomic<uint64_t> points_ = 0;
};

/// Tells the fault how far the sort of a pass has got.
class SortWatcher : public Summarizer {
 public:
  explicit SortWatcher(Fault& fault) : fault_(fault) {}
  size_t summary_bytes() const override { return sizeof(uint64_t); }
  void of_leaf(const Node&, std::span<const Point> points, std::byte*) const override {
    fault_.pass(Fault::kSort, points.size());
  }
  void of_parent(const Node&, Child, Child, std::byte*) const override {}

 private:
  Fault& fault_;
};

/// These have so few bits that a log's rounding leaves them as they are, and that the points
/// compress well enough for the longest history.
Acceleration gentle(const Point& point, uint64_t step) {
  const uint64_t bits = word_at(point.id, step + 1);
  const auto part = [&](int axis) { return (int(bits >> 8 * axis & 3) * 2 - 3) * 0x1p-11f; };
  return {part(0), part(1), part(2)};
}

class Bodies {
 public:
  using Field = std::function<Acceleration(const Point&, uint64_t step)>;

  explicit Bodies(const Space& space = {}) : space_(space) {
    Generator(Distribution::uniform, kPoints, 1).fill(0, model_);
    for (Point& point : model_) {
      for (double& x : point.position) x = 1 + std::floor(x * 1024) / 2048;
      point.velocity = gentle(point, 99);
      point.user = point.id % 3;
    }
    const auto source = [&](uint64_t first, std::span<Point> into) {
      std::copy_n(&model_[first], into.size(), into.begin());
    };
    tree =
        build_tree(job, load_points(job, "points", kPoints, source, {}, space), {64, &watcher_}, 1);
  }

  ForceKick kick(const Field& field) {
    const auto pull = [this, field](const Batch& batch, std::span<const ActivePoint> active,
                                    std::span<Acceleration> into) {
      fault_.pass(Fault::kKick, active.size());
      for (size_t i = 0; i < active.size(); ++i)
        into[i] = field(batch.points[active[i].place], steps_);
    };
    ++steps_;
    fault_.begin_step(steps_);
    for (Point& point : model_) {
      const Acceleration acceleration = field(point, steps_);
      if (std::isnan(acceleration[0])) continue;
      for (int axis = 0; axis < 3; ++axis) point.velocity[axis] += acceleration[axis];
      drift(point, 1, space_);
    }
    return {{.opening = 1}, 0.1, pull};
  }

  Motion move(const Field& field = gentle, const Step& step = {.dt = 1, .next_dt = 1}) {
    return kick_and_drift(job, "move", tree, step, kick(field));
  }

  /// Returns how the points were stored: 'd' is derived, 'r' replayed, and '2' the usual way.
  char finish(const Motion& motion) {
    fault_.pass(Fault::kBeforeRebuild, kPoints);
    tree = rebuild(job, motion);
    expect_model([&](std::span<Point> into) { tree.get(0, into); });
    return tree.points.sources().is_derived() ? 'd' : motion.step->is_logged() ? 'r' : '2';
  }

  void expect_model(const std::function<void(std::span<Point>)>& get) {
    const Results found = job.phase("look", [&](Phase& phase) {
      phase.for_each(1, [&](uint64_t) {
        std::vector<Point> points(kPoints);
        get(points);
        std::ranges::sort(points, {}, &Point::id);
        phase.sum("right", std::ranges::equal(std::as_bytes(std::span(points)),
                                              std::as_bytes(std::span(model_))));
      });
    });
    EXPECT_EQ(found.integer("right"), 1) << "after step " << steps_;
  }

  void expect_that_all_is_dropped() const {
    for (const ArrayInfo& array : job.arrays()) ADD_FAILURE() << array.name << " is left";
  }

  Job job = Job::join();
  Tree tree;

 private:
  const Space space_;
  Fault fault_;
  SortWatcher watcher_{fault_};
  uint64_t steps_ = 0;
  std::vector<Point> model_ = std::vector<Point>(kPoints);
};

/// The first worker that has remade a bucket dies before that is committed.
std::jthread die_in_a_remake(const Job& job) {
  return std::jthread([&job](const std::stop_token& stop) {
    while (parameter("DIES_IN_REMAKE") != 0 && !stop.stop_requested()) {
      if (job.counters().at("parts_remade") == 0) continue;
      if (is_first_time("remake")) kill(getpid(), SIGKILL);
      return;
    }
  });
}

TEST(Driven, LoggedStepsFollowTheModel) {
  Bodies bodies(parameter("PERIODIC") != 0 ? Space::cube(1.5) : Space());
  std::string ways;
  {
    const std::jthread killer = die_in_a_remake(bodies.job);
    for (int step = 1; step < 7; ++step) ways += bodies.finish(bodies.move());
    ways += bodies.finish(bodies.move(gentle, {.dt = 1}));
  }
  say("ways: " + ways);
  bodies.tree.drop();
  bodies.expect_that_all_is_dropped();
}

/// What may follow two steps with derived trees, besides another such step.
TEST(Driven, AHistoryEndsInEveryWay) {
  Bodies bodies;
  const auto wild = [](const Point& point, uint64_t) {
    return Acceleration{0, point.id % 2 != 0 ? 0.25f : -0.25f, 0};
  };
  const auto refused = [](const Point& point, uint64_t step) {
    return point.id == 77 ? Acceleration{NAN, 0, 0} : gentle(point, step);
  };
  for (int step = 0; step < 2; ++step) ASSERT_EQ(bodies.finish(bodies.move()), 'd');
  EXPECT_THAT([&] { description_of(bodies.tree); }, throws<UsageError>("only one copy"));
  const char usual_end = parameter("REPLAYS") != 0 ? 'r' : '2';
  switch (parameter("WAY")) {
    case 0: {
      const PointSet set = settle(bodies.job, bodies.move(gentle, {1, Then::read}));
      EXPECT_TRUE(set.points.is_whole());
      bodies.expect_model([&](std::span<Point> into) { set.points.get(0, into); });
      set.drop();
      return bodies.expect_that_all_is_dropped();
    }
    case 1:
      drop(bodies.move());
      return bodies.expect_that_all_is_dropped();
    case 2:  // Too many strays.
      EXPECT_NE(bodies.finish(bodies.move(wild)), 'd');
      break;
    case 3:
      bodies.tree.drop_migration();
      EXPECT_EQ(bodies.finish(bodies.move()), 'r');
      EXPECT_EQ(bodies.finish(bodies.move()), 'd');
      break;
    case 4:
      EXPECT_EQ(bodies.finish(kick_and_drift(bodies.job, "move", bodies.tree, {1, Then::rebuild, 1},
                                             bodies.kick(gentle).unlogged())),
                '2');
      EXPECT_EQ(bodies.finish(bodies.move()), 'd');
      break;
    default:
      try {
        bodies.move(refused, {.dt = 1});
        ADD_FAILURE() << "the step was not refused";
      } catch (const RefusedStep& refusal) {
        EXPECT_EQ(bodies.finish(refusal.motion()), usual_end);
      }
  }
  bodies.tree.drop();
  bodies.expect_that_all_is_dropped();
}

}  // namespace
}  // namespace epocharray::test
