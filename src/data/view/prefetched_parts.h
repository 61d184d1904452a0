// Small parts of remote blocks that are fetched before the program reads them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <boost/intrusive/list.hpp>

#include <array>
#include <deque>

#include "data/fetch/parts.h"

namespace epocharray {

/// Decides whether a miss fetches only the bytes that it needs (a *part*), or the whole block. A
/// part is cheap but is not cached. A whole block costs more, but serves later reads. Nobody knows
/// whether those reads will come, so this is the ski-rental problem, and the rule is the usual one:
/// fetch parts of a block until they have cost as much as the block would have. No pattern of reads
/// then costs more than twice what foresight could achieve.
///
/// It outlives the epochs, so that a short epoch need not learn the access pattern anew.
class PartPolicy {
 public:
  /// A checkout of more than one in so many of its block's bytes gains too little from a part.
  static constexpr uint32_t kSmallCheckoutsPerBlock = 16;

  PartPolicy(size_t cache_frames, uint32_t block_bytes)
      : block_bytes_(block_bytes), misses_(cache_frames) {}

  /// For a copy that touches `blocks` blocks, and wants `bytes` of this block. All of those blocks
  /// share one round trip, which is assumed to cost as much as moving a whole block.
  bool copy_takes_part(BlockId block, const IntervalSet& bytes, size_t blocks);

  /// A checkout pays for a whole round trip alone, so by the same rule the second miss of a block
  /// fetches the whole block. Many programs nearly always return to the blocks of an array. For
  /// such an array even the first miss fetches the whole block. A sample of its blocks is still
  /// fetched in parts, to measure whether the program keeps returning.
  bool checkout_takes_part(BlockId block, uint32_t bytes);
  /// For a checkout whose bytes are in the LineCache. That is far cheaper than a round trip, but
  /// far dearer than a hit, so a block that gets many of these is fetched whole too.
  bool checkout_takes_line(BlockId block);
  /// Notes that a prefetched part was dropped unread. That counts against fetching parts as much as
  /// a second miss of the block does.
  void note_unused(BlockId block) { stats_of(block).returns += 1; }

  /// Forgets the misses of the blocks that a commit has changed, which are given as a run list.
  /// Fetching those blocks whole would not have paid, since the commit drops them from the cache.
  void forget(std::string_view blocks) { misses_.forget(blocks); }

 private:
  struct Misses {
    uint32_t spent_bytes = 0;
    /// A checkout fetched a part of the block, and no checkout has missed the block since.
    bool is_on_trial = false;
    uint8_t line_hits = 0;
  };
  /// For one array: how many recent checkouts fetched a part (`trials`), and how many of their
  /// blocks were missed again (`returns`). Both counts decay with each new trial.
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
  /// Whether the limit on requests under way has been reached.
  bool is_busy() const;
  /// The block must have no part yet.
  void start(BlockId block, Interval bytes, WorkerId replica);
  /// Like `find`, but removes the part, for the read that uses it. If the part's request is still
  /// queued, it is sent now.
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
