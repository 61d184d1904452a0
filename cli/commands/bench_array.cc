// The benchmarks of the array itself: bench hit, read, write, mixed, sparse, walk, sync, hot,
// patterns and pressure.
#include <fmt/format.h>

#include "bench/array/benchmarks.h"
#include "bench/checkpoint/checkpoint.h"
#include "bench/measure/stopwatch.h"
#include "launcher/link/launcher_link.h"
#include "options.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

constexpr uint64_t kMiB = 1 << 20;

std::string shown(const bench::Figures& value) {
  if (value.is_string()) return value.get<std::string>();
  return value.is_number_float() ? fmt::format("{:.5g}", value.get<double>()) : value.dump();
}

/// Formats rows that all have the same keys. The first key is the row's name.
std::string as_table(const bench::Figures& rows) {
  std::string text;
  for (size_t line = 0; line <= rows.size(); ++line) {
    size_t width = 32;
    text += "\n  ";
    for (const auto& [key, value] : rows[line == 0 ? 0 : line - 1].items()) {
      text += fmt::format("{:<{}}", line == 0 ? key : shown(value), std::exchange(width, 15));
    }
  }
  return text;
}

std::string as_lines(const bench::Figures& figures) {
  std::string text;
  for (const auto& [key, value] : figures.items()) {
    text += fmt::format("{}{:<27} {}", text.empty() ? "" : "\n", key,
                        key == "cases" ? as_table(value) : shown(value));
  }
  return text;
}

/// Returns the value of --json.
std::shared_ptr<bool> add_shared_options(CLI::App& app, uint64_t& seed) {
  auto json = std::make_shared<bool>(false);
  app.add_option("--seed", seed, "Decides the data and the order")->capture_default_str();
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", *json, "End with one line of JSON");
  return json;
}

/// Adds the options that all benchmarks share, and those of the cluster. A benchmark's workers have
/// one compute thread.
template <class Options>
Action benchmark(CLI::App& app, ClusterDefaults defaults, std::shared_ptr<Options> options,
                 bench::Figures (*run)(Job&, const Options&)) {
  defaults.threads = 1;
  const std::shared_ptr<bool> json = add_shared_options(app, options->seed);
  return worker_program(app, defaults, [=, name = app.get_name()] {
    const bench::Stopwatch starting;
    Job job = Job::join();
    bench::Figures figures = {{"ok", true},
                              {"benchmark", name},
                              {"seed", options->seed},
                              {"workers", job.size()},
                              {"machines", job.machines()},
                              {"cache_bytes", job.cache_bytes()},
                              {"block_bytes", job.block_bytes()},
                              {"start_seconds", starting.seconds()}};
    figures.update(run(job, *options));
    if (job.rank() == 0) report_result(*json ? figures.dump() : as_lines(figures));
    return 0;
  });
}

}  // namespace

Action define_bench_checkpoint(CLI::App& app) {
  auto options = std::make_shared<bench::CheckpointOptions>();
  const std::shared_ptr<bool> json = add_shared_options(app, options->seed);
  add_positive_option(app, "--over-cache", options->array_over_cache,
                      "The array's size over that of all caches");
  app.footer("Example: epocharray bench checkpoint --checkpoint /shared/new-folder");
  const auto cluster =
      add_job_options(app, {.workers = 8, .machines = 4, .cache_bytes = 64 * kMiB, .threads = 1});
  return [=] {
    if (settings_from_launcher()) {
      report_result(bench::checkpoint_worker(*options).dump());
    } else {
      const bench::Figures figures = bench::checkpoint_costs(*cluster);
      report_result(*json ? figures.dump() : as_lines(figures));
    }
    return 0;
  };
}

Action define_bench_hit(CLI::App& app) {
  auto options = std::make_shared<bench::HitOptions>();
  add_positive_option(app, "--seconds", options->seconds, "How long to measure");
  app.footer("Example: epocharray bench hit --seconds 3");
  return benchmark(app, {.workers = 1, .machines = 1, .cache_bytes = 128 * kMiB}, options,
                   bench::hit);
}

Action define_bench_read(CLI::App& app) {
  auto options = std::make_shared<bench::ReadOptions>();
  app.add_option("--pattern", options->pattern, "Which blocks")
      ->capture_default_str()
      ->check(CLI::IsMember({"zipf", "uniform", "scan", "own", "peer"}));
  // This gains a figure for reads of a part of a block. It is off since the usual figure is for
  // whole blocks. Use it to measure that path; journal/small-reads.md has its results.
  app.add_flag("--small", options->is_small, "Check out 64 bytes, and not their whole block");
  app.add_option("--prefetch", options->prefetch, "How many reads ahead to prefetch");
  add_size_option(app, "--bytes", options->bytes, "The array's size");
  add_positive_option(app, "--seconds", options->seconds, "How long to measure");
  app.footer("Example: epocharray bench read --pattern scan --prefetch 16 --bytes 1GiB");
  return benchmark(app, {.workers = 8, .machines = 4, .cache_bytes = 128 * kMiB}, options,
                   bench::read);
}

