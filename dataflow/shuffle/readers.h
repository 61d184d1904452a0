// Who will read the buckets of an exchange, so that their records can be stored there.
#pragma once

#include "dataflow/shuffle/grouping.h"
#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// Each shard's groups are read by the workers of that shard in turn. Ranks change when a machine
/// is lost, so a worker is remembered by an extent that it owns, in a small array. If it is lost
/// itself, the extent's backup takes its place. A copy refers to the same array.
class Readers {
 public:
  /// Collective. `workers` is how many the shards have together.
  Readers(Job& job, const std::string& name, const Grouping& groups, std::uint64_t workers);

  /// The rank that should read the group.
  int of_group(std::uint64_t group) const;
  /// The rank to which the writer of that rank sends all that it has for the shard.
  int of_shard(std::uint64_t shard, int writer) const { return rank_at(shard, writer); }

  /// Collective.
  void drop() const { marks_.drop(); }

 private:
  int rank_at(std::uint64_t shard, std::uint64_t wave) const;

  Grouping groups_;
  std::uint64_t workers_per_shard_;
  RawArray marks_;  // A record for each block, and an extent for each worker of each shard.
};

}  // namespace epocharray::dataflow
