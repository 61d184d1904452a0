#include "launcher/lost_ledger.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <set>

#include "base/files.h"
#include "epocharray/errors.hpp"
#include "launcher/link/secret.h"
#include "launcher/link/starts.h"
#include "launcher/link/store_folder.h"
#include "ledger/backends/ledger_folder.h"
#include "ledger/record/ledger_record.h"
#include "ledger/record/runs.h"
#include "monitoring/display/console.h"
#include "rpc/cause.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// Parts of the workers' messages about a ledger that is empty or older than a disk.
constexpr std::array kLedgerTroubles = {"the ledger is empty", "than the ledger"};

/// The same for a job that can be resumed, each with what has to come first.
constexpr const char* kMachinesAreBack = "Once the missing machines are back with their disks";
constexpr std::pair<const char*, const char*> kPassingTroubles[] = {
    {kNoDescriptors, "Once the program keeps fewer files open, or with a higher ulimit -n"},
    {"no copy is within reach", kMachinesAreBack},
    {"but only machine", kMachinesAreBack},
    {"can neither work with", kMachinesAreBack},
    {"has the store's last commit", kMachinesAreBack},
    {"out of disk", "Once there is room"},
    {"nothing is committed", "Once three hosts are up that can reach each other's ports"},
    {"has had no lease", "Once the ledger is faster, or with a higher --failure-timeout"},
    {kLedgerOutOfReach,
     "The other hosts' logs say whether the job has finished there. If it has not, then once the "
     "ledger's hosts are up and in reach"}};
/// And for hosts that have come back to a job that is gone.
constexpr const char* kUnfinishedRun = "has an unfinished run of this command";

std::string quoted_for_shell(const std::string& word) {
  const auto is_plain = boost::is_alnum() || boost::is_any_of("-_=+./,:@%");
  if (!word.empty() && boost::all(word, is_plain)) return word;
  return "'" + boost::replace_all_copy(word, "'", "'\\''") + "'";
}

/// This launcher's command line, or nothing unless that is `epocharray run`. Commands such as
/// `knn`, and Python's functions, start a launcher too.
std::vector<std::string> own_run_command() {
  const std::string line = read_file("/proc/self/cmdline").value_or("");
  std::vector<std::string> words;
  boost::split(words, line.substr(0, line.size() - 1), boost::is_from_range('\0', '\0'));
  if (words.size() < 2 || words[1] != "run") words.clear();
  return words;
}

/// The option that asks for `start`, if there is one.
std::string option_for(Start start) {
  if (start == Start::over) return "--start-over";
  if (start == Start::resume) return "--resume";
  return start == Start::resume_changed ? "--resume-changed" : "";
}

/// This launcher's command line, changed to ask for `start`, and to have `option` if that is given.
std::string own_command_with(Start start, const std::string& option, const JobOptions& options) {
  std::vector<std::string> words = own_run_command();
  if (words.empty()) {
    words = {"epocharray", "run", "--dir", options.folder, "--", "true"};
    start = Start::plain;
  }
  // A rebuild is asked for only once. Hosts that have come since did not take part in it.
  const std::set<std::string> gone{option_for(options.worker.start), option, "--rebuild-ledger",
                                   "--back-to-epoch"};
  for (auto word = words.begin() + 2; word != words.end() && *word != "--";) {
    const bool goes = word->starts_with("--") && gone.contains(word->substr(0, word->find('=')));
    word = goes ? words.erase(word, word + (*word == "--back-to-epoch" ? 2 : 1)) : word + 1;
  }
  for (const std::string& flag : {option_for(start), option}) {
    if (!flag.empty()) words.insert(words.begin() + 2, flag);
  }
  std::ranges::transform(words, words.begin(), quoted_for_shell);
  return boost::join(words, " ");
}

Start resuming(const JobOptions& options) {
  return asks_to_resume(options.worker.start) ? options.worker.start : Start::resume;
}

