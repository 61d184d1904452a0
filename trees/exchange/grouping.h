// Buckets taken several at a time.
#pragma once

#include <vector>

#include "epocharray/checkout.hpp"
#include "trees/integers.h"

namespace epocharray::trees {

/// Divides the buckets into nearly equal groups of consecutive ones. Each lane has `turns`
/// consecutive groups, and works on one of them in each turn.
struct Grouping {
  std::uint64_t buckets = 1;
  std::uint64_t lanes = 1;
  std::uint64_t turns = 1;

  std::uint64_t count() const { return lanes * turns; }
  std::uint64_t most_buckets() const { return ceil_div(buckets, count()); }
  std::uint64_t group_of(std::uint64_t bucket) const { return bucket * count() / buckets; }
  Range buckets_of(std::uint64_t group) const {
    return {ceil_div(group * buckets, count()), ceil_div((group + 1) * buckets, count())};
  }

  /// Every lane's first group, then every lane's second, and so on. Runs that are laid out in this
  /// order can be discarded from their start, turn by turn.
  std::vector<std::uint32_t> groups_by_turn() const {
    std::vector<std::uint32_t> order;
    for (std::uint64_t i = 0; i < count(); ++i) order.push_back(i % lanes * turns + i / lanes);
    return order;
  }
  /// The buckets of those groups, in the same order.
  std::vector<std::uint32_t> buckets_by_turn() const {
    std::vector<std::uint32_t> order;
    for (const std::uint32_t group : groups_by_turn()) {
      const Range range = buckets_of(group);
      for (std::uint64_t bucket = range.begin; bucket < range.end; ++bucket) {
        order.push_back(bucket);
      }
    }
    return order;
  }
};

}  // namespace epocharray::trees
