// The ways by which a block can come from one of its replicas.
#pragma once

#include <set>
#include <vector>

#include "cluster/ownership/layout.h"
#include "data/fetch/fetch_call.h"
#include "data/fetch/relay_tree.h"
#include "io/loop.h"
#include "rpc/roster.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// How long fetches have lately taken, from each machine and overall. The machine that owns a
/// popular region may be asked for more than its network can send, although no single block is hot.
/// The region's backups are spread over many machines, so a requester that finds the owner slow can
/// ask the backup instead.
class FetchTimes {
 public:
  explicit FetchTimes(const Roster& roster) : roster_(roster), by_machine_(roster.machines()) {}

  /// How long a block took, from whichever replica. `typical` is a running mean of that.
  void record_block(Duration wait) { typical_ += (wait - typical_) / 16; }
  Duration typical() const { return typical_; }

  /// Call it also for a fetch that was cancelled, which would have taken at least `wait`.
  void record_answer(WorkerId replica, Duration wait) {
    Duration& mean = of(replica);
    mean = mean == Duration::zero() ? wait : mean + (wait - mean) / 4;
  }

  /// Whether `replica` is much slower than `other`. Each time that it is, its mean is lowered a
  /// little, so that it is eventually tried again.
  bool should_avoid(WorkerId replica, WorkerId other) {
    const Duration elsewhere = of(other) == Duration::zero() ? typical_ : of(other);
    if (of(replica) <= 2 * elsewhere + kNegligible) return false;
    of(replica) -= of(replica) / 32;
    return true;
  }

 private:
  /// For a smaller gain it does not pay to avoid the owner, which has the blocks in its cache and
  /// reads adjacent blocks together.
  static constexpr Duration kNegligible = std::chrono::milliseconds(5);

  Duration& of(WorkerId worker) { return by_machine_[roster_.member(worker).machine]; }

  const Roster& roster_;
  std::vector<Duration> by_machine_;
  Duration typical_{};
};

/// A block can come in three ways. Usually a replica sends it. If many workers want it, the replica
/// *redirects* the later requesters to earlier ones (HotBlocks). If requests come too fast even for
/// that, which is a *stampede*, each requester asks its parent in the owner's tree (Uplink). Routes
/// is the requester's side of all three, and BlockServer is the other side. It lives for one epoch,
/// on the loop.
class Routes {
 public:
  /// What a worker learns about its peers. It outlives the epoch, since it says nothing about any
  /// block's bytes.
  struct PeerStats {
    FetchTimes times;
    Stampedes stampedes;
  };
  /// What the fetches of one block from its two replicas have in common.
  struct FetchContext {
    BlockId block{};
    Placement placement;
    bool has_asked_parent = false;  ///< Only one of the two fetches may ask the parent.
  };

  Routes(Context& context, Peers& peers, Cache& cache, PeerStats& peer_stats);

  /// For a worker whose items this one has stolen. Its machine is behind, and all of its thieves
  /// want its extents, whose backups lie on many others. So for this epoch those come first.
  void spare(WorkerId victim) { spared_machines_.insert(peers_.roster().member(victim).machine); }

  /// Whether the weights say that `other` should be read in place of `replica`. A replica on this
  /// machine is outweighed only for a slow disk, since the other is behind the same link.
  bool is_outweighed(WorkerId replica, WorkerId other) const;
  /// The replica to ask first. It is this worker only if there is no other.
  WorkerId first_choice(Placement placement);
  /// How long to wait for the first replica before asking the other too.
  Duration hedge_delay(const FetchContext& fetch_context) const;
  /// Tells `hedge_delay` how long a block took to arrive.
  void note_arrival(Duration wait) { times_.record_block(wait); }

  /// Both fill `into` with the block, or return false if `replica` has no sound copy.
  /// `from_tree_or_replica` uses the owner's tree if this worker expects a stampede, or if
  /// `replica` reports one.
  Task<bool> from_tree_or_replica(FetchContext& fetch_context, WorkerId replica, Buffer into);
  Task<bool> from_replica(WorkerId replica, BlockId block, Buffer into);

 private:
  Task<bool> from_parent(BlockId block, Placement placement, Buffer into);
  Task<wire::Fetched::Status> ask_replica(WorkerId replica, BlockId block, wire::Fetch::Mode mode,
                                          Buffer into);

  Context& context_;
  Peers& peers_;
  Cache& cache_;
  FetchTimes& times_;
  Stampedes& stampedes_;
  std::set<int> spared_machines_;
};

}  // namespace epocharray
