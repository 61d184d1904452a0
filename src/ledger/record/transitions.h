// Every way in which the ledger's record can change. Pure functions: the callers do the swaps.
//
//     start_view_change    any state -> OPEN    workers may register for the new generation
//     finish_view_change   OPEN -> RUNNING      the members are fixed
//     commit               RUNNING -> RUNNING   or -> OPEN, if joiners are waiting
//     end_job              any state -> ENDED
#pragma once

#include "base/settings.h"
#include "ledger/record/ledger_record.h"

namespace epocharray {

/// Increments the generation, and lets workers register for it. From here on the old root's swap
/// can't succeed.
void start_view_change(wire::LedgerRecord& record, const Cause& cause,
                       WorkerId reporter = WorkerId::none);

/// Makes the registered workers, who must be `eligible`, the members, less those who are
/// excluded. A new job gets the run id `random` unless it resumes. Workers of another job that
/// lack the last commit don't replace an unfinished job's run.
void finish_view_change(wire::LedgerRecord& record, std::vector<wire::Registration> registrations,
                        const Settings& settings, uint64_t random);

/// Records a joiner's request. A joiner is not *fit* if it can't reach all members, and is then
/// let in only if the job can't go on without it. Returns whether the record has changed.
bool request_to_join(wire::LedgerRecord& record, const Settings& settings, bool is_fit);

/// The commit point. If joiners are waiting and fit, the same write starts a view change that
/// admits them.
void commit(wire::LedgerRecord& record, uint64_t map_digest);

/// Ends the job: cleanly, with all members at the last barrier, or else for `failure`.
void end_job(wire::LedgerRecord& record, const std::optional<Cause>& failure);

}  // namespace epocharray
