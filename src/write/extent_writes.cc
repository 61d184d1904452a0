#include "write/extent_writes.h"

#include "claims/packing.h"

namespace epocharray {

std::string ExtentWrites::pack() const {
  return Packer().set(written).number(discarded).number(flushed).number(target.packed()).finish();
}

ExtentWrites ExtentWrites::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  return {packed.set(), packed.number(), packed.number(), Placement::unpack(packed.number())};
}

void WriteSummary::add(ExtentId extent, const ExtentWrites& writes, Placement before,
                       uint32_t block_bytes) {
  // Discards alone change nothing in an extent that was never written.
  if (!before && writes.flushed == 0) return;
  const Placement target = writes.target ? writes.target : before;
  const bool is_released = writes.discarded == kAllBlocks;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(extent, position);
    if (!writes.written.intersects(place_in_extent(block, block_bytes))) continue;
    blocks.add(raw(block));
    if (is_released || (writes.discarded & mask_of(block)) == 0) continue;
    for (const WorkerId holder : {target.owner, target.backup}) {
      if (holder != WorkerId::none) discards[holder].add(raw(block));
    }
  }
  if (is_released) {
    moves.add(raw(extent), Placement{}.packed());
    ++extents_released;
  } else if (target != before) {
    moves.add(raw(extent), target.packed());
  }
}

}  // namespace epocharray
