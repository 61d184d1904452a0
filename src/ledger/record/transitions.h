// Every way in which the ledger's record can change. Pure functions: the callers do the swaps.
//
//   ENDED --raise--> OPEN --close--> RUNNING --commit--> RUNNING
//                     ^-------raise-----|-------end-----> ENDED
#pragma once

#include "base/settings.h"
#include "ledger/record/ledger_record.h"

namespace epocharray {

/// Opens the next generation's list. From here on the old root's swap can't succeed.
void start_view_change(wire::LedgerRecord& record, const Cause& cause,
                       WorkerId reporter = WorkerId::none);

/// Makes the registered workers, who must be `eligible`, the members, less those who are excluded.
/// A new job gets the run id `random` unless it resumes. Strangers who lack the last commit leave
/// an unfinished job as it is.
void finish_view_change(wire::LedgerRecord& record, std::vector<wire::Registration> registrations,
                        const Settings& settings, uint64_t random);

/// A joiner asks to join. One that is not fit, as it can't reach all members, is let in only if
/// the job can't go on without it. Returns whether that is news.
bool request_to_join(wire::LedgerRecord& record, const Settings& settings, bool is_fit);

/// The commit point. If joiners are waiting and fit, the same write opens a list for them.
void commit(wire::LedgerRecord& record, uint64_t map_digest);

/// Ends the job: cleanly, with all members at the last barrier, or else for `failure`.
void end_job(wire::LedgerRecord& record, const std::optional<Cause>& failure);

}  // namespace epocharray
