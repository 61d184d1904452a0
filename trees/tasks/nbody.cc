#include <fmt/format.h>

#include <cmath>

#include "trees/files/input.h"
#include "trees/gravity/solver.h"
#include "trees/passes/pass.h"
#include "trees/tasks/tasks.h"

namespace epocharray::trees {
namespace {

LoadedPoints load_bodies(Job& job, const PointDecoder& input) {
  // A point without a position is what load_points refuses, on all workers and leaving no trace.
  const auto read = [&](uint64_t first, std::span<Point> points) {
    input.read(first, points);
    for (Point& point : points) {
      if (!gravity::is_physical(point)) point.position[0] = NAN;
    }
  };
  try {
    return load_points(job, "_nbody.points", input.table().rows, read, input.origin());
  } catch (const UnusableRow& error) {
    throw UnusableRow(fmt::format("{}; or a velocity or mass that is not finite, or a mass below 0",
                                  error.what()));
  }
}

}  // namespace

std::uint64_t run_nbody(Job& job, const NbodyTask& task) {
  gravity::validate(task.simulation.settings);
  if (task.simulation.steps > 0 && !std::isnormal(task.simulation.dt)) {
    throw UsageError("--dt must be given, and be finite and not 0, unless --steps is 0");
  }
  const PointDecoder input(open_table(job, task.bodies.name), task.bodies.coordinates,
                           PointDecoder::Dynamics::read);
  if (input.is_on_sky()) {
    throw UsageError(input.table().origin + ": bodies need positions, and it has only directions");
  }
  check_spares_input(task.output, input.table());
  const std::uint64_t rows = input.table().rows;
  const gravity::Simulation& steps = task.simulation;
  declare_task(job, fmt::format("nbody of {} into '{}' ({} steps of {}, softening {}, accuracy {})",
                                task.bodies.describe(), task.output.name, steps.steps, steps.dt,
                                steps.settings.softening, steps.settings.accuracy));
  std::optional<OutputTable> output;
  if (!task.output.name.empty()) output.emplace(job, task.output, rows, point_columns());

  PointSet points;
  try {
    points = simulate(job, load_bodies(job, input), task.simulation);
  } catch (const UnusableRow&) {
    if (output) output->abandon();
    throw;
  }
  if (output) {
    output->sort_from(points.points, 0, points.layout);
  } else {
    points.drop();
  }
  return rows;
}

}  // namespace epocharray::trees
