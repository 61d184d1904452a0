// The calls on grids: meshes, spectra, transforms and initial conditions.
#include "trees/tasks/meshes.h"

#include "tasks.h"
#include "trees/fft/array_fft.h"
#include "trees/tasks/initial_conditions.h"

namespace epocharray::python {
namespace {

using namespace trees;
using namespace py::literals;

template <class Task>
Task task_on_mesh(Options& options) {
  Task task{.points = options.points(), .output = options.output(), .input = options.input()};
  options.take("cells", task.cells);
  options.take("scheme", task.scheme);
  options.take("weight", task.points.columns.weight);
  options.take("mass", task.points.columns.mass);
  return task;
}

py::dict deposit(Session& session, const py::dict& keywords) {
  Options options(keywords);
  auto task = task_on_mesh<MeshTask>(options);
  options.take("project", task.project);
  options.finish();
  return py::dict("points"_a = session.call([&](Job& job) { return run_mesh(job, task); }).points);
}

py::dict power(Session& session, const py::dict& keywords) {
  Options options(keywords);
  auto task = task_on_mesh<PowerTask>(options);
  task.references = options.references();
  options.take("reference_weight", task.references.columns.weight);
  options.take("velocity", task.points.columns.velocity);
  options.take("interlace", task.interlace);
  options.take("redshift_space", task.redshift_space);
  options.finish();
  const PowerOutcome outcome = session.call([&](Job& job) { return run_power(job, task); });
  const mesh::SpectrumBins& bins = outcome.bins;
  return py::dict("k"_a = bins.k, "power"_a = bins.power, "modes"_a = bins.modes,
                  "shot_noise"_a = bins.shot_noise, "quadrupole"_a = bins.quadrupole,
                  "hexadecapole"_a = bins.hexadecapole, "unit"_a = outcome.unit);
}

py::dict transform(Session& session, const py::dict& keywords) {
  Options options(keywords);
  const PointInput input = options.points();
  const Destination output = options.output();
  if (!output.is_array) throw py::type_error("`output` names an array; `export` writes files");
  fft::FftTask task{.input = input.name, .output = output.name, .type = input.type};
  options.explain();
  options.take("inverse", task.is_inverse);
  options.take("real", task.is_real);
  options.take("length", task.length);
  options.finish();
  session.call([&](Job& job) { run_fft(job, task); });
  return {};
}

py::dict generate(Session& session, const py::dict& keywords) {
  Options options(keywords);
  options.points();  // It only says "lpt".
  LptTask task{.output = options.output(), .explain = options.explain()};
  options.take("side", task.side);
  options.take("box", task.box);
  options.take("redshift", task.redshift);
  options.take("power", task.power);
  options.take("power_rows", task.power_rows);
  std::vector<std::string> cosmology;
  options.take("cosmology", cosmology);
  task.cosmology = parse_cosmology(cosmology);
  options.take("order", task.order);
  options.take("fixed", task.fixed);
  options.take("paired", task.paired);
  options.take("seed", task.seed);
  options.finish();
  return py::dict("points"_a = session.call([&](Job& job) { return run_lpt(job, task); }).points);
}

}  // namespace

void bind_meshes(py::module_& module) {
  module.def("mesh", deposit).def("power", power).def("fft", transform).def("generate", generate);
}

}  // namespace epocharray::python
