// How a worker whose disk is empty or old gets the metadata of the last commit.
#pragma once

#include "cluster/metadata/durable_state.h"
#include "rpc/peers.h"

namespace epocharray {

/// A snapshot travels in chunks of this size. It holds the results of all saved phases, and so can
/// outgrow any message.
constexpr size_t kSnapshotChunkBytes = 4 << 20;

/// Brings a disk that is not at the ledger's last commit to it, as an empty one, and gives every
/// disk its copy of `record`, which must outlive the task. False if no member knows that commit.
Task<bool> catch_up(Context& context, Peers& peers, DurableState& durable_state,
                    const wire::LedgerRecord& record);

/// The other side. Nothing commits while a member is catching up, so all chunks are of one
/// snapshot.
class SnapshotServer {
 public:
  explicit SnapshotServer(const DurableState& durable_state) : durable_state_(durable_state) {}

  /// Throws Malformed.
  void answer(Incoming call);

 private:
  const DurableState& durable_state_;
  Buffer snapshot_;  // Kept until its last chunk has been sent.
};

}  // namespace epocharray
