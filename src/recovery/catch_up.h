// How a worker whose disk is empty or old gets the metadata of the last commit.
#pragma once

#include "cluster/metadata/durable_state.h"
#include "rpc/peers.h"

namespace epocharray {

/// A snapshot travels in chunks of this size. It holds the results of all saved phases, and so can
/// outgrow any message.
constexpr size_t kSnapshotChunkBytes = 4 << 20;

/// Gets the metadata of the ledger's last commit from another member, and changes no disk. Returns
/// nothing if no member has that commit. `record` must outlive the task, here and below.
Task<std::optional<Metadata>> fetch_metadata(Context& context, Peers& peers,
                                             const wire::LedgerRecord& record);

/// Updates the disk's copy of `record`. If metadata had to be `fetched`, it installs that, which
/// may erase the disk or set it aside. So call it only once the block report has found every extent
/// on other disks.
Task<> catch_up(Context& context, DurableState& durable_state, const wire::LedgerRecord& record,
                std::optional<Metadata> fetched);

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
