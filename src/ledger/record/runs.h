// Which job a worker belongs to, and which run a job takes up. These are the cases of "Which run a
// job takes up" in docs/operations.md, as pure functions of the ledger's record.
//
// A *launch* is one start of a launcher, and a worker belongs to the job that its launch does. The
// record has the *present job*, whose workers are the members, and the *saved run*, which made the
// last commit. Three rules keep them safe:
//
// - A job takes in, and a run is resumed by, only the same command with the same inputs.
// - Only a commit replaces the saved run, and not that of a visit or a guest (Metadata::guest).
// - Silence ends no job. Another job may take the place of a silent one, which is then *displaced*.
//   The displaced job is over only once the other commits, and may come back until then.
#pragma once

#include "ledger/record/ledger_record.h"

namespace epocharray {

bool is_of_job(const wire::LedgerRecord& record, uint64_t launch);
bool is_displaced(const wire::LedgerRecord& record, uint64_t launch);
/// Whether `launch` was part of a job that is over.
bool is_retired(const wire::LedgerRecord& record, uint64_t launch);

bool is_same(const wire::Command& a, const wire::Command& b);
/// Whether `--resume` takes the one for the other. The program checks the remaining words.
bool may_resume(const wire::Command& a, const wire::Command& b);

/// What a worker with these settings has come to do.
wire::Purpose purpose_of(const Settings& settings);

/// Whether the present job takes in a worker of this launch and purpose.
bool may_join(const wire::LedgerRecord& record, uint64_t launch, const wire::Purpose& purpose);

/// What became of this host's launch in the job that finished the saved run.
Fate fate_in_finished_run(const wire::LedgerRecord& record, const Settings& settings);

/// The saved run's id, if its program is known to have succeeded and is not running again. Else 0.
uint64_t succeeded_run(const wire::LedgerRecord& record, const Settings& settings);

/// The saved run's id, if the present job repeats its unfinished program with no option. Else 0.
/// Only a program that calls `sync` itself may do so, and it then goes on as with --resume.
uint64_t repeated_run(const wire::LedgerRecord& record);

/// For a worker that the running job does not take in.
std::string why_not_joinable(const wire::LedgerRecord& record, const Settings& settings);

/// Whether this worker's run is a named one that has come to its end, so that nothing is to be
/// done.
bool has_nothing_to_do(const wire::LedgerRecord& record, const Settings& settings);

/// Why this worker may do nothing with the store, given its saved run. Empty if it may.
std::string why_refused(const wire::LedgerRecord& record, const Settings& settings);

/// A refusal, if the present job's first commit would replace a run that has not finished, and that
/// the user has not given up. Otherwise empty. The answer stays the same until that commit. Only
/// the disks know whether that run has saved a phase.
std::string why_not_to_commit(const wire::LedgerRecord& record, bool has_saved_phase = true);

/// Whether the present job is a user's program, under a launcher, beside such a run.
bool is_program_beside_run(const wire::LedgerRecord& record);

/// For an opening, so that all hosts agree on whether anything is left of a finished run. In a
/// run of release 0.3.0 or older, one host's failure outweighs the success of the others.
void note_outcome(std::span<const wire::Offer* const> offers, wire::LedgerRecord& record);

/// Why these hosts may not take up the saved run: a folder or a named run's variable has changed
/// while it was stopped. Only all of them together can tell. Empty if they may, or don't ask to.
std::string why_not_taken_up(const wire::LedgerRecord& record,
                             std::span<const wire::Registration> registrations,
                             const Settings& finisher);

/// Why the worker with the settings `finisher` may not finish the view change, but must wait for a
/// worker of the job to do that. Empty if it may.
std::string why_wait(const wire::LedgerRecord& record,
                     std::span<const wire::Registration> registrations, const Settings& finisher);

/// Whether the present job is only recovering, if `finisher` finishes the view change.
///
/// A registration outlives its worker, so it does not prove that the job is alive. So only a worker
/// of the job, or one that asks for the job's run, relies on the job's registrations.
bool continues_job(const wire::LedgerRecord& record,
                   std::span<const wire::Registration> registrations, const Settings& finisher);

/// The registrations that `finisher` would accept as members.
std::vector<wire::Registration> eligible(wire::LedgerRecord record,
                                         std::span<const wire::Registration> registrations,
                                         const Settings& finisher);

/// Makes the job of `finisher` the present one, and adds the launches of `registrations` to it.
/// They must be `eligible`. A new run gets its id from `random`.
void choose_job(wire::LedgerRecord& record, std::span<const wire::Registration> registrations,
                const Settings& finisher, uint64_t random);

/// Whether this worker, or each of its threads, has less cache than any that began the present job.
bool has_less_cache_than_job(const wire::LedgerRecord& record, const Settings& settings);

/// The present job goes on with the saved run.
void adopt_saved_run(wire::LedgerRecord& record);
void add_launch(wire::LedgerRecord& record, uint64_t launch);
/// No worker of the present job's launches can then join a later job, however long it was paused.
void retire_job(wire::LedgerRecord& record);
/// Retires the present job, which has committed nothing, in favour of the displaced one.
void restore_displaced_job(wire::LedgerRecord& record);

/// The saved run, as it will be once the present job has committed.
wire::Run run_after_commit(const wire::LedgerRecord& record);
/// The present job's run becomes the saved one, unless the job is a guest. A displaced job is over.
void save_run(wire::LedgerRecord& record, bool is_guest);
/// Whether the present job is running the program of the saved run.
bool runs_saved_run(const wire::LedgerRecord& record);

}  // namespace epocharray
