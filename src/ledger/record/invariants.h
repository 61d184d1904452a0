// What holds for the ledger's record, whichever change has made it. A breach stops the process.
#pragma once

#include "ledger/record/ledger_record.h"

namespace epocharray {

/// Checks a record that this process has made, and is about to write.
void check_record(const wire::LedgerRecord& record);

/// Checks `to` likewise, and that it may replace `from` in one swap.
void check_swap(const wire::LedgerRecord& from, const wire::LedgerRecord& to);

/// Whether `to` has the running generation of `from` in another state, or with another run or other
/// members. No series of swaps leads to that.
bool changes_running_generation(const wire::LedgerRecord& from, const wire::LedgerRecord& to);

}  // namespace epocharray
