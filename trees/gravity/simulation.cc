#include "trees/gravity/simulation.h"

#include <fmt/format.h>

#include <cmath>

#include "epocharray/errors.hpp"
#include "trees/gravity/tree_forces.h"
#include "trees/motion.h"

namespace epocharray::trees::gravity {
namespace {

constexpr char kSums[] = "gravity.totals";
enum Sum { kKinetic, kPotential, kMomentum, kSpin = kMomentum + 3, kSumCount = kSpin + 3 };

/// How long the forces of one pass act before the positions' time, and after it.
struct Kicks {
  double closing_dt;
  double opening_dt;
};

void kick(const Batch& batch, std::span<const Force> forces, Kicks kicks, double constant,
          std::span<ActivePoint> active) {
  std::array<double, kSumCount> sums{};
  for (auto& [i, state] : active) {
    const Point& point = batch.points[i];
    std::array<double, 3> now;
    for (int axis = 0; axis < 3; ++axis) {
      const double acceleration = constant * forces[i].acceleration[axis];
      now[axis] = state.velocity[axis] + acceleration * kicks.closing_dt;
      state.velocity[axis] = static_cast<float>(now[axis] + acceleration * kicks.opening_dt);
    }
    for (int axis = 0; axis < 3; ++axis) {
      const int j = (axis + 1) % 3, k = (axis + 2) % 3;
      sums[kKinetic] += point.mass * now[axis] * now[axis] / 2;
      sums[kMomentum + axis] += point.mass * now[axis];
      sums[kSpin + axis] += point.mass * (point.position[j] * now[k] - point.position[k] * now[j]);
    }
    sums[kPotential] += constant * point.mass * forces[i].potential / 2;  // Each pair counts twice.
  }
  if (!std::isfinite(sums[kKinetic] + sums[kPotential])) {
    throw UsageError("a force is too large for float32: choose other units, or a softening");
  }
  batch.phase.reduce(kSums, Reduce::sum, sums);
}

Totals totals_of(const Motion& motion, std::uint64_t step, double dt) {
  std::vector<double> sums = motion.results.reals(kSums, Reduce::sum);
  sums.resize(kSumCount);
  return {step,
          step * dt,
          sums[kKinetic],
          sums[kPotential],
          {sums[kMomentum], sums[kMomentum + 1], sums[kMomentum + 2]},
          {sums[kSpin], sums[kSpin + 1], sums[kSpin + 2]}};
}

/// The drift after step `step`, if the points will be sorted again after it. The last pass only
/// closes its step.
std::optional<double> drift_after(const Simulation& simulation, std::uint64_t step) {
  return step < simulation.steps ? std::optional(simulation.dt) : std::nullopt;
}

/// The pass that closes step `step`, unless that is 0, and opens the next, if there is one.
Motion advance(Job& job, const Tree& tree, const Simulation& simulation, std::uint64_t step) {
  const std::optional<double> dt = drift_after(simulation, step);
  const Kicks kicks{step == 0 ? 0 : simulation.dt / 2, dt.value_or(0) / 2};
  TreeForces forces(job, tree, simulation.settings);
  return kick_and_drift(
      job, fmt::format("gravity {}", step), tree,
      {dt.value_or(0), dt ? Then::rebuild : Then::settle, drift_after(simulation, step + 1)},
      [&](const Batch& batch, std::span<ActivePoint> active) {
        kick(batch, forces.of(batch), kicks, simulation.gravitational_constant, active);
      });
}

}  // namespace

bool is_physical(const Point& point) {
  return std::isfinite(point.mass) && point.mass >= 0 &&
         std::ranges::all_of(point.velocity, [](float v) { return std::isfinite(v); });
}

PointSet simulate(Job& job, LoadedPoints points, const Simulation& simulation) {
  Tree tree = build_tree(job, std::move(points), tree_shape(), drift_after(simulation, 0));
  for (std::uint64_t step = 0;; ++step) {
    const Motion motion = advance(job, tree, simulation, step);
    if (simulation.report) simulation.report(totals_of(motion, step, simulation.dt));
    if (step == simulation.steps) return settle(job, motion);
    tree = rebuild(job, motion);
  }
}

}  // namespace epocharray::trees::gravity
