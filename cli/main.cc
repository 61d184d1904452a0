#include <fmt/format.h>

#include <filesystem>
#include <span>

#include "base/free_space.h"
#include "commands.h"
#include "epocharray/errors.hpp"
#include "help.h"
#include "launcher/link/launcher_link.h"
#include "monitoring/display/console.h"
#include "numbers.h"

namespace epocharray::cli {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

constexpr const char* kExamples = R"(Examples (--help after a command tells more):
  epocharray generate clustered -n 1000000 -o points.npy
  epocharray knn points.npy -k 8 -o neighbours.h5
  epocharray run --workers 8 --dir store -- ./my-program
  epocharray status --dir store --watch)";
constexpr const char* kBenchExamples = R"(Examples:
  epocharray bench job --workers 4 --cache 32MiB
  epocharray run --hosts a,b,c --secret-file ~/secret -- epocharray bench mixed --json)";

struct Command {
  const char* name;
  const char* summary;
  Action (*define)(CLI::App&);
};

constexpr Command kCommands[] = {
    {"run", "Starts a job's workers on this host, and looks after them", define_run},
    {"status", "Shows what a job is doing", define_status},
    {"report", "Writes an HTML report of a run", define_report},
    {"ls", "Lists a store's arrays and attributes", define_ls},
    {"verify", "Checks every copy of every block in a store", define_verify},
    {"checkpoint", "Copies a store's last commit into a folder of checkpoints", define_checkpoint},
    {"drain", "Takes this host out of a running job, with no abort", define_drain},
    {"drop", "Removes arrays and saved trees from a store", define_drop},
    {"discard", "Frees the old folders that were set aside on this host", define_discard},
    {"generate", "Makes synthetic points, or a simulation's initial conditions", define_generate},
    {"import", "Copies a file into a new array of a store", define_import},
    {"export", "Copies an array of a store into a file", define_export},
    {"tree", "Builds a tree once, and saves it in a store for later commands", define_tree},
    {"knn", "Finds the exact k nearest neighbours of every point", define_knn},
    {"density", "Estimates each point's density from its nearest neighbours", define_density},
    {"match", "Lists all pairs of points within a radius", define_match},
    {"pairs", "Counts pairs of points by their distance", define_pairs},
    {"fof", "Finds friends-of-friends groups", define_fof},
    {"haloes", "Finds haloes, with their centres, masses and radii", define_haloes},
    {"nbody", "Moves points under their own gravity", define_nbody},
    {"mesh", "Deposits the points' mass on a mesh or a map", define_mesh},
    {"power", "Measures the points' power spectrum", define_power},
};

constexpr Command kBenchmarks[] = {
    {"job", "The main job: sort, nearest neighbours and gravity", define_bench_job},
    {"failover", "The main job, clean and with a machine lost", define_bench_failover},
    {"checkpoint", "Writing and restoring checkpoints", define_bench_checkpoint},
    {"par", "The main job's yardstick: nanoflann's rate and the disk's limit", define_bench_par},
    {"hit", "Checkout and release of a cached block", define_bench_hit},
    {"read", "Reads of whole blocks", define_bench_read},
    {"write", "Rewriting an array, and the sync", define_bench_write},
    {"mixed", "Local and skewed reads, and some writes", define_bench_mixed},
    {"sparse", "Small, scattered reads, writes and sums", define_bench_sparse},
    {"walk", "Single small checkouts, each chosen by the last", define_bench_walk},
    {"sync", "The cost of a sync that changes little", define_bench_sync},
    {"hot", "Everyone reads the same new blocks", define_bench_hot},
    {"patterns", "Small writes and reads in any order", define_bench_patterns},
    {"pressure", "Pins, scans and rewrites in small caches", define_bench_pressure},
};

std::vector<std::string>& arguments() {
  static std::vector<std::string> after_the_program;
  return after_the_program;
}

/// Parsing will set `chosen` to the action of the command that was named. Only that command gets
/// its options, since every worker would keep the others' in memory for as long as it runs.
void add_commands(CLI::App& parent, std::span<const Command> commands, Action& chosen) {
  for (const Command& command : commands) {
    CLI::App* added = parent.add_subcommand(command.name, command.summary);
    added->preparse_callback([&chosen, &command, added](size_t) {
      added->callback([&chosen, action = command.define(*added)] { chosen = action; });
      for (CLI::Option* option : added->get_options()) {
        if (option->get_type_name().starts_with("FLOAT")) option->transform(rounded_once);
      }
    });
  }
}

int parse_and_run(int argc, char** argv) {
  CLI::App app("Arrays larger than memory, shared by the workers of a cluster.", "epocharray");
  app.set_version_flag("--version", "epocharray " EPOCHARRAY_VERSION);
  app.formatter(std::make_shared<OwnOptionsFirst>());
  app.footer(kExamples);
  app.require_subcommand(0, 1);
  Action chosen;
  add_commands(app, kCommands, chosen);
  CLI::App* bench = app.add_subcommand("bench", "Runs a benchmark, and checks its answers");
  bench->require_subcommand(1)->footer(kBenchExamples);
  add_commands(*bench, kBenchmarks, chosen);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help_or_version) {
    return app.exit(help_or_version);
  } catch (const CLI::ParseError& error) {
    throw UsageError(fmt::format("{} (see --help)", error.what()));
  }
  if (chosen) return chosen();
  fmt::print(stderr, "{}", app.help());
  return kExitUsage;
}

int run_command(int argc, char** argv) try {
  arguments().assign(argv + 1, argv + argc);
  const int code = parse_and_run(argc, argv);
  const std::optional<std::string> trouble = monitoring::check_standard_output();
  if (code == 0 && trouble) throw std::runtime_error(*trouble);
  return code;
} catch (const UsageError& error) {
  report_failure(error.what());
  return kExitUsage;
} catch (const std::exception& error) {
  report_failure(error.what());
  return kExitFailure;
}

}  // namespace

std::vector<std::string> own_command_line() {
  std::vector<std::string> line = arguments();
  line.insert(line.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  return line;
}

}  // namespace epocharray::cli

int main(int argc, char** argv) {
  // A parent that ignores SIGCHLD, or reaps all children, never gets the exit code. So the Python
  // package asks for it in the output. The workers that this process starts must not print theirs.
  constexpr const char* kAsksForCode = "EPOCHARRAY_PRINT_EXIT_CODE";
  const bool prints_code = std::getenv(kAsksForCode) != nullptr;
  unsetenv(kAsksForCode);
  epocharray::heed_file_size_limit();
  const int code = epocharray::cli::run_command(argc, argv);
  if (prints_code) std::printf("\n{\"exit_code\": %d}\n", code);
  return code;
}
