// Steps that save a log of their forces, and derive their tree from it. test_logged_steps.py steers
// these.
#include "bodies.h"
#include "trees/stored/description.h"

namespace epocharray::test {
namespace {

using namespace moving;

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
