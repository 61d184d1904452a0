// Excludes workers that keep registering, and keep causing aborts. If one machine suspects another
// and both then register again, both are alive and the network between them must be cut. Each such
// suspicion is counted as a *partial partition*.
#pragma once

#include <vector>

#include "base/settings.h"
#include "rpc/wire/records.pb.h"

namespace epocharray {

/// An excluded worker stays away for the failure timeout, doubled for each back-off up to this
/// many.
constexpr uint32_t kMaxBackOffDoublings = 3;
/// The job may be unable to go on without that worker, so this ends well before the job gives up.
std::chrono::milliseconds back_off_after(uint32_t backoffs, const Settings& settings);

/// Whether the generation before this view change could not go on with the machines that it had.
inline bool follows_blocked_generation(const wire::LedgerRecord& record) {
  return record.blocked_generation() + 1 == record.generation();
}

/// Removes from the new `members` the joining machines whose probes have failed, since no
/// generation with them could commit. A job that is blocked tries them all the same. The record
/// still lists the old members.
void leave_out_unfit(const wire::LedgerRecord& record, std::vector<wire::Member>& members);

/// Looks at the failures since the last commit, and removes from `members` the first of these that
/// it finds: the machines on which errors repeat, a worker in a crash loop, a machine whose workers
/// crash in turn, or one side of a one-way or partial cut. Records the exclusion, and lengthens the
/// back-off of those workers.
void exclude_failing_workers(wire::LedgerRecord& record, std::vector<wire::Member>& members);

/// Whether this worker should say, when it registers, which machines it can't reach. Finding
/// that out takes time, so it is not done after a first suspicion, which mostly just means that a
/// machine is dead.
bool is_in_repeated_partition(const wire::LedgerRecord& record, uint32_t worker);

/// How many back-offs a worker has, if the view change that began the record's generation excluded
/// it; else 0.
uint32_t backoffs_of(const wire::LedgerRecord& record, const std::string& name);

}  // namespace epocharray