/// Those of these workers' disks that hold a store.
std::vector<DiskSummary> readable_disks(const std::vector<Settings>& workers) {
  std::vector<DiskSummary> disks;
  for (const Settings& worker : workers) {
    try {
      DiskSummary disk = summarize_folder(worker.data_folder, worker.name);
      if (disk.store() != 0) disks.push_back(std::move(disk));
    } catch (const std::runtime_error&) {
      // A disk that can't be read tells nothing.
    }
  }
  return disks;
}

/// Of these workers' disks, the one with the latest commit.
DiskSummary latest_disk(const std::vector<Settings>& workers) {
  const auto progress = [](const DiskSummary& disk) {
    return std::pair(disk.committed().commit().epoch(), disk.committed().run().state());
  };
  DiskSummary latest;
  for (DiskSummary& disk : readable_disks(workers)) {
    if (progress(disk) > progress(latest)) latest = std::move(disk);
  }
  return latest;
}

/// If they are not, the newer ones may be from a copy of the store, which a rebuild would prefer.
bool are_of_one_incarnation(const std::vector<Settings>& workers) {
  std::set<uint64_t> ids;
  for (const auto& disk : readable_disks(workers)) ids.insert(disk.ledger().incarnation().id());
  return ids.size() == 1;
}

/// Whether the disk's commit is of an unfinished run of this worker's command.
bool holds_unfinished_run(const DiskSummary& disk, const Settings& worker) {
  const wire::Run& run = disk.committed().run();
  return run.has_command() && run.state() != wire::Run::FINISHED &&
         is_same(run.command(), purpose_of(worker).command());
}

/// The last commit in the ledger of a job on one host. It is 0 if there is no such ledger to read.
uint64_t epoch_in_local_ledger(const fs::path& folder) try {
  if (folder.empty() || !fs::exists(folder / "record")) return 0;
  const Ledger::Reading reading = LedgerFolder(folder).read(0);
  return reading.version == 0 ? 0 : parse_ledger_record(reading.record).commit_epoch();
} catch (const std::runtime_error&) {
  return 0;
}

/// Whether this host can tell that this launch's job has saved something. Only the ledger knows
/// whether a commit that a disk has prepared was made.
bool has_own_job_saved(const std::vector<Settings>& workers) {
  const uint64_t last_commit = epoch_in_local_ledger(workers.front().ledger_folder);
  return std::ranges::any_of(readable_disks(workers), [&](const DiskSummary& disk) {
    return std::ranges::count(disk.ledger().launches(), workers.front().launch) != 0 &&
           (disk.ledger().run() == disk.committed().run().id() ||
            (disk.has_prepared() && last_commit > disk.committed().commit().epoch()));
  });
}

/// The start that goes on with what this launch was to do. If it was to begin anew, and has saved
/// nothing, --resume would take up the run before. A host among several can't be sure of that, and
/// may have missed that whole run. So in place of --start-over it gives no option, and then goes
/// along with hosts that resume, or asks what is meant.
Start start_to_go_on(const JobOptions& options, const std::vector<Settings>& workers) {
  if (asks_to_resume(options.worker.start) || has_own_job_saved(workers)) return resuming(options);
  if (options.is_on_several_hosts && options.worker.start == Start::over) return Start::plain;
  return holds_unfinished_run(latest_disk(workers), workers.front()) ? options.worker.start
                                                                     : Start::resume;
}

/// A host that joined a running job is in nobody's --hosts. No disk tells it from one that the
/// operator has left out on purpose, so this only names them, in a sentence that ends with a space.
std::string advice_on_unlisted_hosts(const DiskSummary& disk, const JobOptions& options,
                                     const std::string& self) {
  std::set<std::string> unlisted(disk.machines().begin(), disk.machines().end());
  unlisted.insert(self);
  for (const std::string& host : options.hosts) unlisted.erase(host);
  if (!options.is_on_several_hosts || unlisted.empty()) return "";
  return fmt::format(
      "The store is also on {0}: in the command below, add ,{0} to the end of --hosts, except for "
      "hosts that are gone for good. ",
      fmt::join(unlisted, ","));
}

