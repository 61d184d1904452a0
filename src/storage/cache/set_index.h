// The cache's index, which a hit can search without a lock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <vector>

#include "base/ids.h"
#include "storage/cache/frame.h"

namespace epocharray {

/// A set-associative index, which finds a block's frame by reading one cache line. The sets only
/// index the frames: any block may use any frame. A block whose set is full goes to an overflow
/// map, so an insertion never fails.
///
/// A way holds part of the block's hash, and not its id. So a lookup takes a predicate,
/// `holds_block(frame)`, which confirms each match. Everything runs on the loop, except
/// `find_in_set`.
class SetIndex {
 public:
  static constexpr uint32_t kWays = 16;

  explicit SetIndex(size_t frames);

  /// Its upper bits choose the set. One folded multiplication mixes well enough for that.
  static uint64_t hash_of(BlockId block) {
    const auto product = static_cast<__uint128_t>(raw(block)) * 0x9e3779b97f4a7c15;
    return static_cast<uint64_t>(product ^ product >> 64);
  }

  /// For any thread. Misses a block that overflowed.
  template <class F>
  FrameIndex find_in_set(BlockId block, F holds_block) const {
    const Position place = place_of(block);
    const Set& set = sets_[place.set];
    for (uint32_t probe = 0; probe < kWays; ++probe) {
      const uint32_t way = set.way(place, probe).load(std::memory_order_relaxed);
      const uint32_t frame = way ^ place.fingerprint;
      if (frame <= frame_mask_ && holds_block(frame)) [[likely]]
        return frame;
    }
    return kNoFrame;
  }

  template <class F>
  FrameIndex find(BlockId block, F holds_block) const {
    const FrameIndex frame = find_in_set(block, holds_block);
    if (frame != kNoFrame || overflow_.empty()) return frame;
    const auto overflowed = overflow_.find(block);
    return overflowed == overflow_.end() ? kNoFrame : overflowed->second;
  }

  void insert(BlockId block, FrameIndex frame);
  void erase(BlockId block, FrameIndex frame);

 private:
  static constexpr uint32_t kEmpty = 0;

  struct Position {
    uint32_t set;
    /// Where probing starts. Most blocks lie there, which spares a hit a mispredicted branch.
    uint32_t first_way;
    /// The bits of a way above the frame's number. Never 0, so that it can't match an empty way.
    uint32_t fingerprint;
  };

  struct alignas(kCacheLineBytes) Set {
    std::atomic<uint32_t>& way(const Position& place, uint32_t probe) const {
      return ways[(place.first_way + probe) % kWays];
    }
    mutable std::array<std::atomic<uint32_t>, kWays> ways{};
  };

  Position place_of(BlockId block) const {
    const uint64_t hash = hash_of(block);
    const auto low = static_cast<uint32_t>(hash);
    return {.set = static_cast<uint32_t>(((hash >> 32) * set_count_) >> 32),
            .first_way = low % kWays,
            .fingerprint = (low | 1U << 31) & ~frame_mask_};
  }
  bool replace_way(const Position& place, uint32_t old_way, uint32_t new_way);

  uint32_t frame_mask_;
  uint32_t set_count_;
  std::vector<Set> sets_;
  absl::flat_hash_map<BlockId, FrameIndex> overflow_;
};

}  // namespace epocharray
