// The root's writes to the ledger.
#pragma once

#include <optional>

#include "ledger/record/ledger_client.h"

namespace epocharray {

class CommitPoint {
 public:
  /// Make it when the generation's list, with so many `machines`, has been seen closed.
  CommitPoint(Context& context, LedgerClient& ledger, Generation generation, int machines);

  /// Makes the prepared epoch the last commit. Throws EpochAborted if the generation is over by
  /// then: the ledger alone says whether the commit was made.
  Task<> commit(Epoch prepared, uint64_t map_digest);
  /// Ends the job cleanly. Throws EpochAborted if the generation ended in some other way first.
  Task<> end_job();
  /// Whether a commit would have to wait for them. Only a hint: it leaves out the clocks' drift.
  bool awaits_stale_leases() const;

 private:
  Task<> update_ledger(const LedgerClient::Change& change);
  Task<> wait_for_stale_leases();
  Task<> wait_for_fault_tolerance();
  bool may_commit_with(Ledger::Tolerance tolerance);

  Context& context_;
  LedgerClient& ledger_;
  const Generation generation_;
  const int machines_;
  const Time view_change_started_by_;  // The view change started no later than this.
  bool is_first_commit_ = true;
  std::optional<Time> lacks_voter_since_;
};

}  // namespace epocharray
