// fof, haloes, density, pairs and match: groups, densities, pair counts and all pairs within a
// radius. Also tree, which builds and saves the tree that they search.
#include "trees/tasks/searches.h"

#include <fmt/format.h>

#include "numbers.h"
#include "task_program.h"
#include "trees/knn/search.h"
#include "trees/tasks/density.h"
#include "trees/tasks/haloes.h"

namespace epocharray::cli {
namespace {

using namespace trees;
using Json = nlohmann::ordered_json;

constexpr const char* kOutputHelp = "A .h5, .npy, .fits or .csv file";

constexpr const char* kFofHelp =
    R"(Two points are friends if they are at most --link apart. Groups are numbered from 0, largest
first. The output has `group` for each row of the input, and -1 in a group below --min-members.
The catalogue has `members`, `mass`, `centre` and `velocity` for each group. It is `groups/` in
an .h5 file, and otherwise a second file, such as out.groups.csv.

Examples: epocharray fof snap_099.0.hdf5:PartType1 --link 0.04 --min-members 20 -o haloes.h5
          epocharray fof points.npy --box 1 --link 0.002 -o groups.h5)";

constexpr const char* kHaloesHelp =
    R"(The output is that of `fof`, but a halo's `centre` is its member of least potential. The
catalogue also has `vmax`, and a mass and a radius for each overdensity, such as `M200c` and
`R200c`. Those are of the largest sphere around the centre that is so dense, among all points.

Examples: epocharray haloes snap_099.0.hdf5 --link 0.04 -o haloes.h5
          epocharray haloes points.npy --box 1 --link 0.002 --overdensity 200m --members -o h.h5)";

constexpr const char* kPairsHelp =
    R"(A bin has the pairs whose distance is at least its lower edge, and less than its upper one.
Without --reference each pair of two points counts once. In a periodic box the distance is to
the nearest image. With weights, a pair counts as their product.

Examples: epocharray pairs points.npy --box 1 --edges 0.001,0.1 --log-bins 10 --json
          epocharray pairs galaxies.fits --reference randoms.fits --weight w --edges 0.1,1 -o dr.csv)";

constexpr const char* kMatchHelp =
    R"(The output has `row`, `reference_row` and `distance` for every pair that is at most --radius
apart: by row, and then nearest first. Rows count from 0. Without --reference it has each pair of
two points once, with the lower row first.

Examples: epocharray match stars.csv --sky ra,dec --reference gaia.fits --radius 1arcsec -o m.h5
          epocharray match a.fits --reference b.fits --radius 1arcsec --nearest --keep id -o m.fits)";

constexpr const char* kDensityHelp =
    R"(The output has `density` and `smoothing_length` for each row of the input. That length is the
distance to the k-th neighbour, and the kernel ends there.

Example: epocharray density snap_099.0.hdf5:PartType1 -k 32 -o densities.h5)";

constexpr const char* kTreeHelp =
    R"(Every command then takes the name in place of a file, and the searches skip their sort. The
options given here become their defaults, except --weight. The store also keeps a copy of the
table, so the file is not needed again. `ls` lists saved trees, and `drop` removes them.

Example: epocharray tree snap_099.0.hdf5:PartType1 --name dark --dir store
         epocharray fof dark --link 0.04 -o haloes.h5 --dir store)";

Report report_of(const FofOutcome& outcome, const Destination& output) {
  return {{{"points", outcome.rows},
           {"groups", outcome.groups},
           {"largest", outcome.largest},
           {"skipped_rows", outcome.skipped_rows}},
          fmt::format("wrote {} groups among {} points to {}; the largest has {} members",
                      outcome.groups, outcome.rows, output.name, outcome.largest)};
}

Report fof(Job& job, const FofTask& task) { return report_of(run_fof(job, task), task.output); }

Report haloes(Job& job, const HaloesTask& task) {
  return report_of(run_haloes(job, task), task.output);
}

void add_group_options(CLI::App& app, auto& task) {
  add_point_options(app, task.points, task.input);
  app.add_option(
         "--link", task.link,
         "The linking length, as in 40kpc; a bare number is in the points' unit, or degrees")
      ->required();
  add_positive_option(app, "--min-members", task.min_members, "Leave out smaller groups");
  app.add_option("-o,--output", task.output.name, kOutputHelp)->required();
  add_dynamics_options(app, task.points.columns);
}

/// JSON has no number for a sum that has overflowed, so that is the text "inf", "-inf" or "nan".
Json json_of_sums(const std::vector<double>& sums) {
  Json json = Json::array();
  for (const double sum : sums) {
    json.push_back(std::isfinite(sum) ? Json(sum)
                                      : Json(std::isnan(sum) ? "nan" : fmt::to_string(sum)));
  }
  return json;
}

Report pairs(Job& job, const PairsTask& task) {
  const PairsOutcome outcome = run_pairs(job, task);
  const auto& [counts, weights] = outcome.totals;
  Report report{{{"edges", task.edges},
                 {"counts", weights.empty() ? Json(counts) : json_of_sums(weights)},
                 {"unweighted", counts},
                 {"points", outcome.points},
                 {"reference_points", outcome.references},
                 {"box", outcome.box ? Json(*outcome.box) : Json()},
                 {"unit", outcome.unit.empty() ? Json() : Json(outcome.unit)},
                 {"skipped_rows", outcome.skipped_rows}},
                fmt::format("{:>14} {:>14} {:>22}", "from", "below", "pairs")};
  for (std::size_t bin = 0; bin < counts.size(); ++bin) {
    const Json& count = report.figures["counts"][bin];
    report.text += fmt::format("\n{:14.8g} {:14.8g} {:>22}", task.edges[bin], task.edges[bin + 1],
                               count.is_string() ? count.get<std::string>() : count.dump());
  }
  return report;
}

