#include "worker_program.h"

#include <malloc.h>

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "epocharray/errors.hpp"
#include "inspection/saved_commit.h"
#include "launcher/checkpoint_watch.h"
#include "launcher/link/launcher_link.h"
#include "launcher/link/store_folder.h"
#include "launcher/local_cluster.h"
#include "options.h"

namespace epocharray::cli {
namespace {

/// Each thread has its own arena in glibc's malloc, which by default keeps free memory up to twice
/// the largest vector that the process has ever freed. With many threads that adds up, the more so
/// in a small cache, which sets little or nothing aside for them.
void keep_arenas_small(const Settings& settings) {
  constexpr uint64_t kLeastKeptBytes = 256 << 10, kMostKeptBytes = 1 << 20;
  const uint64_t kept_bytes = settings.cache_bytes / settings.threads / 32;
  if (settings.threads == 1 && kept_bytes > kMostKeptBytes) return;
  mallopt(M_TRIM_THRESHOLD, std::clamp(kept_bytes, kLeastKeptBytes, kMostKeptBytes));
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
}

void add_start_options(CLI::App& app, Start& start) {
  const auto add = [&](const char* name, Start meaning, const char* help) {
    return app.add_flag_callback(
        name, [&start, meaning] { start = meaning; }, help);
  };
  // --resume gains the phases that a stopped run has saved; that gain was not measured. It is off
  // since it skips work that the user may want done again. Use it after a stop or a crash
  // (journal/long-runs.md).
  CLI::Option* resume =
      add("--resume", Start::resume, "Go on from the last saved phase of this command's last run");
  // This gains the same after the program or an input has changed (not measured). It is off since
  // the saved phases may then be wrong. Use it if you know that they still hold, as after mending a
  // later phase (journal/bugs/resume-after-a-failure-takes-a-changed-file.md).
  CLI::Option* changed = add("--resume-changed", Start::resume_changed,
                             "The same, even if that run had another command or other inputs");
  changed->excludes(resume);
  // This gains a new start of an unfinished run's command (not measured). It is off since a host
  // that merely comes back would repeat saved phases. Use it to give that run up
  // (journal/bugs/restarts-beside-a-paused-host-repeat-the-run.md).
  add("--start-over", Start::over, "Start from the first phase, and give up any unfinished run")
      ->excludes(resume, changed);
}

void add_worker_settings(CLI::App& app, Settings& worker) {
  add_size_option(app, "--cache", worker.cache_bytes, "Memory for each worker's cache");
  add_size_option(app, "--disk", worker.disk_bytes, "Each worker's quota on its disk");
  const auto set_block_size = [&worker](const std::string& text) {
    worker.block_bytes = std::clamp<uint64_t>(parse_size(text), 1, UINT32_MAX);
  };
  app.add_option_function<std::string>("--block-size", set_block_size,
                                       "The size of a new store's blocks, 64KiB if not given")
      ->type_name("SIZE");
  app.add_option("--threads", worker.threads, "Compute threads in each worker");
  app.add_option("--run", worker.command.name,
                 "The run's name. The same command then begins it, joins it or goes on with it, "
                 "and repeats no phase once it has finished")
      ->check(is_name())
      ->type_name("NAME");
  add_start_options(app, worker.start);
  // --no-tls gains CPU time: 114 us for a block of 64 KiB with signatures alone, against 188, and
  // 6.1 ms for each new connection. Small reads also get datagrams. It is off on several hosts
  // since whoever sees the packets can then read the data. Use it on a network that you trust, and
  // that has no NAT (journal/transport.md, journal/bugs/blocks-cross-the-network-in-the-clear.md).
  app.add_flag("--tls,!--no-tls", worker.tls,
               "Whether workers encrypt their traffic; by default they do on several hosts");
  // This gains only a baseline. It is off since, without relief, the slowest 1% of hot reads on
  // 1,000 workers took 567 ms, against 42. Use it to measure that (journal/hot-blocks.md).
  app.add_flag("!--no-hot-relief", worker.hot_relief,
               "Owners send hot blocks to everyone themselves; only for comparison");
  // This keeps workers out of each other's memory; no gain in speed was measured. It is off since
  // sharing halved the bytes through sockets, and took 6% off the time in one pair of runs. Use it
  // where a site forbids such reads, or for comparison (journal/machine-sharing.md).
  app.add_flag("!--no-machine-sharing", worker.machine_sharing,
               "A machine's workers use sockets, and never read each other's memory or files");
  add_size_option(app, "--scrub-rate", worker.scrub_bytes_per_s,
                  "Bytes per second that each host reads to find corrupt copies; 0 turns this off");
  add_time_option(app, "--failure-timeout", worker.failure_timeout,
                  "How long a worker may be silent before it counts as failed. Without this "
                  "option, a machine that is silent to several others may be given up sooner");
  worker.adapts_timeouts = true;
  app.get_option("--failure-timeout")->each([&worker](const std::string&) {
    worker.adapts_timeouts = false;
  });
  add_time_option(app, "--save-interval", worker.save_interval,
                  "How often a long pass saves its work; by default as often as is cheap");
  add_time_option(app, "--start-timeout", worker.start_timeout,
                  "How long a starting job waits for all of its workers");
  add_time_option(app, "--unavailable-timeout", worker.unavailable_timeout,
                  "How long to wait for lost data or a lost ledger");
}

void add_checkpoint_options(CLI::App& app, CheckpointSettings& checkpoint) {
  app.option_defaults()->group("Checkpoints");
  const auto set_folder = [&checkpoint](const std::string& path) {
    checkpoint.leaves_folder = path == "none";
    checkpoint.folder = checkpoint.leaves_folder ? "" : path;
  };
  CLI::Option* folder =
      app.add_option_function<std::string>(
             "--checkpoint", set_folder,
             "Keep checkpoints in this folder, which all hosts share. SIGUSR1 takes one, and "
             "stops the job. With `none`, the store forgets the folder that it had")
          ->check(not_empty())
          ->type_name("CKPT");
  add_time_option(app, "--checkpoint-every", checkpoint.interval, "The time between checkpoints");
  add_positive_option(app, "--keep-checkpoints", checkpoint.keep, "How many a run keeps");
  // This saves the disk space of the blocks that change while a checkpoint is written. It is off
  // since the program then stands still for about that long. Use it if the workers' disks are
  // nearly full (journal/checkpoints.md).
  app.add_flag("--blocking-checkpoints", checkpoint.blocks_commits,
               "Syncs wait while a checkpoint is written");
  app.add_option("--abandon-store", checkpoint.abandoned_head,
                 "Restore the checkpoint although head N is open: you vouch that its job is dead, "
                 "and give up what only its store has")
      ->check(CLI::PositiveNumber.description(""))
      ->type_name("N");
  // This lets a run of days outlast two machines that are lost at once. It is off because it gives
  // up saved epochs, which those machines might yet bring back (journal/going-back.md).
  app.add_flag("--may-go-back", checkpoint.may_go_back,
               "If both copies of something stay lost for --unavailable-timeout, give up the "
               "epochs since the last checkpoint, and go on from there");
  for (const char* name : {"--checkpoint-every", "--keep-checkpoints", "--blocking-checkpoints",
                           "--abandon-store", "--may-go-back"}) {
    app.get_option(name)->needs(folder);
  }
  app.add_option("--from", checkpoint.from, "Start a new store as this checkpoint")
      ->check(not_empty())
      ->type_name("CKPT[@EPOCH]");
}

void add_monitor_options(CLI::App& app, monitoring::MonitorOptions& monitor) {
  using Progress = monitoring::MonitorOptions::Progress;
  static const std::map<std::string, Progress> kProgress{
      {"auto", Progress::automatic}, {"lines", Progress::lines}, {"none", Progress::none}};
  app.option_defaults()->group("Watching");
  app.add_option_function<std::string>(
         "--progress", [&monitor](const std::string& how) { monitor.progress = kProgress.at(how); },
         "By default a bar on a terminal, and lines in a log")
      ->check(CLI::IsMember(kProgress).description(""))
      ->type_name("auto|lines|none");
  // These two show a job to Prometheus while it runs, and on a page afterwards; no gain was
  // measured. They are off since one opens a port that asks for no secret, and the other writes a
  // file. Use them to watch a long job, or to find what held it up (journal/observability.md).
  app.add_option("--metrics", monitor.metrics, "Serve Prometheus on loopback; 0.0.0.0:PORT for all")
      ->type_name("PORT");
  app.add_option("--report", monitor.report, "Write an HTML report when the job ends")
      ->type_name("FILE");
}

/// A temporary store lies on one disk, and holds only what can be computed again. So unless the
/// user shapes the cluster, it is one machine with one copy, and a killed worker returns to its own
/// disk.
void fit_to_host(JobOptions& options) {
  const HostShare host{usable_cores(), usable_memory_bytes()};
  options.default_workers = host.workers(
      options.worker.threads, options.fits_cache_to_host ? 0 : options.worker.cache_bytes);
  const bool restarts_as_usual = options.max_restarts >= JobOptions().max_restarts;
  if (options.folder.empty() && !options.workers && restarts_as_usual) options.default_machines = 1;
}

}  // namespace

void print_once(const Job& job, const std::string& line) {
  if (job.rank() != 0) return;
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

std::shared_ptr<JobOptions> add_job_options(CLI::App& app, const ClusterDefaults& defaults) {
  auto options = std::make_shared<JobOptions>();
  options->program = own_command_line();
  options->quiet = true;
  options->announces_resources = defaults.takes_whole_host;
  if (defaults.workers) options->default_workers = defaults.workers;
  if (defaults.machines) options->default_machines = defaults.machines;
  if (defaults.cache_bytes) options->worker.cache_bytes = defaults.cache_bytes;
  options->fits_cache_to_host = defaults.cache_bytes == 0;
  options->wanted_cache_bytes = defaults.wanted_cache_bytes;
  options->worker.threads = defaults.threads;
  options->worker.block_bytes = defaults.block_bytes;

  app.option_defaults()->group("Cluster");
  app.add_option("--workers", options->workers, "Workers on this host; a store remembers its own")
      ->default_str(defaults.takes_whole_host ? "to fit the host"
                                              : std::to_string(options->default_workers));
  app.add_option("--machines", options->machines, "Pretend machines to group them into");
  app.add_option("--dir", options->folder, "The store's folder; without it, a temporary one")
      ->check(not_empty())
      ->required(defaults.needs_store && !settings_from_launcher());
  app.add_option("--max-restarts", options->max_restarts,
                 "How often in a row a killed worker is restarted, if it saves no work in between")
      ->capture_default_str();
  add_worker_settings(app, options->worker);
  app.get_option("--cache")->each(
      [options = options.get()](const std::string&) { options->fits_cache_to_host = false; });
  if (options->fits_cache_to_host) app.get_option("--cache")->default_str("to fit the host");
  app.get_option("--threads")->check(CLI::Range(1, kMaxThreads).description(""));
  add_checkpoint_options(app, options->worker.checkpoint);
  add_monitor_options(app, options->monitor);
  app.option_defaults()->group("Options");
  return options;
}

void name_command(JobOptions& options) {
  const std::vector<std::string>& words = options.program;
  if (words.size() < 2 || std::filesystem::path(words[0]).filename() != "epocharray") return;
  CLI::App launcher;
  launcher.set_help_flag();
  const auto unused = add_job_options(launcher, {});
  options.command = {"epocharray"};
  for (auto word = words.begin() + 1; word < words.end(); ++word) {
    const std::string name = word->substr(0, word->find('='));
    const CLI::Option* option =
        name.starts_with("--") && name != "--" ? launcher.get_option_no_throw(name) : nullptr;
    if (option == nullptr) {
      options.command.push_back(*word);
    } else if (option->get_items_expected_max() != 0 && name == *word && word + 1 < words.end()) {
      ++word;  // The option's value.
    }
  }
  // It may be given a later end, and refuses by itself what must not change.
  if (words[1] == "nbody") options.words_to_resume = 2;
}

void require_dir_for(CLI::App& app, CLI::Option* option) {
  if (!settings_from_launcher()) option->needs(app.get_option("--dir"));
}

void require_store(const std::string& folder) {
  if (holds_store(folder)) return;
  check_is_for_one_host(folder);
  throw UsageError(fmt::format("there is no store in {}", folder));
}

bool is_checkpoint_to_read(const std::string& folder) {
  if (folder.empty() || !names_checkpoints(folder)) return false;
  if (!settings_from_launcher()) return true;
  throw UsageError(
      fmt::format("{} has checkpoints, which this command reads without `epocharray run`", folder));
}

Action worker_program(CLI::App& app, const ClusterDefaults& defaults, Action worker_main) {
  return [&app, options = add_job_options(app, defaults), defaults,
          worker_main = std::move(worker_main)] {
    if (std::optional<Settings> settings = settings_from_launcher()) {
      settings->command.is_own = true;  // The launcher can't see that behind a wrapper.
      replace_own_settings(*settings);
      keep_arenas_small(*settings);
      return worker_main();
    }
    hold_back_usr1();
    if (defaults.needs_store) require_store(options->folder);
    if (defaults.is_long && defaults.is_long(app)) options->announces_resources = true;
    if (options->announces_resources) fit_to_host(*options);
    name_command(*options);
    return run_locally(*options);
  };
}

}  // namespace epocharray::cli
