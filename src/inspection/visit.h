// For commands such as `verify` that run as a job's program, and must leave the store's last run
// resumable.
#pragma once

#include <functional>

#include "base/settings.h"
#include "epocharray/job.hpp"

namespace epocharray {

/// Throws UsageError if `epoch` is 0. Launchers make a new store where they find none, so a store
/// without a commit is what a wiped disk or a wrong --dir looks like.
void require_a_commit(uint64_t epoch, const std::string& folder);

/// Joins the job, which may then end before lost copies have been rebuilt. So it can also look at a
/// store whose disks are full.
Job join_as_visitor(Settings worker);

/// Joins the job, calls `look` until no abort interrupts it, and leaves. The store's last run can
/// still be resumed afterwards. Like any job, it begins to rebuild the copies that were lost.
/// Throws UsageError if the store has no commit.
void visit_store(Settings worker, const std::function<void(Job&)>& look);

}  // namespace epocharray
