// Every way in which the ledger's record can change. Pure functions: the callers do the swaps.
//
//   ENDED --raise--> OPEN --close--> RUNNING --commit--> RUNNING
//                     ^-------raise-----|-------end-----> ENDED
#pragma once

#include <optional>
#include <span>

#include "base/settings.h"
#include "io/loop.h"
#include "membership/cause.h"
#include "wire/convert.h"

namespace epocharray {

constexpr uint32_t kLedgerFormat = 1;

wire::LedgerRecord new_ledger(StoreId store, uint32_t block_bytes);
/// The long lists come first, since a ledger may send only what follows the first change.
std::string serialize(wire::LedgerRecord record);
/// Throws UsageError for an unknown format, and Malformed for what no transition could have made.
wire::LedgerRecord parse_ledger_record(std::string_view bytes);

bool is_running(const wire::LedgerRecord& record, Generation generation);
/// The member of that name, or null.
const wire::Member* find_member(const wire::LedgerRecord& record, const std::string& name);
/// Whether that launch was part of a job that is over.
bool is_retired(const wire::LedgerRecord& record, uint64_t launch);
/// The cause of the last raise, or of the job's failure. Nothing after a clean end.
std::optional<Cause> last_cause(const wire::LedgerRecord& record);

/// How long a member may be silent. It is the failure timeout, until one generation after another
/// has failed without a commit. The hosts may then be only overloaded, and recovery adds to that.
Duration patience(const wire::LedgerRecord& record, const Settings& settings);

/// The shortest time for which a list stays open while anybody is missing.
Duration shortest_window(const wire::LedgerRecord& record, const Settings& settings);

/// Opens the next generation's list. From here on the old root's swap can't succeed.
void raise(wire::LedgerRecord& record, const Cause& cause, WorkerId accuser = WorkerId::none);

/// Whether any of these workers belongs to the job that the record describes.
bool continues_job(const wire::LedgerRecord& record, std::span<const wire::Notice> notices);
/// Whether nobody is left to wait for.
bool all_registered(const wire::LedgerRecord& record, std::span<const wire::Notice> notices,
                    const Settings& settings);
/// How long a list of a running job stays open for those who have not registered.
Duration registration_window(const wire::LedgerRecord& record,
                             std::span<const wire::Notice> notices, const Settings& settings);
/// Makes the registered workers the members, less those who are excluded. A new job gets the run id
/// `random` unless it resumes. Strangers who lack the last commit leave an unfinished job as it is.
void close(wire::LedgerRecord& record, std::vector<wire::Notice> notices, const Settings& settings,
           uint64_t random);

/// A latecomer asks to join. One that is not fit, as it can't reach all members, is let in only if
/// the job can't go on without it. Returns whether that is news.
bool knock(wire::LedgerRecord& record, const Settings& settings, bool is_fit);

/// The commit point. If latecomers are waiting and fit, the same write opens a list for them.
void commit(wire::LedgerRecord& record, uint64_t map_digest);

/// Ends the job: cleanly, with all members at the last barrier, or else for `failure`.
void end_job(wire::LedgerRecord& record, const std::optional<Cause>& failure);

}  // namespace epocharray
