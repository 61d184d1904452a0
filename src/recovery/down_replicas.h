// The wait for a replica that is only away, when the copies of a block that are here are corrupt.
#pragma once

#include "cluster/ownership/ownership_map.h"
#include "ledger/record/ledger_client.h"
#include "rpc/peers.h"

namespace epocharray {

/// It outlives the generations, so that an epoch waits once, however often it is tried.
class DownReplicas {
 public:
  DownReplicas(Context& context, LedgerClient& ledger) : context_(context), ledger_(ledger) {}

  /// To be awaited before `error` is passed on. It waits only for a DataUnavailable, while some
  /// replica of `map` is no member, and until the time is up. Throws EpochAborted as soon as a
  /// worker asks to join, so that the next attempt has its disk.
  Task<> wait_if_curable(std::exception_ptr error, const Peers& peers, const OwnershipMap& map);

 private:
  Context& context_;
  LedgerClient& ledger_;
  std::optional<Epoch> waited_in_;
  Time deadline_{};
};

}  // namespace epocharray
