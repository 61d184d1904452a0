// checkpoint: copies a store's last commit into a folder of checkpoints.
#include <fmt/format.h>

#include <thread>

#include "commands.h"
#include "inspection/checkpoint_writer.h"
#include "inspection/visit.h"
#include "launcher/link/checkpoint_requests.h"
#include "launcher/link/job_options.h"
#include "launcher/link/launcher_link.h"
#include "launcher/link/store_folder.h"
#include "options.h"

namespace epocharray::cli {
namespace {

constexpr const char* kExamples =
    R"(It changes nothing in the store, and writes only what the folder's last checkpoint lacks.
If a job is running in --dir, it is asked for one, and must have this folder as its --checkpoint.
No run prunes this checkpoint. To remove it, delete the manifest that `ls` names.

Examples:
  epocharray checkpoint /shared/run1 --dir store
  epocharray ls --dir /shared/run1)";

struct Options {
  std::string checkpoints;
  std::string folder;
};

namespace fs = std::filesystem;

/// The folder of a launcher that is running in --dir, or in a host's folder there.
std::optional<fs::path> find_running_launcher(const fs::path& store) {
  if (is_in_use(store)) return store;
  std::error_code missing;
  for (const fs::path& host : fs::directory_iterator(store, missing)) {
    if (has_had_a_launcher(host) && is_in_use(host)) return host;
  }
  return std::nullopt;
}

int ask_running_job(const fs::path& launcher, const Options& options) {
  const fs::path requests = launcher / kRequestFolder;
  if (std::error_code error;
      !fs::equivalent(requests / kLinkToCheckpoints, options.checkpoints, error)) {
    throw UsageError(fmt::format("a job is running in {}, and {} is not its --checkpoint",
                                 options.folder, options.checkpoints));
  }
  const uint64_t request = post_request(requests, /*stops=*/false);
  for (bool is_running = true; is_running;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    is_running = is_in_use(launcher);
    const std::optional<checkpoint::News> news = take_answer(requests, request);
    if (!news) continue;
    if (!news->error.empty()) throw std::runtime_error("the checkpoint failed: " + news->error);
    report_result(fmt::format("saved epoch {} in {}: wrote {}", news->epoch, options.checkpoints,
                              format_size(news->written_bytes)));
    return 0;
  }
  throw std::runtime_error("the job has ended before it took the checkpoint");
}

int take_checkpoint(const Options& options) {
  if (settings_from_launcher()) {
    throw UsageError(
        "`checkpoint` is no job's program. Give `epocharray run` --checkpoint instead");
  }
  if (const auto launcher = find_running_launcher(options.folder))
    return ask_running_job(*launcher, options);
  if (!has_disks(options.folder)) throw UsageError("there is no store in " + options.folder);
  const OfflineStore store(options.folder, std::nullopt);
  require_a_commit(store.id().epoch(), options.folder);
  store.check_is_live();
  store.warn_of_missing_disks();
  const CheckpointBytes bytes = write_checkpoint(store, options.checkpoints);
  report_result(fmt::format("saved epoch {} in {}: wrote {}, and shares {} with earlier ones",
                            store.epoch(), options.checkpoints, format_size(bytes.written),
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
  return [options] { return take_checkpoint(*options); };
}

}  // namespace epocharray::cli
