#include "launcher/lost_ledger.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <set>

#include "base/files.h"
#include "checkpoint/choice.h"
#include "checkpoint/format/series.h"
#include "epocharray/errors.hpp"
#include "launcher/link/command.h"
#include "launcher/link/secret.h"
#include "launcher/link/starts.h"
#include "launcher/link/store_folder.h"
#include "ledger/backends/ledger_folder.h"
#include "ledger/record/ledger_record.h"
#include "ledger/record/quorum.h"
#include "ledger/record/runs.h"
#include "monitoring/display/console.h"
#include "monitoring/display/units.h"
#include "platform/disk/posix_folder.h"
#include "rpc/cause.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// Parts of the workers' messages about a ledger that is empty or older than a disk.
constexpr std::array kLedgerTroubles = {"the ledger is empty", "than the ledger",
                                        "ledger was removed or replaced while"};

/// The same for a job that can be resumed, each with what has to come first.
constexpr const char* kMachinesAreBack = "Once the missing machines are back with their disks";
constexpr std::pair<const char*, const char*> kPassingTroubles[] = {
    {kNoDescriptors, "Once the program keeps fewer files open, or with a higher ulimit -n"},
    {"no copy is within reach",
     "If those disks are gone for good, `epocharray verify` lists the lost records, `export` still "
     "reads whole arrays, and `drop` or `drop --lost` makes the store usable. Once the missing "
     "machines are back with their disks"},
    {"but only machine", kMachinesAreBack},
    {kTooFewMachines, kMachinesAreBack},
    {kTooFewRacks,
     "If the other hosts are gone for good, start this rack's with --rebuild-ledger, and only them "
     "in --hosts. Once the others are back"},
    {kTooFewListedHosts, "Otherwise, once those hosts are back"},
    {"can neither work with", kMachinesAreBack},
    {"has the store's last commit", kMachinesAreBack},
    {"out of disk", "Once there is room"},
    {"nothing is committed", "Once three hosts are up that can reach each other's ports"},
    {"has had no lease", "Once the ledger is faster, or with a higher --failure-timeout"},
    {kLedgerOutOfReach,
     "The other hosts' logs say whether the job has finished there. If it has not, then once the "
     "ledger's hosts are up and in reach"}};
/// And for hosts that may mean either to go on with the store's run, or to begin another.
constexpr const char* kRunInQuestion = " run of this command, at epoch";

using Words = std::vector<std::string>;
constexpr const char* kAbandonOption = "--abandon-store";
constexpr const char* kAskOption = "--ask-after-epoch";

std::string quoted_for_shell(const std::string& word) {
  const auto is_plain = boost::is_alnum() || boost::is_any_of("-_=+./,:@%");
  if (!word.empty() && boost::all(word, is_plain)) return word;
  return "'" + boost::replace_all_copy(word, "'", "'\\''") + "'";
}

/// This launcher's command line, or nothing unless that is `epocharray run`. Commands such as
/// `knn`, and Python's functions, start a launcher too.
std::vector<std::string> own_run_command() {
  std::vector<std::string> words = arguments_of_process();
  if (words.size() < 2 || words[1] != "run") words.clear();
  return words;
}

/// This launcher's command line with another kind of `start`, and with `option` if that is given.
std::string own_command_with(Words start, const std::string& option, const JobOptions& options) {
  Words words = own_run_command();
  if (words.empty()) {
    words = {"epocharray", "run", "--dir", options.folder, "--", "true"};
    start.clear();
  }
  // A rebuild is asked for only once. Hosts that have come since did not take part in it.
  std::set<std::string> gone{
      "--resume", "--resume-changed", "--start-over",    kAskOption,
      option,     "--rebuild-ledger", "--back-to-epoch", "--allow-missing-data"};
  if (std::ranges::count(start, kAbandonOption) != 0) gone.insert(kAbandonOption);
  for (auto word = words.begin() + 2; word != words.end() && *word != "--";) {
    const bool goes = word->starts_with("--") && gone.contains(word->substr(0, word->find('=')));
    const bool has_value = *word == "--back-to-epoch" || *word == kAskOption || *word == "--dir" ||
                           *word == kAbandonOption;
    word = goes ? words.erase(word, word + (has_value ? 2 : 1)) : word + 1;
  }
  if (!option.empty()) start.insert(start.begin(), option);
  words.insert(words.begin() + 2, start.begin(), start.end());
  std::ranges::transform(words, words.begin(), quoted_for_shell);
  return boost::join(words, " ");
}

