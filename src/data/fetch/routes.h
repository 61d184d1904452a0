// The ways by which a block can come from one of its replicas.
#pragma once

#include <vector>

#include "cluster/ownership/layout.h"
#include "data/fetch/fetch_call.h"
#include "data/fetch/relay_tree.h"
#include "io/loop.h"
#include "rpc/roster.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// How long fetches have lately taken, from each machine and overall. The machine that owns a
/// popular region is asked for more than its network can send, although no one block is hot. Its
/// backups are spread over many machines, so those who notice the wait can go there.
class FetchTimes {
 public:
  explicit FetchTimes(const Roster& roster) : roster_(roster), by_machine_(roster.machines()) {}

  /// How long a block took, from whichever replica. `typical` is a running mean of that.
  void record_block(Duration wait) { typical_ += (wait - typical_) / 16; }
  Duration typical() const { return typical_; }

  /// Also for a fetch that was given up: it would have taken at least that long.
  void record_answer(WorkerId replica, Duration wait) {
    Duration& mean = of(replica);
    mean = mean == Duration::zero() ? wait : mean + (wait - mean) / 4;
  }

  /// Each yes makes `replica` seem a little quicker, so that it is tried again in the end.
  bool should_avoid(WorkerId replica, WorkerId other) {
    const Duration elsewhere = of(other) == Duration::zero() ? typical_ : of(other);
    if (of(replica) <= 2 * elsewhere + kNegligible) return false;
    of(replica) -= of(replica) / 32;
    return true;
  }

 private:
  /// Not worth giving up the owner's cache, and its runs of adjacent blocks, for less.
  static constexpr Duration kNegligible = std::chrono::milliseconds(5);

  Duration& of(WorkerId worker) { return by_machine_[roster_.member(worker).machine]; }

  const Roster& roster_;
  std::vector<Duration> by_machine_;
  Duration typical_{};
};

/// A replica mostly sends a block itself. If many want it, the replica *redirects* the later
/// requesters to earlier ones (HotBlocks). If they come too fast even for that, which is a
/// *stampede*, each asks its parent in the owner's tree (Uplink). This is the requester's side of
/// all three; BlockServer is the other. It lives for one epoch, on the loop.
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
    bool has_asked_parent = false;  ///< Only one of them may.
  };

  Routes(Context& context, Peers& peers, Cache& cache, PeerStats& peer_stats);

  /// The replica to ask first. It is this worker only if there is no other.
  WorkerId first_choice(Placement placement);
  /// How long to wait for that one before asking the other too.
  Duration hedge_delay(const FetchContext& fetch_context) const;
  /// Tells `hedge_delay` how long a block took to arrive.
  void note_arrival(Duration wait) { times_.record_block(wait); }

  /// Each fills `into` with the block, or returns false if `replica` has no sound copy. The first
  /// goes by the owner's tree if this worker expects a stampede, or `replica` tells it of one.
  Task<bool> from_tree_or_replica(FetchContext& fetch_context, WorkerId replica, Buffer into);
  Task<bool> from_replica(WorkerId replica, BlockId block, Buffer into);

 private:
  Task<bool> from_parent(BlockId block, WorkerId owner, Buffer into);
  Task<wire::Fetched::Status> ask_replica(WorkerId replica, BlockId block, wire::Fetch::Mode mode,
                                          Buffer into);

  Context& context_;
  Peers& peers_;
  Cache& cache_;
  FetchTimes& times_;
  Stampedes& stampedes_;
};

}  // namespace epocharray
