// What to do about workers that keep registering, and keep breaking the generation. A *partial
// partition* is a suspicion between two machines that both register again, so it tells of a cut
// between them.
#pragma once

#include <vector>

#include "rpc/wire/records.pb.h"

namespace epocharray {

/// An excluded worker stays away for the failure timeout, doubled for each back-off up to this
/// many.
constexpr uint32_t kMaxBackOffDoublings = 3;

/// Removes from `members` the machines on which errors repeat, a worker in a crash loop, or one
/// side of a one-way or partial cut, if the record of the failures since the last commit shows any
/// of those. Records that, and lengthens their back-off.
void exclude_troublemakers(wire::LedgerRecord& record, std::vector<wire::Member>& members);

/// Whether this worker should say, when it registers, how many machines it can't reach. That takes
/// time, so it is not asked for after a first suspicion, which is mostly of a dead machine.
bool is_in_repeated_partition(const wire::LedgerRecord& record, uint32_t worker);

/// How many back-offs a worker has, if the closing of the record's generation excluded it; else 0.
uint32_t backoffs_of(const wire::LedgerRecord& record, const std::string& name);

}  // namespace epocharray
