// knn: the nearest neighbours of the points in a file or a stored array.
#include <fmt/format.h>

#include "inspection/visit.h"
#include "launcher/link/launcher_link.h"
#include "point_options.h"
#include "trees/knn/search.h"
#include "trees/tasks/tasks.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

using namespace trees;

int run(KnnTask task, bool json) {
  Job job = join_to_search(*settings_from_launcher());
  task.input.explain = [&](const std::string& line) { print_once(job, line); };
  const KnnOutcome outcome = run_knn(job, task);
  report_result(
      json ? fmt::format(R"({{"points":{},"skipped_rows":{}}})", outcome.rows, outcome.skipped_rows)
           : fmt::format("wrote the neighbours of {} points to {}{}", outcome.rows,
                         task.output.name, outcome.in_degrees ? ", with angles in degrees" : ""));
  job.leave();
  return 0;
}

}  // namespace

Action define_knn(CLI::App& app) {
  auto task = std::make_shared<KnnTask>();
  add_point_options(app, task->queries, task->input);
  app.add_option("-k", task->k, "How many neighbours")
      ->check(CLI::Range(1, kMaxNeighbours))
      ->capture_default_str();
  app.add_option("-o,--output", task->output.name, "A .h5, .npy, .fits or .csv file")->required();
  add_reference_options(app, task->references, "Search among these points: a cross-match");
  add_keep_options(app, task->queries, task->references);
  // This gains a smaller output, of one number for each point. It is off since most uses need the
  // ids. Use it for densities. journal/catalogues.md times it, but the gain was not measured.
  app.add_flag("--kth-only", task->kth_only, "Write only each point's distance to its k-th");
  auto json = std::make_shared<bool>();
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", *json, "End with the number of points as one line of JSON");
  app.footer(
      "The output has `ids` and `distances`, N x k, nearest first, in the input's order. An\n"
      "id is a row's number, from 0. Of equally distant points the lower id comes first.\n"
      "Distances are compared by their squares, so two that differ may be written alike.\n"
      "Without --reference a point is not its own neighbour, but its duplicates are.\n"
      "N x 3 numbers, and columns with the usual names, are found without being named.\n"
      "Angles without a unit are read as degrees. Distances on the sky are in degrees.\n\n"
      "Examples: epocharray knn stars.fits -k 8 -o out.h5\n"
      "          epocharray knn stars.csv --sky alpha,delta --reference gaia.fits -k 1 -o "
      "m.csv\n"
      "          epocharray knn snap_099.0.hdf5:PartType1 -k 32 --kth-only -o radii.npy");
  accept_units_in_lengths(app, task->input);
  return worker_program(app, {.takes_whole_host = true}, [=] { return run(*task, *json); });
}

}  // namespace epocharray::cli