Report match(Job& job, const MatchTask& task) {
  const MatchOutcome outcome = run_match(job, task);
  return {{{"pairs", outcome.pairs}, {"skipped_rows", outcome.skipped_rows}},
          fmt::format("wrote {} pairs to {}", outcome.pairs, task.output.name)};
}

Report density(Job& job, const DensityTask& task) {
  const TreeOutcome outcome = run_density(job, task);
  return {{{"points", outcome.points}, {"skipped_rows", outcome.skipped_rows}},
          fmt::format("wrote the densities of {} points to {}", outcome.points, task.output.name)};
}

Report tree(Job& job, const TreeTask& task) {
  const TreeOutcome outcome = run_tree(job, task);
  return {{{"points", outcome.points}, {"skipped_rows", outcome.skipped_rows}},
          fmt::format("saved a tree of {} points as '{}'", outcome.points, task.name)};
}

}  // namespace

Action define_tree(CLI::App& app) {
  auto task = std::make_shared<TreeTask>();
  add_point_options(app, task->points, task->input);
  CLI::Option* name =
      app.add_option("--name", task->name, "What to call it in the store")->required();
  add_dynamics_options(app, task->points.columns);
  app.add_option("--weight", task->points.columns.weight, "The column that `pairs` will weigh by");
  add_names_option(app, "--carry", task->carried,
                   "Columns to store in the tree's order, for reading those of neighbours");
  app.footer(kTreeHelp);
  Action action = task_program(app, task, tree);
  require_dir_for(app, name);
  return action;
}

Action define_fof(CLI::App& app) {
  auto task = std::make_shared<FofTask>();
  add_group_options(app, *task);
  app.footer(kFofHelp);
  return task_program(app, task, fof);
}

Action define_haloes(CLI::App& app) {
  auto task = std::make_shared<HaloesTask>();
  add_group_options(app, *task);
  add_names_option(app, "--overdensity", task->overdensities,
                   "As in 200c,500c,200m,vir, or none; by default those four, if the input allows");
  app.add_flag("--members", task->lists_members,
               "Also list each halo's rows, from its `offset` on, in `members/row`");
  app.add_option("--softening", task->softening,
                 "The potential's Plummer length; by default the header's least, or else 0");
  app.add_option(
      "--G", task->gravitational_constant,
      "The gravitational constant; by default from the input's units, or 1 if it has none");
  add_cosmology_option(app, task->cosmology);
  app.add_option("--critical-density", task->critical_density,
                 "In the points' units, for an input without a cosmology");
  app.footer(kHaloesHelp);
  return task_program(app, task, haloes);
}

Action define_density(CLI::App& app) {
  auto task = std::make_shared<DensityTask>();
  add_point_options(app, task->points, task->input);
  app.add_option("-k", task->k, "How many neighbours")
      ->check(CLI::Range(1, kMaxNeighbours))
      ->capture_default_str();
  app.add_option("--kernel", task->kernel, "wendland (C2) or spline (cubic)")
      ->capture_default_str();
  app.add_flag("--self", task->with_self, "Count each point's own mass too, as SPH does");
  app.add_option("-o,--output", task->output.name, kOutputHelp)->required();
  add_dynamics_options(app, task->points.columns);
  app.footer(kDensityHelp);
  return task_program(app, task, density);
}

Action define_pairs(CLI::App& app) {
  auto task = std::make_shared<PairsTask>();
  add_point_options(app, task->points, task->input);
  app.add_option(
         "--edges", task->edges,
         "Of the bins, as in 1arcsec,1deg; bare numbers are in the points' unit, or degrees")
      ->required()
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(rounded_once)
      ->type_name("E0,E1,...");
  // CLI11 takes the options in the order of their definition, so the edges are known by then.
  app.add_option_function<int>(
      "--log-bins", [task](int bins) { task->edges = logarithmic_edges(task->edges, bins); },
      "So many logarithmic bins between two --edges");
  app.add_option("--weight", task->points.columns.weight, "The column with each point's weight");
  add_reference_options(app, task->references, "Pair each point with each of these");
  app.add_option("--reference-weight", task->references.columns.weight,
                 "The references' weights; by default the column that --weight names, or 1 "
                 "if they lack it");
  app.add_option("-o,--output", task->output.name, "Also write the bins to this file");
  app.footer(kPairsHelp);
  return task_program(app, task, pairs);
}

Action define_match(CLI::App& app) {
  auto task = std::make_shared<MatchTask>();
  add_point_options(app, task->points, task->input);
  add_reference_options(app, task->references, "Match each point with these");
  app.add_option("--radius", task->radius,
                 "As in 1arcsec or 2kpc; a bare number is in the points' unit, or degrees")
      ->required();
  app.add_option("-o,--output", task->output.name, kOutputHelp)->required();
  app.add_flag("--nearest", task->nearest, "List only each point's nearest match");
  app.add_flag("--unmatched", task->unmatched,
               "With --nearest, also list the points that have none");
  add_keep_options(app, task->points, task->references);
  app.footer(kMatchHelp);
  return task_program(app, task, match);
}

}  // namespace epocharray::cli
