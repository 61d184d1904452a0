#pragma once

#include <vector>

#include "base/hash.h"
#include "base/ids.h"
#include "base/run_list.h"

namespace epocharray {

/// A small value for each of the blocks that were looked up lately. It is direct-mapped: a block
/// takes the place of any other with the same slot. With as many slots as a cache has frames, it
/// remembers a block for about as long as that cache would keep it.
template <class T>
class RecentBlocks {
 public:
  explicit RecentBlocks(size_t slots) : slot_count_(slots) {}

  /// `T{}` if the block is new or has been forgotten.
  T& operator[](BlockId block) {
    if (slots_.empty()) slots_.resize(slot_count_);  // Most epochs never come here.
    Slot& slot = slot_of(block);
    if (slot.block != block) slot = {block};
    return slot.value;
  }

  /// Takes a run list.
  void forget(std::string_view blocks) {
    if (slots_.empty()) return;
    for_each_in_both(
        blocks, slot_count_,
        [&] {
          std::vector<BlockId> known;
          for (const Slot& slot : slots_) known.push_back(slot.block);
          return known;
        },
        [&](BlockId block) {
          if (Slot& slot = slot_of(block); slot.block == block) slot = {};
        });
  }

 private:
  struct Slot {
    BlockId block{};
    T value{};
  };

  /// An array that fits has no collisions, since its blocks take consecutive slots.
  Slot& slot_of(BlockId block) {
    return slots_[(scramble(raw(array_of(block))) % slot_count_ + index_in_array(block)) %
                  slot_count_];
  }

  const size_t slot_count_;
  std::vector<Slot> slots_;
};

}  // namespace epocharray
