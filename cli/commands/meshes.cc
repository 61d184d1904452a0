// mesh and power: the mass in the cells of a periodic box, and its power spectrum.
#include "trees/tasks/meshes.h"

#include <fmt/format.h>

#include "task_program.h"

namespace epocharray::cli {
namespace {

using namespace trees;
using Json = nlohmann::ordered_json;

constexpr const char* kMeshHelp =
    R"(The output has `mass`, indexed by x, y and z. Cell i reaches from i / N to (i + 1) / N of the
periodic box. A map lacks the axis that --project names.

Examples: epocharray mesh snap_099.0.hdf5 --cells 512 -o mesh.h5
          epocharray mesh points.npy --box 1 --cells 2048 --project z -o map.h5)";

constexpr const char* kPowerHelp =
    R"(The bins are 2 pi / L wide, and centred on its multiples up to the Nyquist frequency. `k` is the
mean of a bin's `modes`. The scheme's window is divided out of `power`, but `shot_noise` is not
subtracted. In redshift space there are also `quadrupole` and `hexadecapole`.

Examples: epocharray power snap_099.0.hdf5 --cells 512 --interlace -o spectrum.csv
          epocharray power haloes.h5:groups --position centre --weight 1 --cells 256 --json)";

void add_mesh_options(CLI::App& app, auto& task) {
  add_point_options(app, task.points, task.input);
  app.add_option("--cells", task.cells, "Along each side of the box")
      ->required()
      ->check(above_zero());
  app.add_option("--scheme", task.scheme, "How a point is shared among cells")
      ->capture_default_str()
      ->type_name("ngp|cic|tsc");
  app.add_option("--weight", task.points.columns.weight,
                 "The column to deposit in place of the mass; or a number, such as 1");
}

Report mesh(Job& job, const MeshTask& task) {
  const MeshOutcome outcome = run_mesh(job, task);
  return {
      {{"points", outcome.points},
       {"shape", outcome.shape},
       {"mass", outcome.mass},
       {"skipped_rows", outcome.skipped_rows}},
      fmt::format("wrote {} cells to {}; their {} points add up to {:.9g}",
                  fmt::join(outcome.shape, " x "), task.output.name, outcome.points, outcome.mass)};
}

std::string text_of(const PowerOutcome& outcome) {
  const mesh::SpectrumBins& bins = outcome.bins;
  std::string text = fmt::format("{:>14} {:>14} {:>12}", "k", "power", "modes");
  if (!bins.quadrupole.empty()) text += fmt::format(" {:>14} {:>14}", "quadrupole", "hexadecapole");
  for (std::size_t i = 0; i < bins.k.size(); ++i) {
    text += fmt::format("\n{:14.8g} {:14.8g} {:12}", bins.k[i], bins.power[i], bins.modes[i]);
    if (bins.quadrupole.empty()) continue;
    text += fmt::format(" {:14.8g} {:14.8g}", bins.quadrupole[i], bins.hexadecapole[i]);
  }
  return text;
}

Report power(Job& job, const PowerTask& task) {
  const PowerOutcome outcome = run_power(job, task);
  const mesh::SpectrumBins& bins = outcome.bins;
  Report report{{{"k", bins.k},
                 {"power", bins.power},
                 {"modes", bins.modes},
                 {"shot_noise", bins.shot_noise},
                 {"cells", task.cells},
                 {"scheme", task.scheme},
                 {"interlace", task.interlace},
                 {"points", outcome.points},
                 {"reference_points", outcome.references},
                 {"box", outcome.box},
                 {"unit", outcome.unit.empty() ? Json() : Json(outcome.unit)},
                 {"skipped_rows", outcome.skipped_rows}},
                task.output.name.empty()
                    ? text_of(outcome)
                    : fmt::format("wrote {} bins to {}", bins.k.size(), task.output.name)};
  report.text += fmt::format("\nthe power includes a shot noise of {:.8g}", bins.shot_noise);
  if (!outcome.unit.empty()) report.text += fmt::format("; lengths are in {}", outcome.unit);
  if (!task.redshift_space.empty()) {
    report.figures["redshift_space"] = task.redshift_space;
    report.figures["quadrupole"] = bins.quadrupole;
    report.figures["hexadecapole"] = bins.hexadecapole;
  }
  return report;
}

}  // namespace

Action define_mesh(CLI::App& app) {
  auto task = std::make_shared<MeshTask>();
  add_mesh_options(app, *task);
  app.add_option("--mass", task->points.columns.mass,
                 "The column with the mass; or a number, the mass of every body");
  app.add_option("--project", task->project, "Add up along this axis, for a map")
      ->type_name("x|y|z");
  app.add_option("-o,--output", task->output.name, "A .h5, .npy or .fits file; or .csv for a map")
      ->required();
  app.footer(kMeshHelp);
  return task_program(app, task, mesh);
}

Action define_power(CLI::App& app) {
  auto task = std::make_shared<PowerTask>();
  add_mesh_options(app, *task);
  add_dynamics_options(app, task->points.columns);
  // This cancels the strongest aliases, which spoil the upper half of the bins. It is off since it
  // doubles the mesh. Use it if you need those bins (journal/meshes.md).
  app.add_flag("--interlace", task->interlace,
               "Average with a mesh that is moved by half a cell, against aliasing");
  app.add_option("--redshift-space", task->redshift_space,
                 "Move the points along this axis by their peculiar velocities")
      ->type_name("x|y|z");
  add_reference_options(app, task->references, "Give the cross spectrum with these points");
  app.add_option("--reference-weight", task->references.columns.weight,
                 "The references' weights; by default the column that --weight names, or their "
                 "masses if they lack it");
  app.add_option("-o,--output", task->output.name, "Write the bins to this file");
  app.footer(kPowerHelp);
  return task_program(app, task, power);
}

}  // namespace epocharray::cli
