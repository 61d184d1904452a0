// When a full disk only aborts the attempt. Pure functions.
//
// Writers place extents before they know their sizes, and hear late of a filling disk. So one disk
// may fill while the others have room. The record then lists its worker, the next attempt spares
// that disk (cluster/ownership/room.h), and the program gets OutOfDisk only if that has not helped.
#pragma once

#include "ledger/record/ledger_record.h"

namespace epocharray {

/// Notes that the member's disk has filled. Returns false if another attempt is unlikely to fit.
bool spare_full_disk(wire::LedgerRecord& record, WorkerId worker);

}  // namespace epocharray
