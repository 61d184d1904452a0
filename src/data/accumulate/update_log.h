// Any number of updates in bounded memory, to be read once in the order of their indices.
#pragma once

#include <deque>

#include "data/accumulate/updates.h"
#include "storage/spill/spill_area.h"

namespace epocharray {

/// An external merge sort that combines equal indices at every step. What does not fit into memory
/// goes to the disk as sorted *runs*, which are merged in the background. The cost of an update
/// therefore does not depend on the order in which they come. It lives for one epoch, on the loop.
class UpdateLog {
 public:
  /// It needs three times `memory_bytes`: to collect updates, to write runs, and to read them.
  UpdateLog(Context& context, SpillArea& spill, Scope& scope, const Combiner& combiner,
            uint32_t block_bytes, size_t memory_bytes);
  ~UpdateLog();

  bool is_full() const { return buffer_.is_full(); }
  /// Only while it is not full.
  void add(uint64_t index, const std::byte* value) { buffer_.add(index, value); }
  /// Returns once it is not full.
  Task<> make_room();

  /// After the last `add`: the next updates, about a block's worth. Empty at the end.
  Task<Updates> read();

 private:
  struct Run {
    std::deque<BlockId> blocks;
    uint64_t bytes = 0;
    int level = 0;  ///< How often its updates have been merged.
  };
  class Appender;
  class Merge;

  Task<> spill(Updates updates);
  Task<> merge_in_background();
  std::optional<int> crowded_level() const;
  Task<> merge_runs(int lowest_level);
  Task<> start_reading();

  Context& context_;
  SpillArea& spill_;
  Scope& scope_;
  const Combiner combiner_;
  const uint32_t block_bytes_;
  const size_t fan_in_;
  BufferPool write_buffers_;  // At least two, since a spill and a merge each hold one.
  UpdateBuffer buffer_;
  std::vector<Run> runs_;
  bool is_spilling_ = false;
  bool is_merging_ = false;
  Signal changed_;
  std::unique_ptr<Merge> reader_;
};

}  // namespace epocharray
