// Gets a committed block from whichever copy of it is sound and near.
#pragma once

#include "data/fetch/routes.h"
#include "storage/store/store.h"

namespace epocharray {

/// Tries this worker's own disk first, and then the replica that Routes prefers. If that replica is
/// slow or has no sound copy, the other replica is asked too. A second request made because of
/// slowness is a *hedge*. A corrupt copy on this worker's disk is replaced by the copy fetched.
///
/// The Fetcher lives for one epoch, on the loop, so a block fetched in one epoch can't be mistaken
/// for that of a later epoch.
class Fetcher {
 public:
  /// Names a block for the user, in messages.
  using Describe = std::function<std::string(BlockId)>;
  using PeerStats = Routes::PeerStats;

  Fetcher(Context& context, Peers& peers, const Layout& layout, Store& store, Cache& cache,
          PeerStats& peer_stats, Describe describe);

  /// As in Routes.
  void spare(WorkerId victim) { routes_.spare(victim); }

  /// Returns the buffer that holds the block: `into`, or a frame of the cache if a hedge won.
  /// Throws DataUnavailable if no copy is sound.
  Task<Buffer> committed(BlockId block, Buffer into);

  /// The same for the program, which is spared this worker's disk if that is slow. So this may
  /// leave a corrupt copy there unnoticed.
  Task<Buffer> quickest(BlockId block, Buffer into);

  /// The replica to ask first, which may be this worker. None if the block was never written.
  WorkerId nearest_replica(BlockId block);
  /// The other replica, if that is no further away and not much slower. Otherwise none.
  WorkerId equal_of(BlockId block, WorkerId nearest) const;
  /// Whether the block has been written, and can only be had over the network.
  bool is_on_other_hosts(BlockId block) const;
  /// How long to wait for `nearest_replica` before asking the other replica too.
  Duration hedge_delay(BlockId block) const;

  /// Notes that a child in the tree of relays has asked for the block. This worker will then ask
  /// its own parent for it, even if it would not have expected a stampede.
  void expect_stampede(BlockId block);
  /// Once such a block has arrived: whether other workers had asked for it further up the tree.
  bool was_in_demand(BlockId block) const;

 private:
  bool avoids_own_disk(Placement placement) const;
  Task<Buffer> past_own_disk(BlockId block, WorkerId other, Buffer into);
  Task<Buffer> from_peers(BlockId block, Placement placement, Buffer into);
  Task<Buffer> from_either_replica(BlockId block, Placement placement, Buffer into);
  [[noreturn]] void throw_unavailable(BlockId block, Placement placement) const;

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Store& store_;
  Cache& cache_;
  Stampedes& stampedes_;
  Routes routes_;
  Describe describe_;
};

}  // namespace epocharray