Action define_bench_write(CLI::App& app) {
  auto options = std::make_shared<bench::WriteOptions>();
  app.add_option("--pattern", options->pattern, "One writer in each block, or all of them")
      ->capture_default_str()
      ->check(CLI::IsMember({"partitioned", "interleaved"}));
  add_size_option(app, "--bytes", options->bytes, "The array's size");
  app.footer("Example: epocharray bench write --pattern interleaved --bytes 512MiB");
  return benchmark(app, {.workers = 8, .machines = 4, .cache_bytes = 128 * kMiB}, options,
                   bench::write);
}

Action define_bench_mixed(CLI::App& app) {
  auto options = std::make_shared<bench::MixedOptions>();
  add_positive_option(app, "--seconds", options->seconds, "How long to measure");
  add_positive_option(app, "--array-over-cache", options->array_over_cache,
                      "The array's size, as a multiple of the caches");
  // This gains the figures of a failure. It is off since the others are then those of fewer
  // machines. Use it after a change to suspicion or recovery (journal/slowest-requests.md).
  app.add_flag("--lose-machine", options->loses_machine,
               "The last machine falls silent amid the traffic; report the slowest requests");
  app.footer("Example: epocharray bench mixed --workers 4 --seconds 30");
  return benchmark(app, {.workers = 16, .machines = 4, .cache_bytes = 128 * kMiB}, options,
                   bench::mixed);
}

Action define_bench_sparse(CLI::App& app) {
  auto options = std::make_shared<bench::SparseOptions>();
  add_positive_option(app, "--array-over-cache", options->array_over_cache,
                      "The array's size, as a multiple of the caches");
  add_positive_option(app, "--gathered", options->gathered,
                      "The rows to gather, as a multiple of the array's");
  add_positive_option(app, "--changed", options->changed,
                      "The share of the rows that each epoch changes");
  add_positive_option(app, "--epochs", options->epochs, "How many epochs change rows");
  app.add_option("--only", options->only, "Run only this part")
      ->check(CLI::IsMember({"rows", "row-sums", "sums"}));
  app.footer("Example: epocharray bench sparse --workers 2 --threads 4 --cache 256MiB");
  return benchmark(app, {.workers = 8, .machines = 4, .cache_bytes = 64 * kMiB}, options,
                   bench::sparse);
}

Action define_bench_walk(CLI::App& app) {
  auto options = std::make_shared<bench::WalkOptions>();
  add_positive_option(app, "--array-over-cache", options->array_over_cache,
                      "The array's size, as a multiple of the caches");
  add_positive_option(app, "--steps", options->steps, "The checkouts of each thread");
  app.add_option("--writes", options->writes, "The share of the checkouts that write")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1.0));
  // Off since all benchmarks use incompressible data. Turn it on to measure reads of compressed
  // blocks (journal/page-checksums.md).
  app.add_flag("--compressible", options->is_compressible, "Use data that compresses to half");
  app.footer("Example: epocharray bench walk --workers 2 --threads 4 --cache 256MiB");
  return benchmark(app, {.workers = 8, .machines = 4, .cache_bytes = 64 * kMiB}, options,
                   bench::walk);
}

Action define_bench_sync(CLI::App& app) {
  auto options = std::make_shared<bench::SyncOptions>();
  add_positive_option(app, "--blocks", options->blocks, "The array's size");
  add_positive_option(app, "--changed", options->changed,
                      "Scattered blocks that each sync changes");
  add_positive_option(app, "--syncs", options->syncs, "How many to time");
  app.footer("Example: epocharray bench sync --workers 16 --changed 1000");
  return benchmark(app,
                   {.workers = 64, .machines = 8, .cache_bytes = 16 * kMiB, .block_bytes = 4096},
                   options, bench::sync);
}

Action define_bench_hot(CLI::App& app) {
  auto options = std::make_shared<bench::HotOptions>();
  add_positive_option(app, "--epochs", options->epochs, "How many sets of 64 blocks");
  app.footer("Example: epocharray bench hot --workers 40 --machines 8");
  return benchmark(app, {.workers = 400, .machines = 40, .cache_bytes = 16 * kMiB}, options,
                   bench::hot);
}

Action define_bench_patterns(CLI::App& app) {
  auto options = std::make_shared<bench::PatternsOptions>();
  app.add_option("--only", options->only, "Run the cases that have this in their name");
  add_positive_option(app, "--scale", options->scale, "Multiplies the records of every case");
  app.footer("Example: epocharray bench patterns --only 'scatter 8 B' --scale 10");
  return benchmark(app, {.workers = 8, .machines = 4, .cache_bytes = 32 * kMiB}, options,
                   bench::patterns);
}

Action define_bench_pressure(CLI::App& app) {
  auto options = std::make_shared<bench::PressureOptions>();
  add_positive_option(app, "--epochs", options->epochs, "How many");
  app.add_option("--pinned", options->pinned, "The fraction of each cache that is pinned")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--reused", options->reused, "The fraction of each cache that is reused")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1.0));
  app.footer("Example: epocharray bench pressure --epochs 20 --pinned 0.25");
  return benchmark(app, {.workers = 4, .machines = 4, .cache_bytes = 16 * kMiB}, options,
                   bench::pressure);
}

}  // namespace epocharray::cli
