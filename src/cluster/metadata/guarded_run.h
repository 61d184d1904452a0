// Whether a job may replace the store's last run, where that takes the disks' word as well as the
// ledger's.
#pragma once

#include "cluster/metadata/metadata.h"
#include "ledger/record/runs.h"

namespace epocharray {

/// As in ledger/record/runs.h. But a command of ours that has failed before its first step has
/// nothing to lose, and its advice must work without --start-over. `store` is of the last commit.
std::string why_not_to_commit(const wire::LedgerRecord& record, const Metadata& store,
                              bool has_saved_phase = true);

/// Whether the present job must make its run the saved one before its program starts. Otherwise a
/// checkpoint of its first phase would have the run before.
bool must_commit_beginning(const wire::LedgerRecord& record, const Metadata& store,
                           const Settings& settings);

}  // namespace epocharray
