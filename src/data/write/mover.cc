#include "data/write/mover.h"

#include <fmt/format.h>

#include "data/fetch/fetch_call.h"
#include "storage/store/store.h"

namespace epocharray {

Task<> Mover::move_away_from(WorkerId stalled) {
  shunned_until_[stalled] = parts_.context.loop.now() + parts_.context.settings.failure_timeout;
  std::set<ExtentId> extents = parts_.flights.extents_at(stalled);
  extents.merge(parts_.dirty_blocks.extents_held_for(stalled));
  for (const ExtentId extent : extents) {
    // While a block of the extent is dirty or in flight, the sync has not read its record.
    if (!parts_.dirty_blocks.has_block_of(extent)) continue;
    const ExtentTable<ExtentWrites>::Handle writes = co_await parts_.extents.open(extent);
    if (!parts_.dirty_blocks.has_block_of(extent)) continue;
    const Claimant::OpenClaimState state = co_await parts_.claimant.open(extent);
    if (parts_.dirty_blocks.has_block_of(extent)) try_move(extent, *writes, stalled);
  }
}

bool Mover::avoid_shunned(ExtentId extent, ExtentWrites& writes) {
  const Placement before = writes.target;
  for (const WorkerId replica : replicas_of(before)) {
    if (is_shunned(replica)) try_move(extent, writes, replica);
  }
  return writes.target != before;
}

bool Mover::is_shunned(WorkerId replica) const {
  const auto found = shunned_until_.find(replica);
  return found != shunned_until_.end() && parts_.context.loop.now() < found->second;
}

/// The taker has no committed bytes, so the extent must need none. It gets only whole blocks from
/// this worker, so no part may have gone out before, and no other worker may be writing.
bool Mover::may_move(ExtentId extent, const ExtentWrites& writes, WorkerId from) const {
  const bool needs_no_committed_bytes = !parts_.layout.at(extent) || writes.whole == kAllBlocks;
  const bool is_only_writer = parts_.claimant.is_delegated(extent);
  const bool has_moves_left = writes.abandoned.back() == WorkerId::none;
  return needs_no_committed_bytes && is_only_writer && has_moves_left && !writes.has_sent_parts &&
         writes.target.includes(from) && replicas_of(writes.target).size() > 1 &&
         parts_.flights.can_redirect(extent, from);
}

void Mover::try_move(ExtentId extent, ExtentWrites& writes, WorkerId from) {
  if (!may_move(extent, writes, from)) return;
  const WorkerId source = writes.target.other_than(from);
  if (is_shunned(source) && writes.flushed != 0) return;
  const Placement target = parts_.placer.replace(writes.target, from, [&](WorkerId worker) {
    return is_shunned(worker) || std::ranges::count(writes.abandoned, worker) > 0;
  });
  if (!target) return;
  EA_CHECK(parts_.layout.is_safe(target) && target.includes(source));
  const WorkerId taker = target.other_than(source);

  parts_.context.counters.add(Counter::replicas_abandoned);
  *std::ranges::find(writes.abandoned, WorkerId::none) = from;
  writes.target = target;
  parts_.claimant.note_move(extent, target);
  parts_.dirty_blocks.release(extent);
  const BlockMask redirected = parts_.flights.redirect(extent, from, taker);
  // The sync tells the final replicas of discarded blocks.
  const BlockMask delivered = writes.flushed & ~redirected & ~writes.discarded;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(extent, position);
    if ((delivered & mask_of(block)) != 0 && !parts_.dirty_blocks.will_be_sent_whole(block)) {
      parts_.scope.spawn(copy(block, source, taker));
    }
  }
}

Task<> Mover::copy(BlockId block, WorkerId source, WorkerId taker) {
  DirtyBlocks::DirtyBlock& dirty = parts_.dirty_blocks.begin_copy(block);
  const Replicas takers(1, taker);
  Flights::Flight flight(parts_.flights, block, takers);
  while (copies_under_way_ > parts_.flights.window() / 2) co_await copy_ended_.wait();
  ++copies_under_way_;
  const Buffer buffer = co_await parts_.buffers.acquire();
  Fetched fetched =
      co_await fetch_encoded(parts_.peers, source, block, wire::Fetch::STAGED, buffer);
  if (fetched.status != wire::Fetched::DATA) {
    throw StagedBlockLost(fmt::format("the disk of {} could not read back a new block for a move",
                                      parts_.peers.roster().describe(source)));
  }
  co_await flight.send(std::move(fetched.encoded));
  parts_.context.counters.add(Counter::blocks_copied_for_moves);
  --copies_under_way_;
  copy_ended_.notify_all();
  parts_.end_flight(dirty);
}

}  // namespace epocharray
