// How a worker whose disk is empty or old gets the metadata of the last commit.
#pragma once

#include "cluster/metadata/replica.h"
#include "rpc/peers.h"

namespace epocharray {

/// A snapshot travels in pieces of this size. It holds the results of all saved phases, and so can
/// outgrow any message.
constexpr size_t kSnapshotPieceBytes = 4 << 20;

/// Brings a disk that is not at the ledger's last commit to it, as an empty one, and gives every
/// disk its copy of `record`, which must outlive the task. False if no member knows that commit.
Task<bool> catch_up(Context& context, Peers& peers, Replica& replica,
                    const wire::LedgerRecord& record);

/// The other side. Nothing commits while a member is catching up, so all pieces are of one
/// snapshot.
class SnapshotServer {
 public:
  explicit SnapshotServer(const Replica& replica) : replica_(replica) {}

  /// Throws Malformed.
  void answer(Incoming call);

 private:
  const Replica& replica_;
  Buffer snapshot_;  // Kept until its last piece has been sent.
};

}  // namespace epocharray
