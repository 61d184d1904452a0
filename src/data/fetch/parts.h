// Both ends of a FetchParts: some bytes of several committed blocks, from one replica.
#pragma once

#include <vector>

#include "base/hash.h"
#include "base/ids.h"
#include "base/run_list.h"
#include "data/fetch/block_server.h"
#include "data/fetch/line_cache.h"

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

  /// Forgets the blocks of a run list.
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

/// About what the disk has to read for these bytes of a block.
uint32_t bytes_of_pages(const IntervalSet& bytes);

/// One request, as the worker that asks builds it.
class PartsRequest {
 public:
  /// `is_checkout` lets the replica decline a hot block, which is better fetched whole.
  PartsRequest(WorkerId replica, uint32_t block_bytes, bool is_checkout);

  WorkerId replica() const { return replica_; }
  bool has_room_for(const IntervalSet& bytes) const;
  void add(BlockId block, const IntervalSet& bytes);

  Task<> send(Context& context, Peers& peers);
  /// After `send`: the bytes of the part that was added at `position`, back to back. Null if the
  /// replica did not send them. The caller then fetches the whole block, which handles every cause:
  /// a hot block, a corrupt copy or an extent that is being rebuilt.
  const std::byte* bytes_of(size_t position) const;

 private:
  WorkerId replica_;
  uint32_t block_bytes_;
  wire::Request request_;
  std::vector<uint32_t> offsets_{0};
  std::vector<bool> is_missing_;
  std::vector<std::byte> bytes_;
};

/// The replica reads and verifies the pages that hold the parts, and sends only the parts. Once a
/// block's pages have cost as much as the block, it is read whole and stays in the cache. It lives
/// for one epoch, on the loop.
class PartServer {
 public:
  /// `buffers` are the BlockServer's, and are used in the same way.
  PartServer(Context& context, Store& store, size_t cache_frames, BufferPool& buffers,
             CachedBlocks& cached, LineCache& lines);

  Task<> answer(Incoming call);

 private:
  struct Requests {
    uint32_t spent_bytes = 0;
    RequestBurst checkouts;
  };

  Task<> read_part(BlockId block, IntervalSet bytes, bool is_checkout, std::byte* into,
                   char& is_missing);
  Task<bool> read_from_disk(BlockId block, const IntervalSet& bytes, Buffer into);

  Context& context_;
  Store& store_;
  BufferPool& buffers_;
  CachedBlocks& cached_;
  LineCache& lines_;
  RecentBlocks<Requests> requests_;
  size_t answering_ = 0;
  Signal answered_;
};

}  // namespace epocharray
