// Checks this worker's copies in the background, so that damage is mended before the other copy is
// needed.
#pragma once

#include "cluster/metadata/durable_state.h"
#include "data/fetch/fetcher.h"

namespace epocharray {

/// It reads the manifest and then every committed block on this disk, again and again, at this
/// worker's share of `Settings::scrub_bytes_per_s`. A corrupt block is replaced from the other
/// copy, and a corrupt manifest is written anew from memory.
///
/// It lives as long as the process, and remembers how far it has got. Each attempt runs it until
/// that attempt ends, because a block may only be fetched within one epoch.
class Scrubber {
 public:
  Scrubber(Context& context, DurableState& durable_state, BufferPool& buffers);

  /// Never returns, unless scrubbing is turned off. Cancel it, and call it again to go on.
  Task<> run(Fetcher& fetcher, size_t workers_on_machine);

 private:
  Task<uint64_t> check_manifest_record();
  Task<uint64_t> check_block(Fetcher& fetcher);
  Task<bool> heal(Fetcher& fetcher, BlockId block, Buffer buffer);
  void end_pass();

  Context& context_;
  DurableState& durable_state_;
  BufferPool& buffers_;
  /// Empty while the manifest is being checked.
  std::optional<BlockId> next_block_;
  bool is_first_pass_ = true;
  bool is_whole_pass_ = false;  ///< The first one begins at a random extent.
  /// When the next read is due, and when the next pass may begin.
  Time next_read_at_;
  Time next_pass_at_;
};

}  // namespace epocharray
