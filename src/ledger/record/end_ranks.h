// Remembers which workers may have begun the program's end, which follows its last commit. They may
// have written files there, and all that knew of it may die (api/told_ranks.h).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/settings.h"
#include "ledger/record/runs.h"

namespace epocharray {

struct EndRanks {
  /// Of the run's last commit. Zeros if it has none, or if --resume has vouched for the files.
  uint64_t commit_generation = 0;
  int commit_ranks = 0;
  /// For each worker that has been a member since then and is none now: the first generation
  /// without it.
  std::vector<uint64_t> left_out_in;
};

/// Call it before `members` replace the record's.
void note_absent_members(wire::LedgerRecord& record, std::span<const wire::Member> members);

EndRanks end_ranks_of(const wire::LedgerRecord& record, const Settings& settings);

}  // namespace epocharray
