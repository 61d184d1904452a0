#pragma once

#include "checkpoint/schedule.h"
#include "cluster/metadata/durable_state.h"
#include "ledger/record/ledger_client.h"
#include "rpc/rounds.h"

namespace epocharray::checkpoint {

/// What writing and restoring need of one member of a generation. Their rounds are apart from those
/// of the syncs, and go on across commits.
struct Member {
  using Decide = std::function<Task<>(Part&)>;

  bool is_root() const { return !rounds.parent(); }
  /// As Rounds::exchange.
  Task<Part> exchange(Part mine, const Decide& decide);
  /// A round in which the root decides nothing.
  Task<Part> meet(Part mine = Part::default_instance());
  /// As `name_commit`.
  Manifest last_commit() const;

  Context& context;
  Peers& peers;
  DurableState& state;
  LedgerClient& ledger;
  Schedule& schedule;
  Rounds rounds{context, peers};
};

}  // namespace epocharray::checkpoint
