// verify: checks the copies on the disks, and perhaps repairs them.
#include "commands.h"
#include "inspection/checkpoint_audit.h"
#include "inspection/in_parallel.h"
#include "inspection/listing.h"
#include "launcher/link/launcher_link.h"
#include "launcher/process.h"
#include "options.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

constexpr const char* kExamples =
    R"(It checks each copy's checksum, that the two copies agree, and that they are on two
machines, and exits with 1 if not. It lists the records that have no sound copy.
Without --repair it starts no job and changes nothing.
A store on several hosts is checked by a job of its own, which like any job rebuilds the copies
of a lost disk. The store's last run can still be resumed afterwards.

Examples:
  epocharray verify --dir store
  epocharray verify --dir store --repair
  epocharray verify --dir checkpoints@120
  epocharray run --hosts a,b,c --dir store --secret-file key -- epocharray verify --json)";

struct Options {
  bool repair = false;
  bool json = false;
};

int conclude(const Findings& findings, const Options& options,
             const std::string& subject = "store") {
  // This comes first, since a launcher that has only the result of a killed worker exits with 0.
  if (!findings["ok"]) report_failure("the " + subject + " is damaged");
  report_result(options.json ? format_json(findings) : format_findings(findings));
  return findings["ok"] ? 0 : 1;
}

int verify_checkpoint(const std::string& location, const Options& options) {
  if (options.repair) throw UsageError("a checkpoint is one copy, so --repair has none to use");
  const CheckpointReader reader(checkpoint::parse_checkpoint_path(location), Caching::bypassed);
  // A file that can't be opened would count as damaged.
  raise_descriptor_limit(
      std::min(reader.manifest().files_size(), CheckpointReader::kMostOpenFiles) +
      3 * kDiskThreads);
  return conclude(audit_checkpoint(reader), options, "checkpoint");
}

}  // namespace

Action define_verify(CLI::App& app) {
  auto options = std::make_shared<Options>();
  // This gains two sound copies again (not measured). It is off so that a check changes nothing.
  // Use it once `verify` has found damage (journal/testing-the-array.md).
  app.add_flag("--repair", options->repair, "Replace corrupt and lost copies from the sound ones");
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", options->json, "Print one line of JSON");
  app.footer(kExamples);
  const Action as_job = worker_program(app, {.threads = 1, .needs_store = true}, [options] {
    return conclude(audit_as_worker(*settings_from_launcher(), options->repair), *options);
  });
  return [&app, options, as_job] {
    const auto path = app.get_option("--dir")->as<std::string>();
    const bool is_checkpoint = is_checkpoint_to_read(path);
    if (!is_checkpoint && (options->repair || settings_from_launcher())) return as_job();
    refuse_checkpoint_options(app);
    return is_checkpoint ? verify_checkpoint(path, *options)
                         : conclude(audit_folder(path), *options);
  };
}

}  // namespace epocharray::cli
