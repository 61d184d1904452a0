// Client: what a job may do beside an unfinished run.
//
// Such a job at first commits nothing (UnsavedPhases). A search needs scratch arrays, so with its
// first phase the job becomes a *guest* (Metadata::guest), and saves its phases from then on. It
// never changes an array that it has not made.
#include "api/stopped_run.h"

#include <fmt/format.h>

#include "api/client.h"
#include "cluster/metadata/guarded_run.h"
#include "launcher/link/launcher_link.h"
#include "ledger/record/inputs.h"
#include "ledger/record/runs.h"

namespace epocharray::detail {
namespace {

/// A program that calls `sync` itself needs no --resume, unless that would be refused for its
/// inputs. One that has failed is expected to be mended.
bool needs_resume(const wire::LedgerRecord& record, const Metadata& store) {
  const wire::Run& saved = record.saved_run();
  return store.phases_saved_by(store.run().id()) != 0 ||
         (store.has_setup_of(saved.id()) && saved.state() == wire::Run::UNFINISHED &&
          !agree(saved.inputs(), record.purpose().inputs()));
}

/// A host that is brought back need not have the option with which its job began.
bool is_held_to_run(Worker& worker) {
  const auto of_job = static_cast<Start>(worker.ledger_record().purpose().start());
  return of_job != Start::resume_changed && of_job != Start::visit;
}

/// Of the job's input folders, those that this host may not see as the saved work did.
struct DoubtfulFolders {
  std::vector<std::string> changed;
  std::vector<std::string> unknown;  ///< Its launcher has no listing of them.
};

DoubtfulFolders doubtful_folders(Worker& worker, const Inputs& own, const Worker::RankInfo& rank) {
  const uint64_t saved = run_in_store(worker, rank.run);
  const bool goes_on = worker.metadata().run().id() == saved && is_held_to_run(worker);
  if (!rank.was_under_way && !goes_on) return {};
  std::map<std::string, bool> is_same;
  for (const FolderCheck& check : own.folder_checks) {
    // When a job takes up a run, the ledger has pooled its hosts' verdicts.
    if (check.run == rank.run || (check.run == saved && !rank.was_under_way))
      is_same[check.name] |= check.is_same || !rank.was_under_way;
  }
  DoubtfulFolders folders;
  for (const auto& name : folders_to_compare(worker.ledger_record().purpose().inputs(), own)) {
    const auto verdict = is_same.find(name);
    if (verdict == is_same.end()) {
      folders.unknown.push_back(name);
    } else if (!verdict->second) {
      folders.changed.push_back(name);
    }
  }
  return folders;
}

/// The other hosts are right, and need not stop for this one.
void exit_if_in_doubt(const DoubtfulFolders& folders, uint64_t run) {
  if (!folders.changed.empty()) {
    exit_as_unfit(fmt::format(
        "this host can't join the job: the folder {0} has changed since the run began, and not by "
        "the run. If that has no bearing on the answer, add --may-differ '{0}'",
        folders.changed.front()));
  }
  if (folders.unknown.empty()) return;
  for (const std::string& name : folders.unknown) ask_about_folder(run, name);
  exit_to_start_again(fmt::format(
      "this worker starts again once the folder {} has been compared with that of the other hosts",
      folders.unknown.front()));
}

}  // namespace

uint64_t run_in_store(Worker& worker, uint64_t own_run) {
  const uint64_t repeated = repeated_run(worker.ledger_record());
  return repeated != 0 && repeated == worker.metadata().run().id() ? repeated : own_run;
}

void check_was_not_dropped(Worker& worker, std::string_view name) {
  const wire::LedgerRecord& record = worker.ledger_record();
  if (!worker.metadata().was_dropped_under(run_in_store(worker, record.run()), name)) return;
  if (!is_held_to_run(worker)) return;
  throw UsageError(fmt::format(
      "the array '{}' was dropped after this run had made or changed it. If the run needs nothing "
      "that was "
      "in it, go on with --resume-changed. Otherwise it can only begin again, with --start-over",
      name));
}

void check_replay_is_over(Worker& worker, const Replay& replay) {
  const wire::Run& run = worker.metadata().run();
  const std::optional<wire::Outcome> next = replay.next_saved(worker.metadata());
  // Our own commands may be resumed with another end.
  if (!next || run.state() == wire::Run::FINISHED || run.command().is_own() ||
      !is_held_to_run(worker))
    return;
  throw UsageError(fmt::format(
      "the program has ended before the phase '{}', which its run has saved. So the run stays "
      "unfinished. If it is meant to end here, use --resume-changed",
      next->step().name()));
}

/// A job that is sure to write, or to repeat the run, is refused at once. Any other may read.
void Client::choose_whether_to_commit() {
  const Settings& settings = runtime_.settings();
  if (settings.only_reads) return commit_nothing("this command may only read the store");
  bool repeats_run = false;
  std::vector<std::string> outputs;
  DoubtfulFolders folders;
  std::string why = runtime_.enter([&](Worker& worker) {
    const Metadata& store = worker.metadata();
    outputs = files_outside(worker.ledger_record().purpose().inputs(), settings.inputs);
    folders = doubtful_folders(worker, settings.inputs, rank_info_);
    repeats_run = is_same(store.run().command(), worker.ledger_record().purpose().command());
    // This worker's copy of the ledger's record may be older than the job's first commit.
    if (store.run().id() == rank_info_.run) return std::string();
    const wire::LedgerRecord& record = worker.ledger_record();
    return why_not_to_commit(record, store, needs_resume(record, store));
  });
  exit_if_in_doubt(folders, rank_info_.run);
  std::ranges::for_each(outputs, report_output);
  report_run(rank_info_.run);
  if (!why.empty()) commit_nothing(std::move(why));
  check_outputs_after_replay();
  if (settings.is_search) allow_scratch(true);
  const bool must_write = settings.command.is_own || !settings.command.name.empty() || repeats_run;
  if (!must_write || !is_beside_run_ || settings.is_search) return;
  runtime_.wait([&](Worker& worker) {
    return worker.fail_job({ErrorKind::usage, why_only_reads_});
  });
  throw UsageError(why_only_reads_);
}

/// Only phases can go unsaved. So a reader that calls `sync` itself commits, as a guest.
void Client::become_guest_to_sync() {
  if (!unsaved_ || unsaved_->count() != 0) return;
  if (has_unsaved_edits_) check_may_commit();  // Those of its setup.
  runtime_.enter([&](Worker& worker) {
    if (is_program_beside_run(worker.ledger_record())) unsaved_.reset();
  });
}

void Client::commit_nothing(std::string why) {
  why_only_reads_ = std::move(why);
  runtime_.enter(
      [&](Worker& worker) { unsaved_.emplace(runtime_, worker.metadata(), rank_info_.run); });
  is_beside_run_ = true;
}

void Client::check_may_commit() const {
  if (is_beside_run_ && !allows_scratch_) throw UsageError(why_only_reads_);
}

void Client::check_may_change(ArrayId id) const {
  check_may_commit();
  if (is_of_stopped_run(id)) throw UsageError(why_only_reads_);
}

bool Client::allow_scratch(bool is_allowed) {
  // What the program has begun to change is not the search's scratch.
  if (is_allowed && unsaved_ && (has_unsaved_edits_ || rules_.has_changes())) check_may_commit();
  allows_scratch_ = is_allowed && !rules_.is_in_phase();
  return is_beside_run_;
}

/// A search begins by dropping old arrays that have the names of its own. They may be the run's.
wire::Edit Client::sparing_stopped_run(wire::Edit edit) const {
  const bool hides = edit.kind() == wire::Edit::DROP && allows_scratch_ &&
                     is_of_stopped_run(ArrayId{edit.array().id()});
  if (hides) edit.set_kind(wire::Edit::HIDE);
  return edit;
}

wire::Outcome Client::end_epoch_beside_run(wire::Outcome contribution, Reads reads) {
  if (unsaved_ && !allows_scratch_) return unsaved_->end_phase(std::move(contribution));
  contribution.mutable_step()->set_is_of_guest(true);
  if (unsaved_) *contribution.mutable_guest_start() = unsaved_->to_save();
  wire::Outcome outcome = sync_worker(std::move(contribution), reads);
  if (unsaved_) become_guest_if_saved();
  return outcome;
}

/// The first commit may have been made while this worker was away, or thought it aborted.
bool Client::become_guest_if_saved() {
  const auto generations = runtime_.enter([&](Worker& worker) {
    const Metadata& store = worker.metadata();
    return store.guest(rank_info_.run) ? std::optional(store.generations_before_guest())
                                       : std::nullopt;
  });
  if (!generations) return false;
  unsaved_->check_is_part_of(*generations);
  runtime_.enter([&](Worker&) { unsaved_.reset(); });
  epoch_offset_ = generations->size();
  return true;
}

/// A program may count its steps by `Job::epoch`, so commits that are no steps are left out.
uint64_t Client::leave_out_epochs_of_guests() {
  if (runtime_.settings().start == Start::visit) return 0;
  const uint64_t offset = -runtime_.enter([&](Worker& worker) {
    return worker.metadata().commits_hidden_from(run_in_store(worker, rank_info_.run));
  });
  rank_info_.stamp.epoch = Epoch{raw(rank_info_.stamp.epoch) + offset};
  return offset;
}

const Metadata& Client::phases_of(Worker& worker) const {
  if (const Metadata* guest = worker.metadata().guest(rank_info_.run)) return *guest;
  return unsaved_ ? unsaved_->metadata() : worker.metadata();
}

}  // namespace epocharray::detail
