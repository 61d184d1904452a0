#include "data/write/extent_writes.h"

#include "storage/spill/packing.h"

namespace epocharray {
namespace {

constexpr size_t kMaxRememberedIntervals = 256;

}  // namespace

void ExtentWrites::add(BlockId block, Interval bytes, uint32_t block_bytes) {
  touched |= mask_of(block);
  if (bytes.size() == block_bytes) whole |= mask_of(block);
  if (!written) return;
  const Interval place = place_in_extent(block, block_bytes);
  written->add({place.begin + bytes.begin, place.begin + bytes.end});
  if (written->covers(place)) whole |= mask_of(block);
  if (written->count() > kMaxRememberedIntervals) written.reset();
}

std::string ExtentWrites::pack() const {
  Packer packer;
  packer.number(!written).set(written.value_or(IntervalSet())).number(touched).number(whole);
  packer.number(discarded).number(flushed).number(target.packed()).number(has_sent_parts);
  for (const WorkerId replica : abandoned) packer.number(raw(replica));
  return packer.finish();
}

ExtentWrites ExtentWrites::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  const bool is_forgotten = packed.flag();
  ExtentWrites writes{packed.set(),    packed.number(), packed.number(),
                      packed.number(), packed.number(), Placement::unpack(packed.number())};
  writes.has_sent_parts = packed.flag();
  for (WorkerId& replica : writes.abandoned) replica = static_cast<WorkerId>(packed.number());
  if (is_forgotten) writes.written.reset();
  return writes;
}

void WriteSummary::add(ExtentId extent, const ExtentWrites& writes, Placement before) {
  // Discards alone change nothing in an extent that was never written.
  if (!before && writes.flushed == 0) return;
  const Placement target = writes.target ? writes.target : before;
  const bool is_released = writes.discarded == kAllBlocks;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(extent, position);
    if ((writes.touched & mask_of(block)) == 0) continue;
    blocks.add(raw(block));
    if (is_released || (writes.discarded & mask_of(block)) == 0) continue;
    for (const WorkerId replica : {target.owner, target.backup}) {
      if (replica != WorkerId::none) discards[replica].add(raw(block));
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
