// When a full disk only aborts the attempt. Pure functions.
//
// Writers place extents before they know their sizes, and other programs may fill a disk at any
// time. So one disk may fill while the others have room. The record then lists the workers that
// share it, and the next attempt spares them (cluster/ownership/room.h). A machine that has no room
// even for its manifests is left out (exclusion.h). The program gets OutOfDisk if neither can help.
#pragma once

#include "ledger/record/ledger_record.h"

namespace epocharray {

/// Notes that the disk of the member `reporter` has filled. Returns the cause with which to retry
/// the epoch, or nothing if another attempt is unlikely to fit.
std::optional<Cause> spare_full_disk(wire::LedgerRecord& record, const Cause& cause,
                                     WorkerId reporter);

}  // namespace epocharray
