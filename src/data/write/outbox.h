// Parts of blocks on their way to their replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/ownership/layout.h"
#include "data/write/fragments.h"
#include "rpc/peers.h"

namespace epocharray {

/// A part is copied in here, and needs no frame of the cache from then on. Parts leave in *rounds*:
/// one is being filled while the one before is being delivered. A round packs all that it has for
/// a replica into as few messages as possible, whichever blocks and extents they are of. So the
/// cost of a part does not depend on the order of the writes, and a block's parts arrive in order.
///
/// It lives for one epoch, on the loop.
class Outbox {
 public:
  /// A round takes about `round_bytes` of the heap, and twice that again while it is delivered.
  Outbox(Context& context, Peers& peers, uint32_t block_bytes, size_t round_bytes, Scope& scope);

  /// Whether the caller must wait for `changed` before it adds more.
  bool is_full() const { return filling_.heap_bytes() >= round_bytes_; }
  /// `encoded` is the whole block.
  void add(BlockId block, Placement replicas, const IntervalSet& bytes, const std::byte* encoded);

  /// Whether any part of the block has yet to be acknowledged.
  bool contains(BlockId block) const {
    return filling_.blocks.contains(block) || sending_.blocks.contains(block);
  }
  /// Those parts, as parts.
  std::string parts_of(BlockId block) const;
  bool empty() const { return filling_.blocks.empty() && sending_.blocks.empty(); }

  /// Has all that it holds now sent, without waiting for more.
  void hurry();
  /// Notified when a round begins or ends.
  Signal& changed() { return changed_; }

 private:
  struct Round {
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
    bool continues_block = false;  // So it must not overtake the message before it.
  };
  using Messages = std::vector<Message>;

  Task<> send_for_ever();
  std::map<WorkerId, Messages> pack_round() const;
  void pack_block(const Round::Block& block, Messages& messages) const;
  Task<> deliver(WorkerId replica, Messages messages);

  Context& context_;
  Peers& peers_;
  const uint32_t block_bytes_;
  const size_t round_bytes_;
  Round filling_;
  Round sending_;
  bool is_due_ = false;
  Signal became_due_;
  Signal changed_;
};

}  // namespace epocharray
