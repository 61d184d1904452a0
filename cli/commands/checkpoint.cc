// checkpoint: copies a store's last commit into a folder of checkpoints.
#include <fmt/format.h>

#include "commands.h"
#include "inspection/checkpoint_writer.h"
#include "inspection/visit.h"
#include "launcher/link/job_options.h"
#include "launcher/link/launcher_link.h"
#include "options.h"

namespace epocharray::cli {
namespace {

constexpr const char* kExamples =
    R"(It changes nothing in the store, and writes only what the folder's last checkpoint lacks.
No run prunes a checkpoint that was taken in this way.

Examples:
  epocharray checkpoint /shared/run1 --dir store
  epocharray ls --dir /shared/run1)";

struct Options {
  std::string checkpoints;
  std::string folder;
};

int checkpoint_stopped_store(const Options& options) {
  if (settings_from_launcher()) {
    throw UsageError(
        "`checkpoint` is no job's program. Give `epocharray run` --checkpoint instead");
  }
  if (!has_disks(options.folder)) throw UsageError("there is no store in " + options.folder);
  const OfflineStore store(options.folder, std::nullopt);
  require_a_commit(store.id().epoch(), options.folder);
  store.warn_of_missing_disks();
  const CheckpointBytes bytes = write_checkpoint(store, options.checkpoints);
  report_result(fmt::format("saved epoch {} in {}: wrote {}, and shares {} with earlier ones",
                            store.id().epoch(), options.checkpoints, format_size(bytes.written),
                            format_size(bytes.shared)));
  return 0;
}

}  // namespace

Action define_checkpoint(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("checkpoints", options->checkpoints, "The folder of checkpoints")
      ->check(not_empty())
      ->required();
  app.add_option("--dir", options->folder, "The store's folder")->check(not_empty())->required();
  app.footer(kExamples);
  return [options] { return checkpoint_stopped_store(*options); };
}

}  // namespace epocharray::cli
