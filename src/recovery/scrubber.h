// Checks this worker's copies in the background, so that damage is mended before the other copy is
// needed.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "cluster/metadata/durable_state.h"
#include "data/fetch/fetcher.h"

namespace epocharray {

/// It reads the manifest and then every committed block on this disk, again and again, at this
/// worker's share of `Settings::scrub_bytes_per_s`. A corrupt block is replaced from the other
/// copy, and a corrupt manifest is written anew from memory.
///
/// A block that was just written is likely to be replaced soon. So its turn in the pass goes by
/// without a read, and it is read a quarter of a pass later if it is still there. Thus no version
/// of a block stays unread for longer than a pass. One block of each extent is read all the same,
/// or a disk that spoils all its writes could go unnoticed for ever.
///
/// It lives as long as the process, and remembers how far it has got. Each attempt runs it until
/// that attempt ends, because a block may only be fetched within one epoch.
class Scrubber {
 public:
  Scrubber(Context& context, DurableState& durable_state, BufferPool& buffers);

  /// Never returns, unless scrubbing is turned off. Cancel it, and call it again to go on.
  Task<> run(Fetcher& fetcher, size_t workers_on_machine);
  /// Call it just before the store commits what it has prepared.
  void note_prepared_blocks();

 private:
  /// None of these blocks of an extent was written before `since`.
  struct Written {
    BlockMask blocks = 0;
    Time since;
  };
  struct Postponed {
    BlockId block;
    Time at;
  };

  Duration time_for(uint64_t bytes) const;
  Duration postponement() const;
  bool is_written_after(BlockId block, Time time) const;
  Time postponed_due_at() const;
  Task<> check_next(Fetcher& fetcher);
  Task<> check_postponed(Fetcher& fetcher);
  Task<uint64_t> check_manifest_record();
  Task<uint64_t> check_next_block(Fetcher& fetcher);
  Task<uint64_t> check_block(Fetcher& fetcher, BlockId block);
  Task<bool> heal(Fetcher& fetcher, BlockId block, Buffer buffer);
  void end_pass();

  Context& context_;
  DurableState& durable_state_;
  BufferPool& buffers_;
  size_t workers_on_machine_ = 1;
  /// Empty while the manifest is being checked.
  std::optional<BlockId> next_block_;
  std::optional<BlockId> healing_;  ///< Stays set if a sync cancels the healing.
  bool is_first_pass_ = true;
  bool is_whole_pass_ = false;  ///< The first one begins at a random extent.
  /// When the next read is due, and when the next pass may begin.
  Time next_read_at_;
  Time next_pass_at_;

  absl::btree_map<ExtentId, Written> written_;
  uint32_t sampled_position_ = 0;    ///< In each extent. It moves on with each pass.
  std::deque<Postponed> postponed_;  ///< The oldest first.
  Time next_postponed_read_at_{};
};

}  // namespace epocharray