bool has_record(const fs::path& ledger_folder) {
  try {
    return fs::exists(ledger_folder / "record") && LedgerFolder(ledger_folder).read(0).version != 0;
  } catch (const std::runtime_error&) {
    return true;  // It is damaged, which the workers will report.
  }
}

/// An interruption leaves the old ledger, no ledger or the new one.
void replace_ledger_folder(const fs::path& folder, const std::string& record) {
  LedgerFolder(folder).erase();
  EA_CHECK(LedgerFolder(folder).swap(0, record, random_id()).won);
}

}  // namespace

std::string rebuild_advice(const JobOptions& options, const std::vector<Settings>& workers) {
  const DiskSummary disk = latest_disk(workers);
  Start start =
      holds_unfinished_run(disk, workers.front()) ? resuming(options) : options.worker.start;
  if (options.worker.start == Start::over && !has_own_job_saved(workers)) start = Start::over;
  // This host can't tell whether the job has started over by now. The new ledger will ask.
  if (options.is_on_several_hosts && options.worker.start == Start::over) start = Start::plain;
  const char* const when =
      options.is_on_several_hosts
          ? "If what is missing is gone for good, stop every launcher, leave the lost hosts out of "
            "--hosts, and run this on each host that is left"
          : "To make a new ledger from the workers' disks, run";
  return fmt::format("{}{}: {}", advice_on_unlisted_hosts(disk, options, workers.front().machine),
                     when, own_command_with(start, "--rebuild-ledger", options));
}

std::string new_store_advice(const JobOptions& options) {
  return "If you are sure that it does not, run this on each host: " +
         own_command_with(options.worker.start, "--new", options);
}

std::string move_aside_command(const fs::path& folder) {
  const fs::path path = folder.has_filename() ? folder : folder.parent_path();
  return fmt::format("mv -T {} {}", quoted_for_shell(path),
                     quoted_for_shell(path.string() + ".old"));
}

std::string renaming_advice(const fs::path& folder, const JobOptions& options) {
  const auto has_data = [](const fs::path& part) { return has_written_files(part / "worker-0"); };
  if (has_data(folder)) return "";
  std::set<fs::path> parts;
  std::error_code unreadable;
  for (const fs::path& other : fs::directory_iterator(folder.parent_path(), unreadable)) {
    if (other.extension() != ".old" && holds_store(other) && has_data(other)) parts.insert(other);
  }
  if (parts.empty()) return "";
  const std::string finding = fmt::format(
      "{} holds part of a store, from a job in which a host had that name. For a new store, choose "
      "another --dir",
      parts.begin()->string());
  if (options.worker.shared_disk) {
    // Every host sees all folders. The listed hosts without one take those without a host, in turn.
    size_t turn = 0;
    bool is_before = true;
    for (const std::string& host : options.hosts) {
      is_before &= host != folder.filename();
      const bool has_part = parts.erase(folder.parent_path() / host) != 0;
      turn += is_before && !has_part;
    }
    if (turn >= parts.size()) return finding + ". No folder is left for this host to take";
    parts.erase(parts.begin(), std::next(parts.begin(), std::ptrdiff_t(turn)));
  }
  return fmt::format(
      "{}. If it was this host, list it by that name again. Or rename its folder, and then rebuild "
      "the ledger: {} && mv -T {} {}",
      finding, move_aside_command(folder), quoted_for_shell(*parts.begin()),
      quoted_for_shell(folder));
}

