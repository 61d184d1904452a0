// Parts of blocks on their way to their replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/ownership/layout.h"
#include "data/write/fragments.h"
#include "rpc/peers.h"

namespace epocharray {

/// A part is copied into the Outbox, and needs no frame of the cache from then on. Parts leave in
/// *batches*: one batch is filled while the previous one is delivered. All parts of a batch for one
/// replica are packed into as few messages as possible, whichever blocks and extents they belong
/// to. So the cost of a part does not depend on the order of the writes, and a block's parts arrive
/// in order.
///
/// It lives for one epoch, on the loop.
class Outbox {
 public:
  /// A batch takes about `batch_bytes` of the heap, and twice that again while it is delivered.
  Outbox(Context& context, Peers& peers, uint32_t block_bytes, size_t batch_bytes, Scope& scope);

  /// Whether the caller must wait for `changed` before it adds more.
  bool is_full() const { return filling_.heap_bytes() >= batch_bytes_; }
  /// `contents` is the whole block.
  void add(BlockId block, Placement replicas, const IntervalSet& bytes, const std::byte* contents);

  /// Whether any part of the block has yet to be acknowledged.
  bool contains(BlockId block) const {
    return filling_.blocks.contains(block) || sending_.blocks.contains(block);
  }
  /// The block's unacknowledged parts, oldest first, in the form that `apply_parts` takes.
  std::string parts_of(BlockId block) const;
  bool empty() const { return filling_.blocks.empty() && sending_.blocks.empty(); }

  /// Sends the parts that have been added so far, without waiting for the batch to fill.
  void hurry();
  /// Notified when a batch begins or ends.
  Signal& changed() { return changed_; }

 private:
  struct Batch {
    static constexpr uint32_t kNone = UINT32_MAX;
    /// The fragments of one `add`. The parts of a block form a list.
    struct Part {
      uint32_t offset = 0;
      uint32_t size = 0;
      uint32_t next = kNone;
    };
    struct Block {
      Placement replicas;
      uint32_t first_part = 0;
      uint32_t last_part = 0;
      uint32_t bytes = 0;
    };

    size_t heap_bytes() const;
    template <class Visitor>
    void for_each_part(const Block& block, const Visitor& visit) const;

    std::string fragments;
    std::vector<Part> parts;
    absl::flat_hash_map<BlockId, Block> blocks;
  };
  struct Message {
    std::string payload;
    bool continues_block = false;  // If so, it must not overtake the message before it.
  };
  using Messages = std::vector<Message>;

  Task<> send_for_ever();
  std::map<WorkerId, Messages> pack_batch() const;
  void pack_block(const Batch::Block& block, Messages& messages) const;
  Task<> deliver(WorkerId replica, Messages messages);

  Context& context_;
  Peers& peers_;
  const uint32_t block_bytes_;
  const size_t batch_bytes_;
  Batch filling_;
  Batch sending_;
  bool is_due_ = false;
  Signal became_due_;
  Signal changed_;
};

}  // namespace epocharray
