// Who will read the buckets of a shuffle, so that their records can be stored there.
#pragma once

#include "dataflow/shuffle/grouping.h"
#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// Each shard's groups are read by the workers of that shard in turn. A reader can't be recorded by
/// its rank, because ranks change when a machine is lost. So each reader writes one extent of a
/// small array, and the reader is whoever owns that extent. If the worker is lost, the extent's
/// backup takes its place. A copy refers to the same array.
class Readers {
 public:
  /// Collective. `workers` is how many the shards have together.
  Readers(Job& job, const std::string& name, const Grouping& groups, std::uint64_t workers);

  /// A shard's reader in that wave, counted shard by shard. Unlike its rank, this never changes.
  std::uint64_t index_at(std::uint64_t shard, std::uint64_t wave) const {
    return shard * workers_per_shard_ + wave % workers_per_shard_;
  }
  /// The rank that should read the group.
  int of_group(std::uint64_t group) const;
  /// The rank to which the worker of rank `writer` sends all of its records for the shard.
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
