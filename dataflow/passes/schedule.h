// Which items of a pass run in which of its phases.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace epocharray::dataflow {

/// The items are divided into *shards* of consecutive items, with one shard for each machine. Each
/// phase takes the same fraction of every shard. So every phase has work for every machine, and a
/// machine keeps the same records from pass to pass, however the passes are cut into phases.
///
/// Unless the items have homes, a machine's workers take those of its shard round-robin, and so
/// need the same blocks at the same time. Workers that don't share their blocks have a shard each.
class Schedule {
 public:
  /// `ends` has, for each phase, the fraction of each shard that is done after it. They rise to 1.
  Schedule(std::uint64_t items, std::uint64_t shards, const std::vector<double>& ends);
  static Schedule even(std::uint64_t items, std::uint64_t shards, int phases);

  /// This schedule, but running from the end of each shard to its start. Passes that write points
  /// go forwards and the others backwards, so that each pass begins with the blocks that the pass
  /// before it left in the caches.
  Schedule backwards() const;

  std::uint64_t shards() const { return shards_; }
  /// There is at least one phase. No phase is empty, unless there are no items.
  int phases() const { return static_cast<int>(ends_.size()); }
  int phase_of(std::uint64_t item) const;
  std::vector<std::uint64_t> items_of(int phase) const;
  /// Which of its shard's `workers` gets the item, if they take equally many turns, each at a
  /// stretch of at least `turn_items`, or else one turn.
  std::uint64_t worker_of(std::uint64_t item, std::uint64_t workers,
                          std::uint64_t turn_items) const;
  /// The item that runs `waves` positions after `item` in the same shard, if there is one. It may
  /// belong to a later phase.
  std::optional<std::uint64_t> after(std::uint64_t item, std::uint64_t waves = 1) const;

 private:
  std::uint64_t shard_start(std::uint64_t shard) const;
  /// From an item's place in its shard to its position in the order of work, or the reverse.
  std::uint64_t mirrored(std::uint64_t shard, std::uint64_t place) const;

  std::uint64_t items_;
  std::uint64_t shards_;
  std::vector<std::uint64_t> ends_;  // In items from the start of a shard.
  bool backwards_ = false;
};

}  // namespace epocharray::dataflow
