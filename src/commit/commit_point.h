// The writes to the ledger by which the root of the sync tree commits an epoch or ends the job.
#pragma once

#include <optional>

#include "ledger/record/ledger_client.h"
#include "ledger/record/quorum.h"

namespace epocharray {

class CommitPoint {
 public:
  /// Construct it after seeing the view change finish. `lacking_voter` outlasts generations, and
  /// has the machines that have waited in vain for a voter, until they change.
  CommitPoint(Context& context, LedgerClient& ledger, Generation generation,
              MachineNames& lacking_voter);

  /// Says what `commit` will write. Call it while the workers prepare.
  void plan(Epoch prepared, uint64_t map_digest, bool is_guest);
  /// Makes the prepared epoch the last commit. Throws EpochAborted if the generation has ended by
  /// then. In that case only the ledger can tell whether the commit was made.
  Task<> commit();
  /// Ends the job cleanly. Throws EpochAborted if the generation ended in some other way first.
  Task<> end_job();
  /// Commits a restored checkpoint, by a change that also ends the generation. So it always throws.
  Task<> commit_restore(std::function<void(wire::LedgerRecord&)> restore);
  /// Whether a commit would have to wait for old leases to expire. Only a hint, because it ignores
  /// the clocks' drift.
  bool awaits_stale_leases() const;

 private:
  Task<> await_update(Task<> update);
  Task<> wait_for_stale_leases();
  Task<> wait_for_fault_tolerance();
  bool may_commit_with(Ledger::Tolerance tolerance);

  Context& context_;
  LedgerClient& ledger_;
  const Generation generation_;
  MachineNames machines_;  // Those that stay.
  MachineNames& lacking_voter_;
  const Time view_change_started_by_;  // The view change started no later than this.
  LedgerClient::Change planned_;
  std::optional<LedgerClient::Draft> draft_;
  bool is_first_commit_ = true;
  std::optional<Time> lacks_voter_since_;
};

}  // namespace epocharray
