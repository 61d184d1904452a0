// gravity::Simulation, as a program of one's own uses it.
#include "program.h"
#include "trees/generate.h"
#include "trees/gravity/simulation.h"

namespace epocharray::test {
namespace {

using namespace trees;

constexpr Velocity kVelocity{1, -0.5, 0.25};

Neighbourhood neighbourhood_of(uint64_t id) { return {float(id), uint32_t(mix(~id))}; }

/// Massless points must keep their velocity, so it shows if other bytes are taken for a part of it.
void expect_results_are_carried_along(uint64_t count, bool is_in_memory) {
  Job job = Job::join();
  const auto source = [&](uint64_t first, std::span<Point> points) {
    Generator(Distribution::uniform, count, 1).fill(first, points);
    for (Point& point : points) {
      point = {point.id, point.position, kVelocity, 0, neighbourhood_of(point.id), mix(point.id)};
    }
  };
  const gravity::Physics physics{.settings = {.softening = 0.01}, .dt = 1e-3};
  gravity::Simulation simulation(job, load_points(job, "points", count, source), physics);
  ASSERT_EQ(simulation.tree().buckets.count() == 1, is_in_memory);
  simulation.advance({.steps = 3});
  ASSERT_EQ(simulation.leapfrog().state().step, 3);

  const PassResults results = sweep(job, "check", simulation.tree(), [&](const Batch& batch) {
    const auto is_intact = [](const Point& point) {
      return point.user == mix(point.id) && point.neighbourhood == neighbourhood_of(point.id) &&
             point.velocity == kVelocity;
    };
    batch.phase.sum("intact", std::ranges::count_if(batch.points, is_intact));
  });
  EXPECT_EQ(results.integer("intact", Reduce::sum), count);
}

TEST(Driven, SimulatesPointsWithResultsInMemory) { expect_results_are_carried_along(500, true); }

TEST(Driven, SimulatesPointsWithResultsInPasses) {
  expect_results_are_carried_along(40'000, false);
}

/// Each kick is a third of the last bit of a float32 velocity.
TEST(Driven, SimulatesTheFallOfAFastPair) {
  Job job = Job::join();
  const auto source = [](uint64_t id, std::span<Point> points) {
    for (Point& point : points) {
      point = {id, {double(id), 0, 0}, {1000, 0, 0}, 1};
      ++id;
    }
  };
  const gravity::Physics physics{.settings = {}, .dt = 2e-5};
  const gravity::Goal goal{.steps = 10'000};
  gravity::Simulation simulation(job, load_points(job, "points", 2, source), physics);
  while (!simulation.leapfrog().has_reached(goal)) simulation.advance(goal);
  const PassResults results = sweep(job, "measure", simulation.tree(), [](const Batch& batch) {
    for (const Point& point : batch.points)
      batch.phase.sum("gap", point.id == 0 ? -point.position[0] : point.position[0]);
  });
  EXPECT_NEAR(results.real("gap", Reduce::sum), 0.959447, 1e-4);
}

}  // namespace
}  // namespace epocharray::test
