// Groups of buckets that are processed together.
#pragma once

#include "dataflow/passes/integers.h"
#include "epocharray/checkout.hpp"

namespace epocharray::dataflow {

/// Divides the buckets into nearly equal groups of consecutive buckets. Each shard has `waves`
/// consecutive groups, and works on one of them in each wave.
struct Grouping {
  std::uint64_t buckets = 1;
  std::uint64_t shards = 1;
  std::uint64_t waves = 1;

  std::uint64_t count() const { return shards * waves; }
  std::uint64_t most_buckets() const { return ceil_div(buckets, count()); }
  std::uint64_t group_of(std::uint64_t bucket) const { return bucket * count() / buckets; }
  std::uint64_t shard_of(std::uint64_t bucket) const { return group_of(bucket) / waves; }
  Range buckets_of(std::uint64_t group) const {
    return {ceil_div(group * buckets, count()), ceil_div((group + 1) * buckets, count())};
  }

  /// A run stores its buckets in the order of their waves. It is then read from its start to its
  /// end, and the blocks that have been read can be discarded early.
  std::uint64_t wave_of(std::uint64_t bucket) const { return group_of(bucket) % waves; }
};

}  // namespace epocharray::dataflow
