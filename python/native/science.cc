// epocharray._science: the science commands, and through files.cc the file formats.
// The science calls on a job that Python has joined. Each returns figures, as its command does.
#include "tasks.h"
#include "trees/tasks/haloes.h"

namespace epocharray::python {
namespace {

using namespace trees;
using namespace py::literals;

py::dict knn(Session& session, const py::dict& keywords) {
  Options options(keywords);
  const KnnTask task = knn_task(options);
  return py::dict("points"_a = session.call([&](Job& job) { return run_knn(job, task); }).rows);
}

py::dict tree(Session& session, const py::dict& keywords) {
  Options options(keywords);
  const TreeTask task = tree_task(options);
  return py::dict("points"_a = session.call([&](Job& job) { return run_tree(job, task); }).points);
}

py::dict match(Session& session, const py::dict& keywords) {
  Options options(keywords);
  const MatchTask task = match_task(options);
  return py::dict("pairs"_a = session.call([&](Job& job) { return run_match(job, task); }).pairs);
}

py::dict pairs(Session& session, const py::dict& keywords) {
  Options options(keywords);
  const PairsTask task = pairs_task(options);
  return figures_of(session.call([&](Job& job) { return run_pairs(job, task); }).totals);
}

py::dict fof(Session& session, const py::dict& keywords) {
  Options options(keywords);
  const FofTask task = fof_task(options);
  return py::dict("groups"_a = session.call([&](Job& job) { return run_fof(job, task); }).groups);
}

py::dict density(Session& session, const py::dict& keywords) {
  Options options(keywords);
  const DensityTask task = density_task(options);
  return py::dict("points"_a =
                      session.call([&](Job& job) { return run_density(job, task); }).points);
}

py::dict haloes(Session& session, const py::dict& keywords) {
  Options options(keywords);
  HaloesTask task{.points = options.points(), .output = options.output(), .input = options.input()};
  options.take_dynamics(task.points.columns);
  options.take("link", task.link);
  options.take("min_members", task.min_members);
  options.take("overdensity", task.overdensities);
  options.take("members", task.lists_members);
  options.take("softening", task.softening);
  options.take("G", task.gravitational_constant);
  options.take("critical_density", task.critical_density);
  std::optional<std::vector<std::string>> cosmology;
  options.take("cosmology", cosmology);
  if (cosmology) task.cosmology = parse_cosmology(*cosmology);
  options.finish();
  return py::dict("groups"_a =
                      session.call([&](Job& job) { return run_haloes(job, task); }).groups);
}

void report_totals(const py::function& report, const gravity::Totals& now, bool is_comoving) {
  const py::gil_scoped_acquire gil;
  const py::dict figures("step"_a = now.step, "time"_a = now.time, "kinetic"_a = now.kinetic,
                         "potential"_a = now.potential, "momentum"_a = now.momentum,
                         "angular_momentum"_a = now.angular_momentum, "dt"_a = now.dt,
                         "energy_change"_a = now.energy_change);
  if (is_comoving) figures["redshift"] = 1 / now.time - 1;
  call_back(report, figures);
}

py::dict nbody(Session& session, const py::dict& keywords) {
  Options options(keywords);
  NbodyTask task;
  task.bodies = options.points();
  options.take_dynamics(task.bodies.columns);
  options.take("keep", task.bodies.columns.keep);
  task.input = options.input();
  task.output = options.output();
  options.take("G", task.gravitational_constant);
  options.take("softening", task.softening);
  options.take("kernel", task.kernel);
  options.take("accuracy", task.accuracy);
  options.take("static", task.is_static);
  std::optional<std::vector<std::string>> cosmology;
  options.take("cosmology", cosmology);
  if (cosmology) task.cosmology = parse_cosmology(*cosmology);
  options.take("steps", task.steps);
  options.take("until", task.until);
  options.take("to_redshift", task.to_redshift);
  options.take("dt", task.dt);
  options.take("step_accuracy", task.step_accuracy);
  options.take("partial_matter", task.partial_matter);
  options.take("individual_steps", task.individual_steps);
  options.take("global_step", task.global_step);
  options.take("snapshot_at", task.snapshot_at);
  options.take("snapshot_every", task.snapshot_every);
  options.take("overwrite", task.overwrite);
  options.take("forces", task.with_forces);
  py::function report;
  options.take("report", report);
  options.finish();
  task.report = [&](const gravity::Totals& now, bool is_comoving) {
    report_totals(report, now, is_comoving);
  };
  return py::dict("points"_a = session.call([&](Job& job) { return run_nbody(job, task); }).rows);
}

}  // namespace

KnnTask knn_task(Options& options) {
  KnnTask task;
  task.queries = options.points();
  task.references = options.references();
  task.input = options.input();
  task.output = options.output();
  options.take("k", task.k);
  options.take("kth_only", task.kth_only);
  options.take("keep", task.queries.columns.keep);
  options.take("reference_keep", task.references.columns.keep);
  options.finish();
  return task;
}

TreeTask tree_task(Options& options) {
  TreeTask task{.points = options.points(), .input = options.input()};
  options.take("name", task.name);
  options.take("carry", task.carried);
  options.take_dynamics(task.points.columns);
  options.take("weight", task.points.columns.weight);
  options.finish();
  return task;
}

MatchTask match_task(Options& options) {
  MatchTask task{.points = options.points(),
                 .references = options.references(),
                 .output = options.output(),
                 .input = options.input()};
  options.take("radius", task.radius);
  options.take("nearest", task.nearest);
  options.take("unmatched", task.unmatched);
  options.take("keep", task.points.columns.keep);
  options.take("reference_keep", task.references.columns.keep);
  options.finish();
  return task;
}

PairsTask pairs_task(Options& options) {
  PairsTask task{.points = options.points(),
                 .references = options.references(),
                 .output = options.output(),
                 .input = options.input()};
  options.take("weight", task.points.columns.weight);
  options.take("reference_weight", task.references.columns.weight);
  options.take("edges", task.edges);
  std::optional<int> log_bins;
  options.take("log_bins", log_bins);
  options.finish();
  if (log_bins) task.edges = logarithmic_edges(task.edges, *log_bins);
  return task;
}

py::dict figures_of(const PairTotals& totals) {
  const auto& [counts, weights] = totals;
  return py::dict("counts"_a = weights.empty() ? py::cast(counts) : py::cast(weights));
}

DensityTask density_task(Options& options) {
  DensityTask task{
      .points = options.points(), .output = options.output(), .input = options.input()};
  options.take_dynamics(task.points.columns);
  options.take("k", task.k);
  options.take("kernel", task.kernel);
  options.take("self", task.with_self);
  options.finish();
  return task;
}

FofTask fof_task(Options& options) {
  FofTask task{.points = options.points(), .output = options.output(), .input = options.input()};
  options.take_dynamics(task.points.columns);
  options.take("link", task.link);
  options.take("min_members", task.min_members);
  options.finish();
  return task;
}

PYBIND11_MODULE(_science, module) {
  py::module_::import("epocharray._native");  // It has the types of the arguments.
  py::register_local_exception_translator(translate_error);
  bind_files(module);
  bind_in_process(module);
  bind_meshes(module);
  bind_neighbours(module);
  module.def("knn", knn)
      .def("tree", tree)
      .def("match", match)
      .def("pairs", pairs)
      .def("fof", fof)
      .def("density", density)
      .def("haloes", haloes)
      .def("nbody", nbody);
}

}  // namespace epocharray::python
