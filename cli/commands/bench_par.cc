// bench par: the main job's yardstick, which needs no cluster.
#include <fmt/format.h>

#include "bench/par/par.h"
#include "commands.h"
#include "options.h"

namespace epocharray::cli {
namespace {

void add_options(CLI::App& app, bench::ParOptions& options) {
  app.add_option("--seed", options.seed, "Which points to generate")->capture_default_str();
  add_positive_option(app, "-n,--points", options.points, "The job's points");
  add_positive_option(app, "--compute-threads", options.compute_threads,
                      "The job's threads, on all hosts");
  add_positive_option(app, "--host-count", options.hosts,
                      "How many hosts like this one the job runs on");
  add_positive_option(app, "--network-mb-per-s", options.network_mb_per_s,
                      "The rate at which one host sends while all hosts are sending");
  add_positive_option(app, "--max-points-in-memory", options.max_points_in_memory,
                      "nanoflann gets no more than these; each takes 56 bytes");
  add_size_option(app, "--bytes", options.disk_bytes, "The file with which the disk is measured");
  app.add_option("--dir", options.folder, "A folder on that disk")->check(CLI::ExistingDirectory);
}

}  // namespace

Action define_bench_par(CLI::App& app) {
  auto options = std::make_shared<bench::ParOptions>();
  auto json = std::make_shared<bool>(false);
  add_options(app, *options);
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", *json, "End with one line of JSON");
  app.footer(
      "par = max(T, W) + 3 max(T / 0.6, W) + 4 W, where T is nanoflann's time for the\n"
      "neighbours, and W the time to write the points twice, or to send them once.\n\n"
      "Example: epocharray bench par --points 10000000 --compute-threads 4 --dir /scratch");
  return [options, json] {
    fmt::print("{}\n", bench::measure_par(*options).dump(*json ? -1 : 2));
    return 0;
  };
}

}  // namespace epocharray::cli
