// Any number of updates in bounded memory, to be read once in the order of their strips.
#pragma once

#include <deque>
#include <vector>

#include "data/accumulate/updates.h"
#include "storage/spill/spill_area.h"

namespace epocharray {

/// Does `work` on so many bytes of updates, outside the loop if the worker has several threads.
Task<> work_on_updates(Context& context, size_t bytes, std::function<void()> work);

/// An external merge sort that combines equal indices at every step. What does not fit into memory
/// goes to the disk as sorted and compressed *runs*, which are merged in the background. The cost
/// of an update therefore does not depend on the order in which they come. Runs repeat each other's
/// indices, so all are merged once they take twice what a single run could. It lives for one epoch,
/// on the loop, but does its work on the updates themselves outside.
class UpdateLog {
 public:
  /// It needs three times `memory_bytes`: to collect updates, to write runs, and to read them.
  UpdateLog(Context& context, SpillArea& spill, Scope& scope, const Combiner& combiner,
            uint32_t block_bytes, size_t memory_bytes);
  ~UpdateLog();

  /// Says that so many more records may get updates.
  void expect(uint64_t records) {
    longest_run_bytes_ += records * (sizeof(uint64_t) + combiner_.record_bytes());
  }
  /// Several calls may be under way. What the updates refer to must outlive the call.
  Task<> add(std::vector<SentUpdates> updates);

  /// After the last `add`: the next updates, about a block's worth. Indices may repeat. Empty at
  /// the end.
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
  bool takes_too_much_disk() const {
    return spilled_bytes_ > merged_bytes_ + 2 * longest_run_bytes_;
  }
  Task<> merge_some(std::vector<Run>& runs, int lowest_level);
  Task<> merge_all();
  Task<> start_reading();

  Context& context_;
  SpillArea& spill_;
  Scope& scope_;
  const Combiner combiner_;
  const uint32_t block_bytes_;
  const Strips strips_;
  const size_t fan_in_;
  BufferPool write_buffers_;  // At least two, since a spill and a merge each hold one.
  UpdateBuffer buffer_;
  std::vector<Run> runs_;
  uint64_t longest_run_bytes_ = 0;
  /// How much has been written to runs so far, and how much of that a merge has read and freed.
  uint64_t spilled_bytes_ = 0;
  uint64_t merged_bytes_ = 0;
  bool is_buffer_in_use_ = false;  // By work outside the loop.
  bool is_spilling_ = false;
  bool is_merging_ = false;
  Signal changed_;
  Signal merge_advanced_;
  std::unique_ptr<Merge> reader_;
};

}  // namespace epocharray
