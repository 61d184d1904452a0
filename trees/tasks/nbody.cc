#include <fmt/format.h>

#include <cmath>

#include "trees/files/body_output.h"
#include "trees/gravity/solver.h"
#include "trees/tasks/tasks.h"

namespace epocharray::trees {
namespace {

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
  const OpenedInputs opened =
      open_inputs(job, task.bodies, {}, task.input, PointDecoder::Dynamics::read);
  refuse_periodic(opened);
  const PointDecoder& input = opened.points();
  if (input.is_on_sky()) {
    throw UsageError(input.table().origin + ": bodies need positions, and it has only directions");
  }
  check_spares_input(task.output, input.table());
  const std::uint64_t rows = input.table().rows;
  std::vector<std::string> lines = opened.explanation;
  const GravitationalConstant constant =
      choose_gravitational_constant(input, task.bodies.columns, task.gravitational_constant);
  lines.insert(lines.end(), constant.explanation.begin(), constant.explanation.end());
  gravity::Simulation steps = task.simulation;
  steps.gravitational_constant = constant.value * input.mass_scale();
  steps.report = [&](gravity::Totals totals) {
    totals.kinetic *= input.mass_scale();
    totals.potential *= input.mass_scale();
    for (double& part : totals.momentum) part *= input.mass_scale();
    for (double& part : totals.angular_momentum) part *= input.mass_scale();
    if (task.simulation.report) task.simulation.report(totals);
  };
  begin_task(
      job,
      fmt::format("nbody of '{}' into '{}' ({} steps of {}, softening {}, accuracy {}, G {})",
                  task.bodies.name, task.output.name, steps.steps, steps.dt,
                  steps.settings.softening, steps.settings.accuracy, constant.value),
      lines, task.input.explain);
  std::optional<BodyOutput> output;
  if (!task.output.name.empty()) {
    output.emplace(job, task.output, input, output_header(input, constant));
  }

  PointSet points;
  try {
    points = simulate(job, load_points(job, "_nbody.points", input), steps);
  } catch (const UnusableRow&) {
    if (output) output->abandon();
    throw;
  }
  if (output) {
    output->write(points);
  } else {
    points.drop();
  }
  return {rows, constant.value};
}

}  // namespace epocharray::trees
