// Opening a store on several hosts: from what the hosts offer, the first record of the job's
// ledger. It does no I/O. ledger/agent/opener.h gathers the offers, and makes the opening take
// effect.
#pragma once

#include <optional>
#include <span>

#include "ledger/agent/ledger_env.h"
#include "recovery/reopen/reopen.h"

namespace epocharray {

struct OpeningOptions {
  /// New for each call.
  uint64_t random = 0;
  /// Of a new store.
  uint32_t block_bytes = 0;
  /// As for `plan_reopening`.
  Duration lease{};
  std::optional<uint64_t> back_to_epoch;
  bool allows_missing_data = false;
};

/// Goes on from the newest commit that the offers record, if the rules of ledger/record/quorum.h
/// show that no later one was saved and that no older job can go on. If all hosts are empty, it
/// begins a new store. Throws UsageError or DataUnavailable if the disks don't fit together.
OpeningPlan plan_opening(std::span<const wire::Offer> offers, const OpeningTerms& terms,
                         const OpeningOptions& options);

/// Whether the host's disks were last used under another name. A drain of its present name was then
/// another machine's, and has moved none of their copies.
bool is_renamed(const wire::Offer& offer);

/// What a host keeps of a record whose job has ended, for its next offer.
wire::Ending ending_of(const wire::LedgerRecord& record);

}  // namespace epocharray
