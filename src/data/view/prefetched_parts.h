// Small parts of remote blocks that are fetched before the program reads them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <boost/intrusive/list.hpp>

#include <array>
#include <deque>

#include "data/fetch/parts.h"

namespace epocharray {

/// A part is cheap but is not cached, and a whole block costs more but serves later reads. Nobody
/// knows whether those will come, so this is the problem of renting or buying. The rule is the
/// usual one: fetch parts of a block until they have cost as much as the block would have. No
/// pattern of reads then costs more than twice what foresight could achieve.
///
/// It outlives the epochs, so that short ones need not each learn the program's habits anew.
class PartPolicy {
 public:
  /// A checkout of more than this share of its block gains too little from a part.
  static constexpr uint32_t kSmallCheckoutsPerBlock = 16;

  PartPolicy(size_t cache_frames, uint32_t block_bytes)
      : block_bytes_(block_bytes), misses_(cache_frames) {}

  /// For a call that misses `blocks` blocks, and wants `bytes` of this one. They share the wait for
  /// a round trip, which is taken to cost as much as moving a block.
  bool copy_takes_part(BlockId block, uint32_t bytes, size_t blocks);

  /// A checkout has the round trip to itself, so by that rule the second miss of a block takes all
  /// of it. Many programs nearly always come back to an array's blocks. For those the first miss
  /// takes all of it too, except in a sample of blocks that shows whether that is still so.
  bool checkout_takes_part(BlockId block, uint32_t bytes);
  /// A part that was prefetched has served no read. That counts as much against parts as a return.
  void note_unused(BlockId block) { stats_of(block).returns += 1; }

  /// Takes a run list of the blocks that a commit has changed. Buying those would not have paid.
  void forget(std::string_view blocks) { misses_.forget(blocks); }

 private:
  struct Misses {
    uint32_t spent_bytes = 0;
    bool is_on_trial = false;  ///< A checkout took a part, and no other has missed the block since.
  };
  /// Of the latest checkouts that took a part of one array: how many there were, and how many of
  /// their blocks were missed again. Both fade with each new one.
  struct ArrayStats {
    ArrayId array{};
    double trials = 1;
    double returns = 1;
  };

  ArrayStats& stats_of(BlockId block);

  const uint32_t block_bytes_;
  RecentBlocks<Misses> misses_;
  std::array<ArrayStats, 64> stats_by_array_{};
};

/// Each part holds committed bytes, waits on the heap for one read, and is then forgotten. It lives
/// for one epoch, on the loop.
class PrefetchedParts {
 public:
  struct Part : boost::intrusive::list_base_hook<> {
    Part(Loop& loop, BlockId block, Interval bytes, WorkerId replica)
        : block(block), bytes(bytes), replica(replica), answered(loop) {}

    const BlockId block;
    const Interval bytes;
    const WorkerId replica;
    bool is_answered = false;
    Signal answered;
    std::vector<std::byte> data;  ///< Stays empty if the replica does not send it.
  };

  /// `policy` is told of the parts that nobody reads.
  PrefetchedParts(Context& context, Peers& peers, PartPolicy& policy, uint32_t block_bytes,
                  Scope::OnError on_error);

  /// Null unless a part with these bytes has been asked for.
  const Part* find(BlockId block, Interval bytes) const;
  /// Whether so many requests are under way that no more should be started.
  bool is_busy() const;
  /// The block must have no part yet.
  void start(BlockId block, Interval bytes, WorkerId replica);
  /// As `find`, for the read. The part's request goes out now, if it has not yet.
  std::shared_ptr<Part> take(BlockId block, Interval bytes);
  void drop(BlockId block);
  /// Cancels all requests. Nobody may be waiting for a part.
  void close();

 private:
  using Parts = std::vector<std::shared_ptr<Part>>;

  std::shared_ptr<Part> remove(BlockId block);
  void send_queued();
  Task<> fetch(PartsRequest request, Parts parts);

  Context& context_;
  Peers& peers_;
  PartPolicy& policy_;
  const uint32_t block_bytes_;
  absl::flat_hash_map<BlockId, std::shared_ptr<Part>> parts_;
  boost::intrusive::list<Part> by_age_;
  size_t bytes_ = 0;
  Parts queued_;
  size_t requests_ = 0;  // Under way.
  Scope scope_;
};

}  // namespace epocharray
