// What a running job could lose, with the disks, and still go on by itself.
#pragma once

#include "base/margin.h"
#include "rpc/wire/records.pb.h"

namespace epocharray {

/// For the record's members, once all blocks have their copies.
/// `epoch` is the job's present one, since a worker's record may be from before the latest commits.
Margin margin_of(const wire::LedgerRecord& record, uint64_t epoch);

}  // namespace epocharray