std::string with_advice(std::string cause, const JobOptions& options,
                        const std::vector<Settings>& workers) {
  const auto is_named = [&](const char* trouble) { return boost::contains(cause, trouble); };
  if (options.folder.empty()) return cause;
  // A site's etcd does not go back with the disks.
  const std::string all_lack_the_commit =
      fmt::format("none of the {} workers that are here", workers.front().expected_workers);
  if (!options.worker.etcd_endpoints.empty() && is_named(all_lack_the_commit.c_str())) {
    return fmt::format(
        "{}. The disks that have it are missing: resume once they are back. Or these disks were "
        "put back to a backup, or a copy of the store has taken its ledger. {}",
        cause, rebuild_advice(options, workers));
  }
  // A store of several hosts may have a sound ledger that is out of reach, or a newer one
  // elsewhere.
  const bool seems_lost = is_named(kLedgerOutOfReach) ||
                          (is_named("with a newer ledger") && are_of_one_incarnation(workers));
  if (std::ranges::any_of(kLedgerTroubles, is_named) ||
      (seems_lost && !options.is_on_several_hosts && !is_named(kNoDescriptors))) {
    return fmt::format("{}. {}", cause, rebuild_advice(options, workers));
  }
  if (is_named(kUnfinishedRun)) {
    return fmt::format(
        "{}. To start the program again, on the arrays as they are now, stop every launcher and "
        "give --start-over on every host of --hosts. To go on from the last saved phase, on each "
        "host run this: {}",
        cause, own_command_with(Start::resume, "", options));
  }
  const auto* trouble = std::ranges::find_if(
      kPassingTroubles, [&](const auto& each) { return is_named(each.first); });
  if (trouble == std::end(kPassingTroubles)) return cause;
  const std::string advice = fmt::format("{}. {}, {}run", cause, trouble->second,
                                         options.is_on_several_hosts ? "on each host " : "");
  const Start start = start_to_go_on(options, workers);
  if (is_named(kSilentMembers)) {
    return fmt::format("{} the same command {}. {}", advice,
                       asks_to_resume(start) ? "with --resume" : "without --start-over",
                       rebuild_advice(options, workers));
  }
  if (own_run_command().empty()) {
    return advice + " the same command again" +
           (asks_to_resume(start) ? ", with --resume if it has that option" : "");
  }
  return advice + " this: " + own_command_with(start, "", options);
}

std::vector<DiskSummary> summarize_workers(const std::vector<Settings>& workers) {
  std::vector<DiskSummary> disks;
  disks.reserve(workers.size());
  for (const Settings& worker : workers) {
    disks.push_back(summarize_folder(worker.data_folder,
                                     fmt::format("{} on {}", worker.data_folder, worker.machine)));
  }
  return disks;
}

ReopenPlan plan_rebuild(std::span<const DiskSummary> disks, const Settings& settings) {
  try {
    ReopenPlan plan =
        plan_reopening(disks, random_id(), settings.failure_timeout, settings.back_to_epoch);
    // A new ledger closes the store to an older version, so a job that will be refused makes none.
    const std::string why = why_refused(plan.record, settings);
    if (!why.empty() && !plan.record.saved_run().has_command()) throw UsageError(why);
    return plan;
  } catch (const std::runtime_error& error) {
    throw UsageError(
        fmt::format("the ledger is not rebuilt, and nothing was changed: {}", error.what()));
  }
}

void prepare_local_ledger(const JobOptions& options, const std::vector<Settings>& workers) {
  const fs::path folder = workers.front().ledger_folder;
  if (options.rebuild_ledger) {
    const ReopenPlan plan = plan_rebuild(summarize_workers(workers), workers.front());
    replace_ledger_folder(folder, serialize(plan.record));
    monitoring::announce(LogLevel::info,
                         fmt::format("the ledger is rebuilt from the workers' disks, at epoch {}",
                                     plan.record.commit_epoch()));
    return monitoring::announce(LogLevel::info, plan.description);
  }
  if (has_record(folder)) return;
  for (const DiskSummary& disk : summarize_workers(workers)) {
    if (disk.store() == 0) continue;
    // The resume that follows the rebuild must know of this start.
    std::vector<Settings> refused = workers;
    note_start(folder.parent_path(), refused);
    throw UsageError(
        fmt::format("{} belongs to a store, but the ledger is empty; nothing was erased. {}",
                    disk.name(), rebuild_advice(options, workers)));
  }
  for (const Settings& worker : workers) {
    check_has_no_blocks(worker, quoted_for_shell(folder.parent_path()));
  }
}

}  // namespace epocharray
