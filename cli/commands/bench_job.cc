// bench job and bench failover: the main job, and what the loss of a machine costs it.
#include <fmt/format.h>

#include "bench/failover/failover.h"
#include "bench/job/main_job.h"
#include "bench/par/par.h"
#include "launcher/link/launcher_link.h"
#include "options.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

constexpr ClusterDefaults kMainJobCluster{
    .workers = 16, .machines = 4, .cache_bytes = 128 << 20, .threads = 1};

constexpr uint64_t kProbeBytes = 1 << 30;

/// The values of `--at`, and the main job's stages that they stand for.
const std::map<std::string, std::string>& stages_of_loss() {
  static const std::map<std::string, std::string> stages{{"load", "load"},
                                                         {"sort", "sort"},
                                                         {"first-step", "knn and gravity 1"},
                                                         {"step", "gravity 2"}};
  return stages;
}

struct Options {
  bench::MainJobOptions job;
  bool json = false;
  std::string at = "step";
  std::string timeline;  ///< What the driver of `bench failover` tells its workers.
};

std::string sixteen_hex_digits(const std::string& text) {
  const bool is_digest =
      text.size() == 16 && text.find_first_not_of("0123456789abcdef") == std::string::npos;
  return is_digest ? "" : "it must be 16 hexadecimal digits";
}

std::shared_ptr<Options> add_main_job_options(CLI::App& app) {
  auto options = std::make_shared<Options>();
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", options->json, "End with one line of JSON");
  app.add_option("--seed", options->job.seed, "Which points to generate")->capture_default_str();
  app.add_option("-n,--points", options->job.points, "How many; by default 1.8 times the caches")
      ->check(not_negative());
  // This gains a time that is nearer that of real data: 28.5 s in one run, against 24.8. It is off
  // so that runs compare with the recorded ones. Use it to plan a real job (journal/one-pass.md).
  app.add_flag("--unkind", options->job.unkind,
               "Unequal masses and a random user's field, which compress as real data does");
  app.add_option_function<std::string>(
         "--digest",
         [options](const std::string& text) {
           options->job.neighbour_digest = std::stoull(text, nullptr, 16);
         },
         "The neighbour_digest of an earlier run, which this one must match")
      ->check(sixteen_hex_digits);
  return options;
}

std::string summary(const nlohmann::ordered_json& figures) {
  const auto number = [&](const char* key) { return figures[key].get<double>(); };
  std::string text = fmt::format(
      "{} points, {:.1f} times the caches of {} workers, in {:.1f} s\n"
      "  nearest neighbours  {:.0f} points per core and second\n"
      "  gravity             {:.0f} points per core and second, rms error {:.1e}\n"
      "  memory per worker   its cache, plus {:.0f} MiB at the peak\n"
      "  disk                {:.2f} times the array, with both copies\n",
      figures["points"].get<uint64_t>(), number("array_over_cache"), number("workers"),
      number("seconds"), number("knn_points_per_core_s"), number("gravity_points_per_core_s"),
      number("force_rms_error"), number("rss_over_cache_mib"), number("peak_disk_over_array"));
  for (const auto& failure : figures["failures"]) {
    text += fmt::format("WRONG: {}\n", failure.get<std::string>());
  }
  if (!figures["ok"]) return text + "FAILED";
  if (figures["neighbour_digest_compared"]) text += "The neighbours have their known digest.\n";
  return text + "Checked by brute force: the answers are right.";
}

int run_job(const Options& options) {
  Job job = Job::join();
  const nlohmann::ordered_json figures = bench::run_main_job(job, options.job);
  job.leave();
  // This comes first, since a launcher that has only the result of a killed worker exits with 0.
  if (!figures["ok"]) report_failure("the job's answers are wrong");
  // Every worker has the same figures, and rank 0 may be the one that is about to be lost.
  report_result(options.json ? figures.dump() : summary(figures));
  return figures["ok"] ? 0 : 1;
}

int work_in_failover(const Options& options) {
  if (options.timeline.empty()) {
    throw UsageError("bench failover starts its own clusters, so it can't be given to `run`");
  }
  Job job = Job::join();
  const nlohmann::ordered_json figures = bench::failover_worker(job, options.job, options.timeline);
  job.leave();
  report_result(figures.dump());
  return 0;
}

int drive_failover(const Options& options, JobOptions cluster) {
  if (!cluster.folder.empty()) throw UsageError("bench failover needs new stores; set TMPDIR");
  cluster.program.emplace_back("--timeline");
  const nlohmann::ordered_json figures =
      bench::failover(std::move(cluster), stages_of_loss().at(options.at));
  fmt::print("{}\n", figures.dump(options.json ? -1 : 2));
  return figures["ok"] ? 0 : 1;
}

}  // namespace

Action define_bench_job(CLI::App& app) {
  const std::shared_ptr<Options> options = add_main_job_options(app);
  app.add_option("--steps", options->job.steps, "Steps of gravity; 0 stops after the neighbours")
      ->check(CLI::Range(0, 100))
      ->capture_default_str();
  // This gains the points for a later look (not measured). It is off since they fill the disk. Use
  // it before `export` or `verify`. No journal entry has it.
  app.add_flag("--keep", options->job.keep, "Leave the arrays, named job.*, in the store of --dir");
  const auto probe_disk = [options] {
    options->job.probe_disk = [] {
      return bench::probe_disk(settings_from_launcher()->data_folder, kProbeBytes);
    };
  };
  // This tells a disk that slows down from a job that does. It is off since it writes 1 GiB more at
  // each stage; that cost was not measured. Use it if a large job is slow for its size
  // (journal/sort-capacity.md).
  app.add_flag_callback("--probe-disk", probe_disk,
                        "Between the stages, time a plain write of 1 GiB");
  app.add_option("--picture", options->job.picture, "Draw the points after the last step, as PNG")
      ->type_name("FILE");
  app.footer("Example: epocharray bench job --workers 4 --cache 32MiB");
  return worker_program(app, kMainJobCluster, [options] { return run_job(*options); });
}

Action define_bench_failover(CLI::App& app) {
  const std::shared_ptr<Options> options = add_main_job_options(app);
  app.add_option("--at", options->at, "In which stage the machine is lost; `step` is the second")
      ->check(CLI::IsMember(stages_of_loss()))
      ->capture_default_str();
  app.add_option("--timeline", options->timeline)->group("");  // Hidden from --help.
  app.footer("Example: epocharray bench failover --workers 6 --machines 3 --cache 32MiB");
  return [options, cluster = add_job_options(app, kMainJobCluster)] {
    return settings_from_launcher() ? work_in_failover(*options)
                                    : drive_failover(*options, *cluster);
  };
}

}  // namespace epocharray::cli
