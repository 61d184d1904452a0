// ls: a store's arrays and attributes, as of its last commit.
#include <fmt/format.h>

#include "commands.h"
#include "inspection/listing.h"
#include "inspection/offline_store.h"
#include "inspection/visit.h"
#include "launcher/link/launcher_link.h"
#include "options.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

constexpr const char* kExamples =
    R"(It starts no job and changes nothing, so a job may be running. IN USE counts every extent
in which something is written. A store on several hosts is listed by a job of its own. If only
one host is left, its --dir is enough, provided that it has a copy of everything.

Examples:
  epocharray ls --dir store
  epocharray ls --dir checkpoints@120
  epocharray run --hosts a,b,c --dir store --secret-file key -- epocharray ls --json)";

struct Options {
  std::string folder;
  bool json = false;
  std::optional<uint64_t> back_to_epoch;
};

void show(const nlohmann::ordered_json& listing, const Options& options) {
  report_result(options.json ? format_json(listing) : format_listing(listing));
}

int show_checkpoint(const Options& options) {
  refuse_back_to_epoch(options.back_to_epoch);
  const nlohmann::ordered_json listing =
      list_checkpoint(CheckpointReader(checkpoint::parse_checkpoint_path(options.folder)));
  show(listing, options);
  if (listing["checkpoint"]["missing_files"] == 0) return 0;
  throw DataUnavailable("files of this checkpoint are missing. `verify` names them");
}

int list(const Options& options) {
  if (is_checkpoint_to_read(options.folder)) return show_checkpoint(options);
  if (const std::optional<Settings> worker = settings_from_launcher()) {
    refuse_back_to_epoch(options.back_to_epoch);
    visit_store(*worker, [&](Job& job) {
      if (job.rank() == 0) show(list_store(last_commit_seen_by(*worker)), options);
    });
  } else if (has_only_disks(options.folder)) {
    const OfflineStore store(options.folder, options.back_to_epoch);
    fmt::print(stderr, "epocharray: {}\n", store.description());
    show(list_store(store.commit()), options);
  } else {
    refuse_back_to_epoch(options.back_to_epoch);
    show(list_store(last_commit_in(options.folder)), options);
  }
  return 0;
}

}  // namespace

Action define_ls(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("--dir", options->folder, "The store's folder, or CHECKPOINTS[@EPOCH]")
      ->check(not_empty())
      ->required(!settings_from_launcher());
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", options->json, "Print one line of JSON");
  add_back_to_epoch_option(app, options->back_to_epoch);
  app.footer(kExamples);
  return [options] { return list(*options); };
}

}  // namespace epocharray::cli
