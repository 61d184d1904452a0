#include "storage/cache/set_index.h"

#include <bit>

#include "base/check.h"

namespace epocharray {
namespace {

/// Leaves three ways in four empty, so that about one set in a million overflows.
constexpr size_t kFramesPerSet = SetIndex::kWays / 4;

}  // namespace

SetIndex::SetIndex(size_t frames)
    : frame_mask_(static_cast<uint32_t>(std::bit_ceil(frames) - 1)),
      set_count_(static_cast<uint32_t>(frames / kFramesPerSet + 1)),
      sets_(set_count_) {
  EA_CHECK(frames <= size_t{1} << 31);
}

bool SetIndex::replace_way(const Position& place, uint32_t old_way, uint32_t new_way) {
  for (uint32_t probe = 0; probe < kWays; ++probe) {
    std::atomic<uint32_t>& way = sets_[place.set].way(place, probe);
    if (way.load(std::memory_order_relaxed) != old_way) continue;
    way.store(new_way, std::memory_order_relaxed);
    return true;
  }
  return false;
}

void SetIndex::insert(BlockId block, FrameIndex frame) {
  const Position place = place_of(block);
  if (!replace_way(place, kEmpty, place.fingerprint | frame)) overflow_.emplace(block, frame);
}

void SetIndex::erase(BlockId block, FrameIndex frame) {
  const Position place = place_of(block);
  if (!replace_way(place, place.fingerprint | frame, kEmpty)) EA_CHECK(overflow_.erase(block) == 1);
}

}  // namespace epocharray