bool show_a_commit_of(uint64_t launch, std::span<const DiskSummary> disks) {
  return std::ranges::any_of(disks, [launch](const DiskSummary& disk) {
    return std::ranges::count(disk.ledger().launches(), launch) != 0 &&
           disk.ledger().run() == disk.committed().run().id();
  });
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

/// The one with the latest commit.
DiskSummary latest_of(std::span<const DiskSummary> disks) {
  const auto progress = [](const DiskSummary& disk) {
    return std::pair(disk.committed().commit().epoch(), disk.committed().run().state());
  };
  return disks.empty() ? DiskSummary() : *std::ranges::max_element(disks, {}, progress);
}

/// If they are not, the newer ones may be from a copy of the store, which a rebuild would prefer.
bool are_of_one_incarnation(const std::vector<Settings>& workers) {
  std::set<uint64_t> ids;
  for (const auto& disk : readable_disks(workers)) ids.insert(disk.ledger().incarnation().id());
  return ids.size() == 1;
}

/// The options with which a start does what this launch was to do.
///
/// A host that has not seen its job save anything can't tell what that takes. The job may have
/// gone on elsewhere, and then a new start would repeat its phases. Or it has not, and --resume
/// would take up the run before. So that host only says how far it has seen, and the ledger
/// decides.
Words start_to_go_on(const JobOptions& options, uint64_t launch,
                     std::span<const DiskSummary> disks) {
  const Settings& given = options.worker;
  if (asks_only_by_name(given)) return {};
  if (given.start == Start::resume_changed) return {"--resume-changed"};
  if (given.start == Start::resume || show_a_commit_of(launch, disks)) return {"--resume"};
  const DiskSummary::State last = latest_of(disks).committed();
  // If that run has not finished, this host may only have been brought back to it.
  const bool may_be_own = options.is_on_several_hosts && last.run().state() != wire::Run::FINISHED;
  const uint64_t epoch = std::min(given.ask_after_epoch, may_be_own ? 0 : last.commit().epoch());
  return {kAskOption, std::to_string(epoch)};
}

/// On one host the ledger is at hand. Whether it shows that --resume would take up no unfinished
/// run but that of this worker's own job.
bool local_ledger_allows_resume(const Settings& worker) try {
  const fs::path folder = worker.ledger_folder;
  // A start with --ask-after-epoch leaves no note that it was to follow a finished run. And with
  // --from, --resume would mean the source's run.
  if (worker.ask_after_epoch != UINT64_MAX || !worker.checkpoint.from.empty()) return false;
  if (folder.empty() || !fs::exists(folder / "record")) return false;
  const Ledger::Reading reading = LedgerFolder(folder).read(0);
  if (reading.version == 0) return false;
  const wire::LedgerRecord record = parse_ledger_record(reading.record);
  const bool is_own = is_of_job(record, worker.launch) ||
                      std::ranges::count(record.ended_launches(), worker.launch) != 0;
  return !record.has_saved_run() || record.saved_run().state() == wire::Run::FINISHED ||
         (is_own && runs_saved_run(record));
} catch (const std::runtime_error&) {
  return false;
}

bool asks(const Words& start) { return !start.empty() && start.front() == kAskOption; }

/// What comes just before the command, if its start leaves the choice to the ledger.
std::string explanation_of(const Words& start) {
  if (!asks(start) || own_run_command().empty()) return "";
  return " (this host has not seen the job save anything, so the command asks whether you mean "
         "--resume or --start-over, if that is in doubt)";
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

/// On one host, all disks together may show that a job with --start-over has saved nothing.
bool has_yet_to_start_over(const Words& start, const JobOptions& options,
                           const std::vector<Settings>& workers) {
  if (!asks(start) || options.is_on_several_hosts || !has_start_over(workers.front())) return false;
  const std::vector<DiskSummary> disks = readable_disks(workers);
  return disks.size() == workers.size() && std::ranges::none_of(disks, &DiskSummary::has_prepared);
}

/// The options with which a start on a new --dir does what this launch was to do.
Words start_from(const checkpoint::Head& head, const checkpoint::Manifest& last,
                 const JobOptions& options, const Settings& worker,
                 std::span<const DiskSummary> disks) {
  // The run began after that checkpoint, so there is nothing of it to resume.
  if (checkpoint::has_begun_anew(head, last)) return {"--start-over"};
  const wire::Run saved = checkpoint::run_of(last);
  const Words start = start_to_go_on(options, worker.launch, disks);
  const bool goes_on = saved.state() != wire::Run::FINISHED && !has_start_over(worker);
  return asks(start) && goes_on ? Words{"--resume"} : start;
}

/// This launcher's command line, with another kind of `start` and another --dir.
std::string own_command_in(const std::string& folder, Words start, const JobOptions& options) {
  if (own_run_command().empty()) {
    if (asks(start)) start.erase(start.begin(), start.begin() + 2);  // Only `run` has that option.
    start.insert(start.end(), {"--dir", quoted_for_shell(folder)});
    return "the same command, with " + boost::join(start, " ");
  }
  start.insert(start.begin(), folder);
  return own_command_with(start, "--dir", options);
}

}  // namespace

std::string rebuild_advice(const JobOptions& options, const std::vector<Settings>& workers) {
  const std::vector<DiskSummary> disks = readable_disks(workers);
  Words start = start_to_go_on(options, workers.front().launch, disks);
  if (has_yet_to_start_over(start, options, workers)) start = {"--start-over"};
  const char* const when =
      options.is_on_several_hosts
          ? "If what is missing is gone for good, stop every launcher, leave the lost hosts out of "
            "--hosts, and run this on each host that is left"
          : "To make a new ledger from the workers' disks, run";
  return fmt::format(
      "{}{}{}: {}", advice_on_unlisted_hosts(latest_of(disks), options, workers.front().machine),
      when, explanation_of(start), own_command_with(start, "--rebuild-ledger", options));
}

std::string new_store_advice(const JobOptions& options) {
  return "If you are sure that it does not, run this on each host: " +
         own_command_with(start_to_go_on(options, /*launch=*/0, /*disks=*/{}), "--new", options);
}

std::string move_aside_command(const fs::path& folder) {
  const fs::path path = folder.has_filename() ? folder : folder.parent_path();
  return fmt::format("mv -T {} {}", quoted_for_shell(path),
                     quoted_for_shell(path.string() + ".old"));
}

std::string with_advice(std::string cause, const JobOptions& options,
                        const std::vector<Settings>& workers) {
  const auto is_named = [&](const char* trouble) { return boost::contains(cause, trouble); };
  if (options.folder.empty()) return cause;
  // A store of several hosts may have a sound ledger that is out of reach, or a newer one
  // elsewhere.
  const bool seems_lost = is_named(kLedgerOutOfReach) ||
                          (is_named("with a newer ledger") && are_of_one_incarnation(workers));
  if (std::ranges::any_of(kLedgerTroubles, is_named) ||
      (seems_lost && !options.is_on_several_hosts && !is_named(kNoDescriptors))) {
    return fmt::format("{}. {}", cause, rebuild_advice(options, workers));
  }
  if (is_named(kRunInQuestion)) {
    return fmt::format(
        "{}. To start the program again, on the arrays as they are now, stop every launcher and "
        "give --start-over on every host of --hosts. To go on from the last saved phase, on each "
        "host run this: {}",
        cause, own_command_with({"--resume"}, "", options));
  }
  const auto* trouble = std::ranges::find_if(
      kPassingTroubles, [&](const auto& each) { return is_named(each.first); });
  if (trouble == std::end(kPassingTroubles)) return cause;
  Words start = start_to_go_on(options, workers.front().launch, readable_disks(workers));
  if (asks(start) && local_ledger_allows_resume(workers.front())) {
    start = {"--resume"};
  }
  const bool resumes = !asks(start);
  if (has_yet_to_start_over(start, options, workers)) start = {"--start-over"};
  const std::string advice =
      fmt::format("{}, {}run", trouble->second, options.is_on_several_hosts ? "on each host " : "");
  if (start.empty() && is_named(kSilentMembers))
    return fmt::format("{}. {} the same command. {}", cause, advice,
                       rebuild_advice(options, workers));
  if (start.empty() && own_run_command().empty())
    return fmt::format("{}. {} the same command again", cause, advice);
  if (is_named(kSilentMembers)) {
    return fmt::format("{}. {} the same command with {}{}. {}", cause, advice,
                       fmt::join(start, " "), resumes ? "" : ", not --resume or --start-over",
                       rebuild_advice(options, workers));
  }
  if (own_run_command().empty()) {
    return fmt::format("{}. {} the same command again, with --resume {}", cause, advice,
                       resumes ? "if it has that option" : "only if this job has saved a phase");
  }
  return fmt::format("{}. {} this{}: {}", cause, advice, explanation_of(start),
                     own_command_with(start, "", options));
}

void show_way_to_checkpoint(const JobOptions& options, const std::vector<Settings>& workers) try {
  const std::string& checkpoints = options.worker.checkpoint.folder;
  if (checkpoints.empty() || options.folder.empty()) return;
  const auto last = run_now(checkpoint::read_last(*posix_folder(checkpoints)));
  if (!last) return;
  const checkpoint::Head head = run_now(checkpoint::read_last_head(*posix_folder(checkpoints)));
  const uint64_t epoch = last->commit().epoch();
  const std::vector<DiskSummary> disks = readable_disks(workers);
  const uint64_t seen = latest_of(disks).committed().commit().epoch();
  Words start = start_from(head, *last, options, workers.front(), disks);
  if (head.is_open) start.insert(start.end(), {kAbandonOption, std::to_string(head.number)});
  const double age_s = std::max(std::difftime(std::time(nullptr), last->unix_seconds()), 0.0);
  const std::string folder = (fs::absolute(options.folder) / "").lexically_normal().parent_path();
  monitoring::announce(
      LogLevel::warning,
      fmt::format(
          "if what the store lacks is gone for good, go back to the checkpoint {}@{}, which "
          "is {} old. That gives up {} that this host's disks have seen, and erases "
          "nothing. {}: {}",
          checkpoints, checkpoint::shown_epoch(*last), monitoring::time_text(age_s),
          monitoring::count_text(seen - std::min(seen, epoch), "later epoch"),
          options.is_on_several_hosts
              ? "Stop every launcher, leave lost hosts out of --hosts, and run "
                "this on each host"
              : "Run",
          own_command_in(fmt::format("{}-from-{}", folder, checkpoint::shown_epoch(*last)), start,
                         options)));
} catch (const std::runtime_error& error) {
  monitoring::announce(LogLevel::warning, error.what());
}

namespace {

std::vector<DiskSummary> summarize_workers(const std::vector<Settings>& workers) {
  std::vector<DiskSummary> disks;
  disks.reserve(workers.size());
  for (const Settings& worker : workers) {
    disks.push_back(summarize_folder(worker.data_folder,
                                     fmt::format("{} on {}", worker.data_folder, worker.machine)));
  }
  return disks;
}

}  // namespace

ReopenPlan plan_rebuild(std::span<const DiskSummary> disks, const Settings& settings) {
  try {
    return plan_reopening(disks, random_id(), settings.failure_timeout, settings.back_to_epoch,
                          settings.allows_missing_data);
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
    note_start(folder.parent_path(), options.program, refused);
    throw UsageError(
        fmt::format("{} belongs to a store, but the ledger is empty; nothing was erased. {}",
                    disk.name(), rebuild_advice(options, workers)));
  }
  for (const Settings& worker : workers) {
    check_has_no_blocks(worker, quoted_for_shell(folder.parent_path()));
  }
}

}  // namespace epocharray
