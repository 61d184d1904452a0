// What the tests of the solver share.
#pragma once

#include <cmath>
#include <random>

#include "trees/generate.h"
#include "trees/gravity/solver.h"
#include "trees/memory_tree.h"

namespace epocharray::trees::gravity {

inline std::vector<Point> generated(Distribution distribution, std::uint64_t count, int seed = 1) {
  std::vector<Point> points(count);
  Generator(distribution, count, seed).fill(0, points);
  return points;
}

/// `place` gets each point, and a source of numbers from 0 to 1.
std::vector<Point> made(std::uint64_t count, auto place) {
  std::mt19937_64 engine(7);
  const auto uniform = [&] { return std::uniform_real_distribution<>()(engine); };
  std::vector<Point> points(count);
  for (std::uint64_t id = 0; id < count; ++id) {
    points[id] = {.id = id, .mass = 1.0f / count};
    place(points[id], uniform);
  }
  return points;
}

/// Solves again for the points with even ids, as targets that have a tree of their own.
inline void solve_scattered(Solver& solver, std::span<const Point> points,
                            std::span<Force> forces) {
  std::vector<Point> chosen;
  for (std::uint64_t index = 0; index < points.size(); ++index) {
    if (points[index].id % 2 == 0) chosen.emplace_back(points[index]).user = index;
  }
  MemoryTree targets(chosen, {.leaf_points = kLeafPoints});
  std::vector<std::uint64_t> indices;
  for (const Point& point : targets.points()) indices.push_back(point.user);
  std::vector<Force> found(indices.size(), Force{{NAN, NAN, NAN}, NAN});
  solver.evaluate_scattered({targets.points(), indices, targets.nodes()}, found);
  for (std::size_t i = 0; i < found.size(); ++i) forces[indices[i]] = found[i];
}

/// Solves for all of the solver's `points`, in calls that cut through leaves.
inline std::vector<Force> solve_all(Solver& solver, std::span<const Point> points, bool scattered) {
  std::vector<Force> forces(points.size(), Force{{NAN, NAN, NAN}, NAN});
  for (std::uint64_t first = 0; first < points.size(); first += 10'007) {
    const Range range{first, std::min<std::uint64_t>(first + 10'007, points.size())};
    solver.evaluate(range, std::span(forces).subspan(first, range.size()));
  }
  if (scattered) solve_scattered(solver, points, forces);
  return forces;
}

/// The same, but returns only about 200 of the points, with their forces.
inline std::pair<std::vector<Point>, std::vector<Force>> sample(Solver& solver,
                                                                std::span<const Point> points,
                                                                bool scattered) {
  const std::vector<Force> forces = solve_all(solver, points, scattered);
  std::pair<std::vector<Point>, std::vector<Force>> some;
  for (std::size_t i = 0; i < forces.size(); i += 1 + forces.size() / 400 * 2) {
    some.first.push_back(points[i]);
    some.second.push_back(forces[i]);
  }
  return some;
}

}  // namespace epocharray::trees::gravity
