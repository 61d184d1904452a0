#include <fmt/format.h>

#include <cmath>

#include "trees/files/input.h"
#include "trees/gravity/solver.h"
#include "trees/tasks/inputs.h"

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
    throw UnusableRow(
        fmt::format("{}; or a velocity or mass that is missing or beyond float32, or a mass below "
                    "0. A mass must be 0, or from 1.2e-38 to 3.4e38",
                    error.what()));
  }
}

Columns output_columns(const PointDecoder::Units& units) {
  Columns columns = point_columns();
  columns[*find_column(columns, "position")].unit = units.length;
  columns[*find_column(columns, "velocity")].unit = units.velocity;
  columns[*find_column(columns, "mass")].unit = units.mass;
  return columns;
}

/// The output records G, so that a run that starts from it has the same.
TableHeader output_header(const PointDecoder& input, const GravitationalConstant& constant) {
  TableHeader header = input.table().header;
  if (!constant.is_default) header.gravitational_constant = constant.value;
  return header;
}

}  // namespace

NbodyOutcome run_nbody(Job& job, const NbodyTask& task) {
  gravity::validate(task.simulation.settings);
  if (task.simulation.steps > 0 && !std::isnormal(task.simulation.dt)) {
    throw UsageError("--dt must be given, and be finite and not 0, unless --steps is 0");
  }
  const PointDecoder input(open_table(job, task.bodies.name), task.bodies.columns,
                           PointDecoder::Dynamics::read);
  if (input.is_on_sky()) {
    throw UsageError(input.table().origin + ": bodies need positions, and it has only directions");
  }
  check_spares_input(task.output, input.table());
  const std::uint64_t rows = input.table().rows;
  std::vector<std::string> lines{explain_input(input, task.open_boundaries)};
  const GravitationalConstant constant = choose_gravitational_constant(input, task);
  lines.insert(lines.end(), constant.explanation.begin(), constant.explanation.end());
  gravity::Simulation steps = task.simulation;
  steps.gravitational_constant = constant.value;
  begin_task(
      job,
      fmt::format("nbody of '{}' into '{}' ({} steps of {}, softening {}, accuracy {}, G {})",
                  task.bodies.name, task.output.name, steps.steps, steps.dt,
                  steps.settings.softening, steps.settings.accuracy, constant.value),
      lines, task.explain);
  std::optional<OutputTable> output;
  if (!task.output.name.empty()) {
    output.emplace(job, task.output, rows, output_columns(input.units()),
                   output_header(input, constant));
  }

  PointSet points;
  try {
    points = simulate(job, load_bodies(job, input), steps);
  } catch (const UnusableRow&) {
    if (output) output->abandon();
    throw;
  }
  if (output) {
    output->sort_from(points.points, 0, points.layout);
  } else {
    points.drop();
  }
  return {rows, constant.value};
}

}  // namespace epocharray::trees
