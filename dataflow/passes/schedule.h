// Which items of a pass run in which of its phases.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace epocharray::dataflow {

/// The items are divided into *shards* of consecutive ones, a shard for each machine, and each
/// phase takes the same stretch of every shard. So every phase has work for every machine, and a
/// machine keeps one compact region of space from pass to pass, wherever their phases are cut. Its
/// workers take turns along the shard, and so need the same blocks at the same time. Workers that
/// don't share their blocks have a shard each.
class Schedule {
 public:
  /// `ends` rise to 1: the share of each shard that is done after each phase.
  Schedule(std::uint64_t items, std::uint64_t shards, const std::vector<double>& ends);
  static Schedule even(std::uint64_t items, std::uint64_t shards, int phases);

  /// The same, from the end of each shard to its start. Passes that write points go forwards and
  /// the others backwards, so that each begins with what the last one left in the caches.
  Schedule backwards() const;

  std::uint64_t shards() const { return shards_; }
  /// At least one, and none is empty unless all are.
  int phases() const { return static_cast<int>(ends_.size()); }
  int phase_of(std::uint64_t item) const;
  std::vector<std::uint64_t> items_of(int phase) const;
  /// The item that comes so many `waves` after it in its shard, in this phase or in a later one.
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
