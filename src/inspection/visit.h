// For commands such as `verify` that run as a job's program, and must leave the store's last run
// resumable.
#pragma once

#include <functional>

#include "base/settings.h"
#include "epocharray/job.hpp"
#include "inspection/last_commit.h"

namespace epocharray {

/// Throws UsageError if `epoch` is 0. Launchers make a new store where they find none, so a store
/// without a commit is what a wiped disk or a wrong --dir looks like.
void require_a_commit(uint64_t epoch, const std::string& folder);

/// Joins the job, which may then end before lost copies have been rebuilt. So it can also look at a
/// store whose disks are full, or that has lost both copies of some extents.
Job join_as_visitor(Settings worker);

/// Joins as a visitor, for a program of phases that only read. They commit nothing, so the store's
/// last run can still be resumed afterwards.
Job join_to_read(Settings worker);

/// Joins for a search, whose results leave the store. Beside another command's unfinished run, the
/// job is that run's guest.
Job join_to_search(Settings worker);

/// Joins the job, calls `look`, and leaves. After an abort, every worker calls `look` again, even
/// if it had come to its end. The store's last run can still be resumed afterwards. Like any job,
/// it begins to rebuild the copies that were lost. Throws UsageError if the store has no commit.
void visit_store(Settings worker, const std::function<void(Job&)>& look);

/// The same with the worker's own kind of start, so a commit may replace the last run.
void look_after_store(Settings worker, const std::function<void(Job&)>& look);

// These are for use within `look`, and throw if there is an abort.

/// Collective. Combines the workers' parts of one reduction as a sync would, but commits nothing.
/// What is gathered comes in no particular order.
wire::Reduction reduce_now(wire::Reduction mine);

/// Whether this job has committed, even if it was under earlier workers.
bool has_visit_committed();
/// The same for a job that is no visit.
bool has_job_committed();

/// Returns once this worker has rebuilt what it can, so that its files are at rest. The result is
/// the same on all workers: whether a commit would record any worker's new copies.
bool wait_for_repairs();
/// A run list of the extents of which no worker of the job has a copy.
std::string unavailable_extents();
/// Collective. The next sync releases those extents, unless there is an abort before it.
void give_up_unavailable_extents();

/// If this disk's copy of a derived block in the run list is corrupt, this aborts the epoch. The
/// extents of all such blocks then count as lost.
void give_up_corrupt_derived(std::string_view blocks);
/// Collective. Lets `source` be dropped, if only a run that has ended has derived arrays from it.
void forget_dropped_derived(Job& job, const std::string& source);

/// The job's last commit, from this worker's own disk.
LastCommit last_commit_seen_by(const Settings& worker);

}  // namespace epocharray
