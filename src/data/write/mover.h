// Takes extents away from stalled replicas, in the middle of an epoch.
#pragma once

#include "data/claims/claimant.h"
#include "data/write/dirty_blocks.h"
#include "data/write/extent_writes.h"
#include "data/write/flights.h"

namespace epocharray {

/// A *move* replaces one replica of an extent that this worker is writing: a *taker* gets the place
/// of the *abandoned* one. The move is decided in one step, with no wait in it. From then on the
/// Writer's record, the flights and the answer to a recall all name the taker. Blocks that were
/// delivered before are copied to it from a replica that stays. They count as in flight meanwhile,
/// so no later write overtakes the copy, and no sync begins without it.
///
/// journal/queues-and-moves.md lists the ways in which a move could lose data, each with its rule.
/// The Mover lives for one epoch, on the loop.
class Mover {
 public:
  struct Parts {
    Context& context;
    Peers& peers;
    const Layout& layout;
    Placer& placer;
    Claimant& claimant;
    ExtentTable<ExtentWrites>& extents;
    DirtyBlocks& dirty_blocks;
    Flights& flights;
    BufferPool& buffers;
    Scope& scope;
    std::function<void(DirtyBlocks::DirtyBlock&)> end_flight;
  };
  explicit Mover(Parts parts) : parts_(std::move(parts)), copy_ended_(parts_.context.loop) {}

  /// Moves those extents that wait for the replica, and may be moved. The replica is then *shunned*
  /// for a failure timeout.
  Task<> move_away_from(WorkerId stalled);
  /// Before a flush: moves the extent if it has a shunned replica. Its claim state must be open.
  /// Returns whether it has moved.
  bool avoid_shunned(ExtentId extent, ExtentWrites& writes);

 private:
  bool is_shunned(WorkerId replica) const;
  bool may_move(ExtentId extent, const ExtentWrites& writes, WorkerId from) const;
  void try_move(ExtentId extent, ExtentWrites& writes, WorkerId from);
  Task<> copy(BlockId block, WorkerId source, WorkerId taker);

  const Parts parts_;
  std::map<WorkerId, Time> shunned_until_;
  size_t copies_under_way_ = 0;
  Signal copy_ended_;
};

}  // namespace epocharray
