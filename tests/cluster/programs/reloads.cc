// A load and a first tree with one copy, which rely on their input. test_one_copy.py steers these.
#include <filesystem>

#include "bodies.h"

namespace epocharray::test {
namespace {

using namespace moving;

/// What may happen to the input after the test's fault.
void trouble_the_input(uint64_t /*first*/, std::span<Point> points) {
  if (!std::filesystem::exists("fault.flag")) return;
  if (parameter("DIES_IN_RELOAD") != 0 && is_first_time("reload")) kill(getpid(), SIGKILL);
  const uint64_t change = parameter("CHANGE");
  for (Point& point : points) {
    if (change == 1) point.user += 1;
    if (change == 2) point.position[0] = 1;
    if (change == 3) point.position[0] = NAN;
  }
}

TEST(Driven, AFirstStepReliesOnTheInput) {
  Bodies bodies(parameter("PERIODIC") != 0 ? Space::cube(1.5) : Space(),
                {.name = "the model", .can_be_read_again = true}, trouble_the_input);
  say(bodies.tree.points.sources().is_derived() ? "one copy" : "two copies");
  {
    const std::jthread killer = die_in_a_remake(bodies.job);
    EXPECT_EQ(bodies.finish(bodies.move()), '2');
  }
  for (const ArrayInfo& array : bodies.job.arrays()) {
    EXPECT_FALSE(bodies.job.open(array.name, array.type).is_derived()) << array.name;
  }
  bodies.finish(bodies.move(gentle, {.dt = 1}));
  bodies.tree.drop();
  bodies.expect_that_all_is_dropped();
}

}  // namespace
}  // namespace epocharray::test
