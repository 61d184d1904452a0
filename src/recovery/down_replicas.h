// When all copies of a block that the members have are corrupt, waits for a replica that is down.
#pragma once

#include "cluster/ownership/ownership_map.h"
#include "ledger/record/ledger_client.h"
#include "rpc/peers.h"

namespace epocharray {

/// It outlives the generations, so that an absence has one deadline, however often the epoch is
/// retried.
class DownReplicas {
 public:
  DownReplicas(Context& context, LedgerClient& ledger) : context_(context), ledger_(ledger) {}

  /// Await this before passing `error` on. It waits only if the error is a DataUnavailable and some
  /// replica in `map` is not a member, and only until `Settings::unavailable_timeout` has passed.
  /// Throws EpochAborted as soon as a worker asks to join, so that the next attempt can use that
  /// worker's disk. A job that may go back to a checkpoint waits in its next generation instead.
  Task<> wait_if_curable(std::exception_ptr error, const Peers& peers, const OwnershipMap& map);

  /// Call it when a generation begins. A replica that has come back gets a new wait if it goes
  /// again.
  void note_members(const Roster& roster);

 private:
  Context& context_;
  LedgerClient& ledger_;
  std::optional<Epoch> waited_in_;
  std::vector<WorkerId> awaited_;
  Time deadline_{};
};

}  // namespace epocharray
