#include "ledger/record/runs.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>

#include "ledger/record/drains.h"
#include "ledger/record/inputs.h"
#include "ledger/record/named_runs.h"

namespace epocharray {
namespace {

using Record = wire::LedgerRecord;
using Registrations = std::span<const wire::Registration>;
using Launches = google::protobuf::RepeatedField<uint64_t>;

/// The list grows by one for each launcher's folder that has left the store, or was emptied.
constexpr size_t kMaxEarlierLaunches = 4096;
constexpr int kMaxUnsavedCommands = 16;

constexpr const char* kNothingToResume =
    "there is nothing to resume: this command was stopped here before it had joined a job, and the "
    "run before that has finished. Leave out --resume to start from the first phase, on the arrays "
    "as they are now, or replace it by --resume-changed to go on with the finished run";
constexpr const char* kMayHaveRunAgain =
    "the store has a finished run of this name, which may be the one that was to go on. Nothing "
    "was changed. To run it again, add --start-over on every host";
constexpr const char* kNamesAllowVariables =
    "unless the run was begun with --run NAME, whose hosts may differ in their variables, give it ";
constexpr const char* kOtherHostHasVariable =
    "this job is not like the run that it would continue: another of its hosts has a variable that "
    "the run did not have. Nothing was changed. Unset it, or name it in --may-differ there";
constexpr const char* kArraysAreNotReset =
    "on the arrays as they are now, so that it repeats any change in place";

std::string same_inputs_advice(const char* model, const std::string& names) {
  return fmt::format(
      "the {}'s variables, working folder (PWD) and files. If those that differ have no bearing "
      "on the answer, add --may-differ '{}'",
      model, names);
}

std::string why_unlike_run(const std::string& names) {
  return "this job is not like the run that it would continue. Nothing was changed. If you have "
         "mended the program, and the saved phases are still right, use --resume-changed "
         "and no --resume. Otherwise give it " +
         same_inputs_advice("run", names);
}

Start start_of(const wire::Purpose& purpose) { return static_cast<Start>(purpose.start()); }

bool asks_to_resume(const wire::Purpose& purpose) { return asks_to_resume(start_of(purpose)); }

std::string shown(const wire::Command& command) {
  const std::string words = fmt::format("`{}`", command.words());
  return command.name().empty() ? words : fmt::format("{} (--run {})", words, command.name());
}

std::string why_not_under_name(const wire::Run& saved, const wire::Command& own) {
  return fmt::format(
      "this job is {}, but the run that it continues would be that of {}. Nothing was changed. To "
      "go on with that run, give its name. To begin this one, leave out --resume and "
      "--resume-changed{}",
      shown(own), shown(saved.command()),
      saved.state() == wire::Run::FINISHED ? "" : ", and give that run up with --start-over");
}

bool has_begun_unsaved(const Record& record, const wire::Command& command) {
  return absl::c_any_of(record.unsaved_commands(),
                        [&](const wire::Command& each) { return is_same(each, command); });
}

bool is_same_computation(const wire::Purpose& a, const wire::Purpose& b) {
  return is_same(a.command(), b.command()) && agree(a.inputs(), b.inputs());
}

template <class Predicate>
void erase_launches(Launches& launches, Predicate is_gone) {
  launches.erase(std::remove_if(launches.begin(), launches.end(), is_gone), launches.end());
}

// ---- Which run

bool has_other_name(const wire::Run& run, const wire::Command& command) {
  const std::string& name = run.command().name();
  return !name.empty() && !command.name().empty() && name != command.name();
}

bool is_held_to_its_name(const Settings& settings) {
  return !settings.command.name.empty() && settings.spares_saved_run &&
         settings.start != Start::visit;
}

/// --resume-changed vouches for other files, and for the last run's other arguments. It never makes
/// one name stand for another.
NamedRun look_up_own_run(const wire::Run& saved, const wire::Purpose& purpose) {
  if (start_of(purpose) != Start::resume_changed)
    return look_up_run(saved, purpose.command(), purpose.inputs());
  if (saved.command().name() == purpose.command().name()) return {NamedRun::is_last};
  return look_up_run(saved, purpose.command());
}

/// Our commands find bad input only after their first phases, and advise other arguments. They
/// change nothing in place, so the next try needs no option. But a simulation, which alone may be
/// resumed with other arguments, has steps to lose.
bool is_failed_try(const wire::Run& run) {
  const wire::Command& command = run.command();
  return run.state() == wire::Run::FAILED && command.is_own() && command.name().empty() &&
         command.resume_digest() == command.digest();
}

/// Unlike our own commands, a user's program may have changed arrays in place.
bool is_unfinished_program(const wire::Run& run) {
  const wire::Command& command = run.command();
  return run.state() != wire::Run::FINISHED && !command.is_own() && !command.words().empty();
}

/// Such a job may go on as with --resume, and so is held to the same inputs.
bool repeats_stopped_run(const wire::Run& run, const wire::Purpose& purpose) {
  return purpose.spares_saved_run() && !asks_to_resume(purpose) && is_unfinished_program(run) &&
         run.state() == wire::Run::UNFINISHED && is_same(run.command(), purpose.command());
}

/// Whether a job of this purpose goes on with the saved run.
bool wants_saved_run(const Record& record, const wire::Purpose& purpose) {
  if (!record.has_saved_run()) return false;
  if (!asks_to_resume(purpose)) return start_of(purpose) == Start::visit;
  const wire::Run& saved = record.saved_run();
  const wire::Command& command = purpose.command();
  const bool fits =
      (start_of(purpose) == Start::resume_changed && !has_other_name(saved, command)) ||
      may_resume(saved.command(), command) ||
      (record.run() == saved.id() && is_same(record.purpose().command(), command));
  // If the command was started anew after the saved run had finished, that start is to be resumed.
  return fits && (saved.state() != wire::Run::FINISHED || !has_begun_unsaved(record, command));
}

/// The finisher's purpose. Hosts that come back without --resume go along with any that have it.
wire::Purpose common_purpose(const Record& record, Registrations registrations,
                             const Settings& finisher) {
  wire::Purpose purpose = purpose_of(finisher);
  if (finisher.start != Start::plain || !agree(record.saved_run().inputs(), purpose.inputs())) {
    return purpose;
  }
  for (const wire::Registration& other : registrations) {
    const bool is_new = !is_of_job(record, other.launch()) && !is_retired(record, other.launch());
    if (is_new && asks_to_resume(other.purpose()) &&
        is_same(other.purpose().command(), purpose.command())) {
      purpose.set_start(other.purpose().start());
    }
  }
  return purpose;
}

/// Whether the newcomers are hosts that the present job was too early to admit. Its run has saved
/// nothing, so they can go on with it, and its members may return. A second launch on a member's
/// host, or one that finds other files in the named folders, is a second try.
bool are_late_hosts(const Record& record, Registrations registrations) {
  if (record.run() == record.saved_run().id()) return false;
  const wire::Purpose& job = record.purpose();
  return std::ranges::all_of(registrations, [&](const wire::Registration& each) {
    if (is_of_job(record, each.launch()) || !is_same(each.purpose().command(), job.command())) {
      return true;
    }
    return each.purpose().inputs().folders() == job.inputs().folders() &&
           std::ranges::count(record.launches(), launcher_id_of(each.launch()), launcher_id_of) ==
               0;
  });
}

/// Whether a finished run is not known to have succeeded, when these hosts come to begin `next`.
/// Its program goes on after the last barrier, so only a launcher's mark shows that.
bool lacks_success(const wire::Run& run, Registrations registrations, const wire::Command& next) {
  if (run.state() != wire::Run::FINISHED) return false;
  std::set<Fate> fates;
  for (const wire::Registration& each : registrations) fates.insert(Fate{each.fate()});
  fates.erase(Fate::unknown);
  if (fates.contains(Fate::failed)) return true;
  // Only a success or --start-over lets a start supersede the one before. But a named run is
  // remembered by its outcome, so it has failed if it was started over in vain.
  const std::string& name = run.command().name();
  const bool is_superseded =
      fates.contains(Fate::superseded) && (name.empty() || name == next.name());
  if (run.has_succeeded() || fates.contains(Fate::succeeded) || is_superseded) return false;
  return run.needs_success_mark() || !fates.empty();
}

bool is_over(const wire::Run& run, Registrations registrations) {
  return run.state() != wire::Run::UNFINISHED && !lacks_success(run, registrations, run.command());
}

/// Whether these may be hosts of the saved run's job, brought back with its command line. If that
/// has --start-over, the option counts again only once every listed host has given it. With
/// --ask-after-epoch, they may be even if that run is over.
bool may_be_coming_back(const Record& record, Registrations registrations,
                        const wire::Purpose& purpose, const Settings& finisher) {
  const wire::Run& saved = record.saved_run();
  if (!saved.has_command() || !is_same(saved.command(), purpose.command())) return false;
  if (!asks_to_resume(purpose) && record.commit_epoch() > finisher.ask_after_epoch) return true;
  if (is_over(saved, registrations)) return false;
  if (start_of(purpose) != Start::over) return start_of(purpose) == Start::plain;
  std::set<std::string_view> machines;
  for (const wire::Registration& each : registrations) machines.insert(each.identity().machine());
  const bool is_on_several_hosts = finisher.ledger_folder.empty();
  if (!is_on_several_hosts || machines.size() >= expected_machines(record, finisher)) return false;
  return saved.started_over() ||
         (runs_saved_run(record) && start_of(record.purpose()) == Start::over);
}

enum class Choice {
  go_on,    ///< With the present job, whose silent workers may rejoin.
  relieve,  ///< The same, for late hosts. The silent workers must first start again.
  take_up,  ///< The saved run, as another job.
  wait,     ///< For a worker of the job that left the saved run unfinished.
  begin,    ///< A new run.
};

Choice choose(const Record& record, Registrations registrations, const Settings& finisher) {
  if (is_of_job(record, finisher.launch)) return Choice::go_on;
  const wire::Purpose purpose = common_purpose(record, registrations, finisher);
  const bool is_welcome = may_join(record, finisher.launch, purpose);
  if (wants_saved_run(record, purpose)) return is_welcome ? Choice::go_on : Choice::take_up;
  if (is_welcome && are_late_hosts(record, registrations)) return Choice::relieve;
  return may_be_coming_back(record, registrations, purpose, finisher) ? Choice::wait
                                                                      : Choice::begin;
}

// ---- Which job

bool agrees_on_checkpoints(const Record& record, const wire::Purpose& own) {
  const wire::Purpose& job = record.purpose();
  return job.takes_checkpoints() == own.takes_checkpoints() &&
         job.may_go_back() == own.may_go_back() &&
         (record.has_job_committed() ||
          job.starts_from_checkpoint() == own.starts_from_checkpoint());
}

/// Of the launches with one launcher id only the latest can be alive, so only that is remembered.
void retire(Record& record, Launches launches) {
  if (launches.empty()) return;
  std::set<uint32_t> launcher_ids;
  for (const uint64_t launch : launches) launcher_ids.insert(launcher_id_of(launch));
  std::vector<uint64_t> earlier(record.ended_launches().begin(), record.ended_launches().end());
  earlier.insert(earlier.end(), record.earlier_launches().begin(), record.earlier_launches().end());
  std::erase_if(earlier,
                [&](uint64_t launch) { return launcher_ids.contains(launcher_id_of(launch)); });
  earlier.resize(std::min(earlier.size(), kMaxEarlierLaunches));
  record.mutable_earlier_launches()->Assign(earlier.begin(), earlier.end());
  *record.mutable_ended_launches() = std::move(launches);
}

/// The troubles of earlier launches are not held against new ones.
void forget_faults(Record& record) {
  record.clear_suspicions();
  record.clear_timeout_aborts();
  record.clear_exclusions();
  record.clear_failed_attempts();
}

/// Makes room for another job. If one is displaced already, that older one keeps its claim.
void displace_job(Record& record) {
  if (!record.has_displaced() && !record.launches().empty()) {
    wire::DisplacedJob& displaced = *record.mutable_displaced();
    displaced.set_run(record.run());
    *displaced.mutable_purpose() = record.purpose();
    displaced.mutable_launches()->Swap(record.mutable_launches());
  }
  retire_job(record);
}

void take_up_saved_run(Record& record, const wire::Purpose& purpose) {
  const wire::DisplacedJob& displaced = record.displaced();
  if (record.has_displaced() && displaced.run() == record.saved_run().id() &&
      is_same_computation(displaced.purpose(), purpose)) {
    return restore_displaced_job(record);
  }
  displace_job(record);
  *record.mutable_purpose() = purpose;
  adopt_saved_run(record);
  if (runs_saved_run(record) && record.saved_run().state() == wire::Run::FAILED) {
    record.mutable_saved_run()->set_state(wire::Run::UNFINISHED);
  }
}

/// The phases that a program has saved as a guest go by its run's id, so a resume takes that again.
void begin_or_resume_guest(Record& record) {
  const wire::Purpose& purpose = record.purpose();
  wire::Run& guest = *record.mutable_guest_run();
  const bool goes_on = asks_to_resume(purpose) && is_same(guest.command(), purpose.command()) &&
                       agree(guest.inputs(), purpose.inputs());
  if (goes_on && guest.id() != 0 && guest.id() != record.saved_run().id())
    return record.set_run(guest.id());
  guest.set_id(record.run());
  *guest.mutable_command() = purpose.command();
  *guest.mutable_inputs() = purpose.inputs();
}

void begin_run(Record& record, const wire::Purpose& purpose, uint64_t random) {
  displace_job(record);
  record.set_run(random | 1);
  *record.mutable_purpose() = purpose;
  if (repeats_stopped_run(record.saved_run(), purpose) &&
      agree(record.saved_run().inputs(), purpose.inputs()))
    inherit_inputs(*record.mutable_purpose()->mutable_inputs(), record.saved_run().inputs());
  if (is_program_beside_run(record)) begin_or_resume_guest(record);
  auto& unsaved = *record.mutable_unsaved_commands();
  if (has_begun_unsaved(record, purpose.command())) return;
  if (unsaved.size() >= kMaxUnsavedCommands) unsaved.erase(unsaved.begin());
  *unsaved.Add() = purpose.command();
}

/// Those of the hosts that start a job together, with one command line. They show which of its
/// inputs are each host's own. The first are those of `purpose`.
std::vector<const wire::Inputs*> inputs_of_hosts(Registrations registrations,
                                                 const wire::Purpose& purpose) {
  std::vector<const wire::Inputs*> hosts{&purpose.inputs()};
  for (const wire::Registration& each : registrations) {
    const wire::Purpose& other = each.purpose();
    if (other.listed_hosts() == purpose.listed_hosts() && other.start() == purpose.start() &&
        is_same(other.command(), purpose.command())) {
      hosts.push_back(&other.inputs());
    }
  }
  return hosts;
}

/// A named run keeps the variables of its first job, or of the last with --resume-changed.
void keep_variables_of_run(Record& record, const wire::Purpose& purpose) {
  const auto& saved = record.saved_run().inputs().own_variables();
  if (runs_saved_run(record) && start_of(purpose) != Start::resume_changed && !saved.empty())
    *record.mutable_purpose()->mutable_inputs()->mutable_own_variables() = saved;
}

/// For hosts that begin a job, or that go on with it when none of its own is left.
void learn_least_cache(wire::Purpose& job, Registrations registrations, const wire::Purpose& own) {
  job.set_cache_bytes(own.cache_bytes());
  job.set_thread_cache_bytes(own.thread_cache_bytes());
  for (const wire::Registration& each : registrations) {
    const wire::Purpose& other = each.purpose();
    job.set_cache_bytes(std::min(job.cache_bytes(), other.cache_bytes()));
    job.set_thread_cache_bytes(std::min(job.thread_cache_bytes(), other.thread_cache_bytes()));
  }
}

void make_present(Record& record, Registrations registrations, const Settings& finisher,
                  uint64_t random) {
  const Choice choice = choose(record, registrations, finisher);
  const wire::Purpose purpose = common_purpose(record, registrations, finisher);
  if (!is_of_job(record, finisher.launch) && !continues_job(record, registrations, finisher)) {
    forget_faults(record);
  }
  if (choice == Choice::take_up) take_up_saved_run(record, purpose);
  if (choice == Choice::begin || choice == Choice::wait) {
    if (lacks_success(record.saved_run(), registrations, purpose.command()))
      record.mutable_saved_run()->set_state(wire::Run::FAILED);
    begin_run(record, purpose, random);
  }
  if (choice == Choice::relieve) record.set_late_generation(record.generation());
  wire::Inputs& inputs = *record.mutable_purpose()->mutable_inputs();
  if (record.launches().empty()) allow_own_inputs(inputs, inputs_of_hosts(registrations, purpose));
  const auto belongs = [&](const auto& each) { return is_of_job(record, each.launch()); };
  if (std::ranges::none_of(registrations, belongs)) {
    learn_least_cache(*record.mutable_purpose(), registrations, purpose);
    if (!is_of_job(record, finisher.launch)) {
      share_variables(inputs, inputs_of_hosts(registrations, purpose));
      keep_variables_of_run(record, purpose);
    }
    record.clear_has_job_committed();
  }
  add_launch(record, finisher.launch);
}

}  // namespace

bool is_of_job(const Record& record, uint64_t launch) {
  return absl::c_linear_search(record.launches(), launch);
}

bool is_displaced(const Record& record, uint64_t launch) {
  return absl::c_linear_search(record.displaced().launches(), launch);
}

bool is_retired(const Record& record, uint64_t launch) {
  return absl::c_linear_search(record.ended_launches(), launch) ||
         absl::c_linear_search(record.earlier_launches(), launch);
}

bool is_same(const wire::Command& a, const wire::Command& b) {
  return a.name() == b.name() && a.digest() == b.digest();
}

bool may_resume(const wire::Command& a, const wire::Command& b) {
  return a.name() == b.name() && a.resume_digest() == b.resume_digest();
}

wire::Purpose purpose_of(const Settings& settings) {
  wire::Purpose purpose;
  wire::Command& command = *purpose.mutable_command();
  command.set_digest(settings.command.digest);
  command.set_name(settings.command.name);
  command.set_is_own(settings.command.is_own);
  command.set_resume_digest(settings.command.resume_digest);
  command.set_words(settings.command.words);
  *purpose.mutable_inputs() = encode_inputs(settings.inputs);
  for (const EarlierLaunch& each : settings.earlier_launches) {
    if (!each.other_variables.empty()) purpose.mutable_inputs()->add_unlike_launches(each.launch);
  }
  purpose.set_listed_hosts(settings.listed_hosts);
  purpose.set_cache_bytes(settings.cache_bytes);
  purpose.set_thread_cache_bytes(settings.cache_bytes / std::max(settings.threads, 1));
  purpose.set_start(static_cast<uint32_t>(settings.start));
  purpose.set_spares_saved_run(settings.spares_saved_run);
  purpose.set_spoils_saved_run(settings.spoils_saved_run);
  purpose.set_takes_checkpoints(!settings.checkpoint.folder.empty());
  purpose.set_starts_from_checkpoint(!settings.checkpoint.from.empty());
  purpose.set_may_go_back(settings.checkpoint.may_go_back && settings.start != Start::visit);
  return purpose;
}

bool has_less_cache_than_job(const Record& record, const Settings& settings) {
  const wire::Purpose own = purpose_of(settings);
  return own.cache_bytes() < record.purpose().cache_bytes() ||
         own.thread_cache_bytes() < record.purpose().thread_cache_bytes();
}

bool may_join(const Record& record, uint64_t launch, const wire::Purpose& purpose) {
  if (is_of_job(record, launch)) return true;
  if (record.launches().empty() || is_retired(record, launch) || is_displaced(record, launch) ||
      !is_same_computation(record.purpose(), purpose) || !agrees_on_checkpoints(record, purpose)) {
    return false;
  }
  const auto was_in_job = std::bind_front(is_of_job, std::cref(record));
  if (absl::c_any_of(purpose.inputs().unlike_launches(), was_in_job)) return false;
  if (start_of(purpose) == Start::over) return start_of(record.purpose()) == Start::over;
  return start_of(purpose) == Start::named || !wants_saved_run(record, purpose) ||
         record.run() == record.saved_run().id();
}

Fate fate_in_finished_run(const Record& record, const Settings& settings) {
  Fate fate = Fate::unknown;
  for (const EarlierLaunch& each : settings.earlier_launches) {
    if (absl::c_linear_search(record.finished_launches(), each.launch)) fate = each.fate;
  }
  return fate;
}

uint64_t succeeded_run(const Record& record, const Settings& settings) {
  const wire::Run& saved = record.saved_run();
  const Fate fate = fate_in_finished_run(record, settings);
  const bool is_running = runs_saved_run(record) && is_of_job(record, settings.launch);
  if (saved.state() != wire::Run::FINISHED || is_running || fate == Fate::failed) return 0;
  return saved.has_succeeded() || fate == Fate::succeeded ? saved.id() : 0;
}

uint64_t repeated_run(const Record& record) {
  const wire::Run& saved = record.saved_run();
  const bool repeats = record.run() != saved.id() && record.purpose().spares_saved_run() &&
                       is_unfinished_program(saved) &&
                       is_same(saved.command(), record.purpose().command());
  return repeats ? saved.id() : 0;
}

std::string why_not_joinable(const Record& record, const Settings& settings) {
  const wire::Purpose& job = record.purpose();
  const wire::Purpose own = purpose_of(settings);
  const std::string names = differences(job.inputs(), own.inputs());
  std::string advice = "run that job's own command line here";
  const auto before = std::ranges::find_if(settings.earlier_launches, [&](const auto& each) {
    return !each.other_variables.empty() && is_of_job(record, each.launch);
  });
  if (is_same(job.command(), own.command()) && before != settings.earlier_launches.end()) {
    advice = fmt::format(
        "give it the variables with which it was in that job before. If those that differ have no "
        "bearing on the answer, add --may-differ '{}'",
        before->other_variables);
  } else if (is_same(job.command(), own.command()) && !names.empty()) {
    advice = (job.command().name().empty() ? kNamesAllowVariables : "give it ") +
             same_inputs_advice("job", names);
  } else if (is_same(job.command(), own.command()) && !agrees_on_checkpoints(record, own)) {
    advice = "give all hosts the same --checkpoint, --from and --may-go-back";
  } else if (job.command().name().empty() && !job.command().is_own()) {
    advice += ". Hosts may have different wrappers only in a run that is begun with --run NAME";
  }
  return fmt::format(
      "another job is running on this store: {}, on {} among others. Wait for its end, or stop "
      "it on all of its hosts. To add this host to it, {}",
      shown(job.command()), member_identity(record, record.members(0)).machine(), advice);
}

std::string why_not_to_commit(const Record& record, bool has_saved_phase) {
  const wire::Run& saved = record.saved_run();
  const wire::Command& own = record.purpose().command();
  if (!record.purpose().spares_saved_run() || record.run() == saved.id()) return "";
  if (saved.has_exported() && saved.exported().state() == wire::Run::UNFINISHED &&
      is_same(saved.exported().command(), own)) {
    return fmt::format(
        "the arrays hold the work of a run of this command that was cut short, and that an older "
        "version's export has made unfit to resume. Nothing was changed. --start-over begins the "
        "program again, {}",
        kArraysAreNotReset);
  }
  // A program that ran without a launcher has no words, and no --resume.
  if (saved.command().words().empty() || saved.has_exported()) return "";
  if (saved.state() == wire::Run::FINISHED || is_failed_try(saved)) return "";
  // A program that calls `sync` itself finds its own place, with --resume or without.
  if (is_same(saved.command(), own) ? !has_saved_phase : saved.is_inherited()) return "";
  return fmt::format(
      "this job would replace an unfinished run. Nothing was changed. Finish that run with "
      "--resume, or give this job another --dir: `epocharray export` copies an array out, and "
      "keeps the run. To give it up for good, use {}--start-over, which begins {}. It is the run "
      "of {}",
      own.words().empty() ? "`epocharray run` with " : "", kArraysAreNotReset,
      shown(saved.command()));
}

bool is_program_beside_run(const Record& record) {
  const wire::Command& own = record.purpose().command();
  return !own.is_own() && !own.words().empty() && !why_not_to_commit(record).empty();
}

void note_outcome(std::span<const wire::Offer* const> offers, Record& record) {
  if (record.saved_run().state() != wire::Run::FINISHED) return;
  const std::set<uint64_t> launches(record.finished_launches().begin(),
                                    record.finished_launches().end());
  const auto is_of_run = [&](uint64_t launch) { return launches.contains(launch); };
  wire::Run& saved = *record.mutable_saved_run();
  for (const wire::Offer* offer : offers) {
    if (absl::c_any_of(offer->succeeded_launches(), is_of_run)) saved.set_has_succeeded(true);
    if (absl::c_any_of(offer->failed_launches(), is_of_run)) saved.set_state(wire::Run::FAILED);
  }
  if (saved.state() == wire::Run::FAILED) saved.clear_has_succeeded();
}

bool has_nothing_to_do(const Record& record, const Settings& settings) {
  if (!is_held_to_its_name(settings) || settings.ask_after_epoch != UINT64_MAX) return false;
  const wire::Purpose purpose = purpose_of(settings);
  if (start_of(record.purpose()) == Start::over && may_join(record, settings.launch, purpose))
    return false;
  const wire::Run& saved = record.saved_run();
  if (look_up_own_run(saved, purpose).standing == NamedRun::has_finished) return true;
  // A program goes on after its last barrier. Unless that part is known to have run, it runs again.
  return settings.start == Start::named && succeeded_run(record, settings) != 0 &&
         !is_of_job(record, settings.launch) && wants_saved_run(record, purpose) &&
         is_same(saved.command(), purpose.command()) && agree(saved.inputs(), purpose.inputs());
}

std::string why_refused(const Record& record, const Settings& settings) {
  if (!record.has_saved_run() || is_of_job(record, settings.launch)) return "";
  const wire::Purpose purpose = purpose_of(settings);
  const wire::Run& saved = record.saved_run();
  const bool is_finished = saved.state() == wire::Run::FINISHED;
  const bool is_resume = settings.start == Start::resume;
  const bool goes_on =
      (is_resume || settings.start == Start::named) && wants_saved_run(record, purpose);
  if (is_resume && goes_on && is_finished &&
      fate_in_finished_run(record, settings) == Fate::superseded) {
    return kNothingToResume;
  }
  if (may_join(record, settings.launch, purpose)) return "";
  if (is_held_to_its_name(settings)) {
    NamedRun run = look_up_own_run(saved, purpose);
    if (run.standing == NamedRun::is_refused) return std::move(run.refusal);
    if (run.standing == NamedRun::has_finished && record.commit_epoch() > settings.ask_after_epoch)
      return kMayHaveRunAgain;
  }
  if (settings.spares_saved_run && saved.has_spoiled() &&
      is_same(saved.spoiled(), purpose.command())) {
    return fmt::format(
        "`drop --lost` has ended the unfinished run of this command, whose saved phases may rest "
        "on the lost records. Nothing was changed. --start-over begins the program again, {}",
        kArraysAreNotReset);
  }
  if (goes_on) {
    const std::string names = differences(saved.inputs(), purpose.inputs());
    if (names.empty()) return "";
    // So that one --may-differ is enough, as a rule.
    const std::string more = changes_since(saved, std::array{&purpose.inputs()}).value_or("");
    return why_unlike_run(more.empty() ? names : names + ',' + more);
  }
  if (has_begun_unsaved(record, purpose.command())) return "";
  if ((is_resume || settings.start == Start::resume_changed) &&
      has_other_name(saved, purpose.command()))
    return why_not_under_name(saved, purpose.command());
  if (!is_resume) return "";
  return fmt::format(
      "this job is {}, but the run that it continues would be that of {}. Nothing was changed. "
      "In place of --resume, --resume-changed skips the phases that the other command saved. {} to "
      "start from the first phase, {}",
      shown(purpose.command()), shown(saved.command()),
      is_finished ? "Leave out --resume" : "Give that run up with --start-over",
      kArraysAreNotReset);
}

std::string why_not_taken_up(const Record& record, Registrations registrations,
                             const Settings& finisher) {
  const auto belongs = [&](const auto& each) { return is_of_job(record, each.launch()); };
  if (is_of_job(record, finisher.launch) || std::ranges::any_of(registrations, belongs)) return "";
  const wire::Purpose purpose = common_purpose(record, registrations, finisher);
  const bool goes_on = asks_to_resume(purpose) ? start_of(purpose) != Start::resume_changed &&
                                                     wants_saved_run(record, purpose)
                                               : repeats_stopped_run(record.saved_run(), purpose);
  if (!goes_on) return "";
  std::vector<const wire::Inputs*> hosts{&purpose.inputs()};
  for (const wire::Registration& each : registrations) hosts.push_back(&each.purpose().inputs());
  const std::optional<std::string> names = changes_since(record.saved_run(), hosts);
  if (names && names->empty()) return kOtherHostHasVariable;
  return names ? why_unlike_run(*names) : "";
}

std::string why_wait(const Record& record, Registrations registrations, const Settings& finisher) {
  if (choose(record, registrations, finisher) != Choice::wait) return "";
  if (is_over(record.saved_run(), registrations)) {
    return fmt::format(
        "the store has a {} run of this command, at epoch {}, which may be the one that was to go "
        "on",
        record.saved_run().state() == wire::Run::FAILED ? "failed" : "finished",
        record.commit_epoch());
  }
  return fmt::format("the store has an unfinished run of this command, at epoch {}, and {}",
                     record.commit_epoch(),
                     record.saved_run().state() == wire::Run::FINISHED
                         ? "all of its phases are saved, but no host is here on which it succeeded"
                         : "no worker of its job is here");
}

bool continues_job(const Record& record, Registrations registrations, const Settings& finisher) {
  const wire::Purpose purpose = purpose_of(finisher);
  const bool is_entitled =
      is_of_job(record, finisher.launch) ||
      (wants_saved_run(record, purpose) && may_join(record, finisher.launch, purpose));
  return is_entitled && std::ranges::any_of(registrations, [&](const wire::Registration& each) {
           return is_of_job(record, each.launch());
         });
}

std::vector<wire::Registration> eligible(Record record, Registrations registrations,
                                         const Settings& finisher) {
  std::vector<wire::Registration> found(registrations.begin(), registrations.end());
  if (!continues_job(record, registrations, finisher)) {
    std::erase_if(found, [&](const auto& each) { return is_of_job(record, each.launch()); });
  }
  make_present(record, found, finisher, ~record.saved_run().id());
  std::erase_if(found,
                [&](const auto& each) { return !may_join(record, each.launch(), each.purpose()); });
  return found;
}

void choose_job(Record& record, Registrations registrations, const Settings& finisher,
                uint64_t random) {
  std::set<uint64_t> here;
  std::set<uint32_t> launcher_ids;
  for (const wire::Registration& registration : registrations) {
    here.insert(registration.launch());
    launcher_ids.insert(launcher_id_of(registration.launch()));
  }
  make_present(record, registrations, finisher, random);
  for (const uint64_t launch : here) add_launch(record, launch);

  // A launch whose folder a later one has locked is dead, and need not be remembered.
  const auto is_dead = [&](uint64_t launch) {
    return !here.contains(launch) && launcher_ids.contains(launcher_id_of(launch));
  };
  erase_launches(*record.mutable_launches(), is_dead);
  if (!record.has_displaced()) return;
  erase_launches(*record.mutable_displaced()->mutable_launches(), is_dead);
  if (record.displaced().launches().empty()) record.clear_displaced();
}

void adopt_saved_run(Record& record) {
  const wire::Run& saved = record.saved_run();
  record.set_run(saved.id());
  wire::Inputs& inputs = *record.mutable_purpose()->mutable_inputs();
  auto variables = inputs.own_variables();
  if (is_same(saved.command(), record.purpose().command())) inherit_inputs(inputs, saved.inputs());
  inputs.mutable_own_variables()->Swap(&variables);
  keep_variables_of_run(record, record.purpose());
}

void add_launch(Record& record, uint64_t launch) {
  if (!is_of_job(record, launch)) record.add_launches(launch);
}

void retire_job(Record& record) {
  retire(record, std::exchange(*record.mutable_launches(), {}));
  record.clear_has_visit_committed();
  record.clear_has_job_committed();
}

void restore_displaced_job(Record& record) {
  retire_job(record);
  forget_faults(record);
  record.set_run(record.displaced().run());
  *record.mutable_purpose() = record.displaced().purpose();
  *record.mutable_launches() = record.displaced().launches();
  record.clear_displaced();
}

wire::Run run_after_commit(const Record& record) {
  if (start_of(record.purpose()) == Start::visit && record.has_saved_run()) {
    return record.saved_run();
  }
  wire::Run run;
  run.set_id(record.run());
  *run.mutable_command() = record.purpose().command();
  *run.mutable_inputs() = record.purpose().inputs();
  run.set_needs_success_mark(!run.command().is_own() && !run.command().words().empty());
  run.set_started_over(start_of(record.purpose()) == Start::over);
  run.set_repeats(repeated_run(record));
  run.set_ranks(record.members_size());
  const wire::Run& last = record.saved_run();
  const bool spoils = record.purpose().spoils_saved_run();
  if (spoils && last.id() != run.id() && is_unfinished_program(last)) {
    *run.mutable_spoiled() = last.command();
  } else if (last.has_spoiled() && (spoils || record.purpose().spares_saved_run())) {
    *run.mutable_spoiled() = last.spoiled();
  }
  hand_down_runs(last, run);
  return run;
}

void save_run(Record& record, bool is_guest) {
  const bool is_visit = start_of(record.purpose()) == Start::visit;
  if (!is_guest) *record.mutable_saved_run() = run_after_commit(record);
  record.set_has_visit_committed(is_visit);
  record.set_has_job_committed(true);
  if (runs_saved_run(record)) {
    record.clear_unsaved_commands();
    record.clear_guest_run();
    record.clear_finished_launches();
  }
  retire(record, record.displaced().launches());
  record.clear_displaced();
}

bool runs_saved_run(const Record& record) {
  return record.has_saved_run() && record.run() == record.saved_run().id() &&
         is_same(record.purpose().command(), record.saved_run().command());
}

}  // namespace epocharray
