// The ways by which a block can come from one of its holders.
#pragma once

#include "cluster/ownership/layout.h"
#include "data/fetch/fetch_call.h"
#include "data/fetch/fetch_times.h"
#include "data/fetch/relay_tree.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// A holder mostly sends a block itself. If many want it, the holder *redirects* the later askers
/// to earlier ones (HotBlocks). If they come too fast even for that, which is a *stampede*, each
/// asks its parent in the owner's tree (Uplink). This is the asker's side of all three; BlockServer
/// is the other. It lives for one epoch, on the loop.
class Routes {
 public:
  /// What a worker learns about its peers. It outlives the epoch, since it says nothing about any
  /// block's bytes.
  struct Experience {
    FetchTimes times;
    Stampedes stampedes;
  };
  /// What the fetches of one block from its two holders have in common.
  struct Errand {
    BlockId block{};
    Placement placement;
    bool has_asked_parent = false;  ///< Only one of them may.
  };

  Routes(Context& context, Peers& peers, Cache& cache, Experience& experience);

  /// The holder to ask first. It is this worker only if there is no other.
  WorkerId first_choice(Placement placement);
  /// How long to wait for that one before asking the other too.
  Duration hedge_delay(const Errand& errand) const;
  /// Tells `hedge_delay` how long a block took to arrive.
  void note_arrival(Duration wait) { times_.record_block(wait); }

  /// Each fills `into` with the block, or returns false if `holder` has no sound copy. The first
  /// goes by the owner's tree if this worker expects a stampede, or `holder` tells it of one.
  Task<bool> from_tree_or_holder(Errand& errand, WorkerId holder, Buffer into);
  Task<bool> from_holder(WorkerId holder, BlockId block, Buffer into);

 private:
  Task<bool> from_parent(BlockId block, WorkerId owner, Buffer into);
  Task<wire::Fetched::Status> ask_holder(WorkerId holder, BlockId block, wire::Fetch::Mode mode,
                                         Buffer into);

  Context& context_;
  Peers& peers_;
  Cache& cache_;
  FetchTimes& times_;
  Stampedes& stampedes_;
};

}  // namespace epocharray
