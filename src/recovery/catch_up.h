// How a worker whose disk is empty or old gets the metadata of the last commit.
#pragma once

#include "cluster/metadata/durable_state.h"
#include "rpc/peers.h"

namespace epocharray {

/// A snapshot travels in chunks of this size. It holds the results of all saved phases, and so can
/// outgrow any message.
constexpr size_t kSnapshotChunkBytes = 4 << 20;

/// If the disk is not at the ledger's last commit, installs that commit's metadata from another
/// member, and leaves the disk without blocks. In any case it updates the disk's copy of `record`,
/// which must outlive the task. Returns false if no member has that commit.
Task<bool> catch_up(Context& context, Peers& peers, DurableState& durable_state,
                    const wire::LedgerRecord& record);

/// Serves the snapshot to members that are catching up. Nothing commits while a member is catching
/// up, so all chunks belong to the same snapshot.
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
