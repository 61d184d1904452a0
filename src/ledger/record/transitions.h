// Every way in which the ledger's record can change. Pure functions: the callers do the swaps.
//
//     start_view_change    any state -> OPEN    workers may register for the new generation
//     finish_view_change   OPEN -> RUNNING      the members are fixed
//     commit               RUNNING -> RUNNING   or -> OPEN, if joiners or drains are waiting
//     end_job              any state -> ENDED
//     replay_end           ENDED -> OPEN        the job that has just ended runs its end again
//     turn_away            OPEN -> ENDED
//     take_back            any state -> OPEN    a displaced job returns
#pragma once

#include "base/settings.h"
#include "ledger/record/runs.h"

namespace epocharray {

/// Increments the generation, and lets workers register for it. From here on the old root's swap
/// can't succeed.
void start_view_change(wire::LedgerRecord& record, const Cause& cause,
                       WorkerId reporter = WorkerId::none);

/// Makes the registered workers, who must be `eligible`, the members, less those who are
/// excluded or drained. `settings` are those of a worker that need not wait (`why_wait`), and is
/// not drained for good. A new run gets its id from `random`.
void finish_view_change(wire::LedgerRecord& record, std::vector<wire::Registration> registrations,
                        const Settings& settings, uint64_t random);

/// Records a joiner's request. A joiner is not *fit* if it can't reach all members, and is then
/// let in only if the job can't go on without it. Returns whether the record has changed.
bool request_to_join(wire::LedgerRecord& record, const Settings& settings, bool is_fit);

/// The commit point. If joiners are waiting and fit, the same write starts a view change that
/// admits them. So it does if a drain is under way.
void commit(wire::LedgerRecord& record, uint64_t map_digest, bool is_guest = false);

/// Ends the job: cleanly, with all members at the last barrier, or else for `failure`.
void end_job(wire::LedgerRecord& record, const std::optional<Cause>& failure);

/// Takes back a clean `end_job`, and starts a view change that waits for the same members. Returns
/// false, and changes nothing, unless the end of `generation` is the record's last change.
bool replay_end(wire::LedgerRecord& record, uint64_t generation);

/// Ends the launches of `registrations` for `cause`, and leaves the saved run as it is.
void turn_away(wire::LedgerRecord& record, std::span<const wire::Registration> registrations,
               const Cause& cause);

/// Starts a view change for the displaced job, and retires the one that had taken its place.
void take_back(wire::LedgerRecord& record);

}  // namespace epocharray
