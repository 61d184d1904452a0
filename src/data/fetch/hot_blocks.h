// Spreads a block that many workers want down a tree of their caches.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/loop.h"
#include "rpc/roster.h"

namespace epocharray {

/// Counts the requests for one block that follow each other without a pause.
class RequestBurst {
 public:
  /// Returns the count, with this request.
  uint32_t note(Time now);

 private:
  uint32_t last_request_ms_ = 0;
  uint32_t requests_ = 0;
};

/// A replica's record of which workers have lately asked for which block. The first few requesters
/// get the block from the replica. Each later requester is redirected to an earlier one, which acts
/// as a relay, and no relay is given more than a few requesters. Blocks that have not been asked
/// for lately are forgotten, so the record stays small.
class HotBlocks {
 public:
  /// How many requesters a replica serves itself, and how many it redirects to each relay. A relay
  /// may also have six children in the owner's tree, so it sends fewer than 16 copies in all.
  static constexpr int kFanOut = 8;

  explicit HotBlocks(const Roster& roster) : roster_(roster) {}

  /// Notes a request. Returns whether the requests for this block are a stampede: too frequent for
  /// this worker to answer or redirect each.
  bool note_request(BlockId block, Time now);
  /// Notes that a child in the tree of relays has asked for the block. For a while, late requesters
  /// are then sent to the tree too.
  void note_child(BlockId block, Time now) { stats_of(block).last_child = now; }
  /// The relay that `requester` should turn to, or nothing if the replica should send the block.
  std::optional<WorkerId> route(BlockId block, WorkerId requester, Time now);
  /// Counts a copy that this worker sends, as replica or relay, and returns the count so far.
  uint32_t count_copy(BlockId block) { return ++stats_of(block).copies; }

  /// The block for which this worker has had the most requests.
  struct Hottest {
    BlockId block{};
    uint32_t requests = 0;
  };
  Hottest hottest() const { return hottest_; }

 private:
  struct Requester {
    WorkerId worker{};
    uint16_t referrals = 0;  // How many later requesters have been sent to it.
    uint32_t at_ms = 0;
    uint32_t repeats = 0;  // How often it has asked again, each time soon after the last.
  };
  struct BlockStats {
    std::vector<Requester> requesters;
    uint32_t copies = 0;
    uint32_t requests = 0;
    RequestBurst burst;
    std::optional<Time> last_child;  // When a child in the tree last asked.
  };

  BlockStats& stats_of(BlockId block);
  Requester* choose_relay(BlockStats& stats, WorkerId requester, uint32_t repeats,
                          uint32_t now_ms) const;

  const Roster& roster_;
  // When `recent_` is full, it replaces `older_`. That forgets the blocks that have not been asked
  // for since the previous replacement.
  absl::flat_hash_map<BlockId, BlockStats> recent_;
  absl::flat_hash_map<BlockId, BlockStats> older_;
  size_t recent_requesters_ = 0;
  Hottest hottest_;
};

}  // namespace epocharray
