// Union-find in memory.
#pragma once

#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace epocharray::dataflow {

/// Sets of the numbers from 0 on. The root of a set is its lowest member. Not thread-safe.
class DisjointSets {
 public:
  /// Makes `count` members, each in a set of its own.
  void reset(std::uint32_t count) {
    parents_.resize(count);
    std::iota(parents_.begin(), parents_.end(), 0u);
  }
  std::uint32_t size() const { return parents_.size(); }
  /// Adds a member in a set of its own, and returns it.
  std::uint32_t add() { return parents_.emplace_back(parents_.size()); }

  std::uint32_t root_of(std::uint32_t member) {
    while (parents_[member] != member) member = parents_[member] = parents_[parents_[member]];
    return member;
  }
  bool are_joined(std::uint32_t a, std::uint32_t b) { return root_of(a) == root_of(b); }
  /// False if they were in one set already.
  bool join(std::uint32_t a, std::uint32_t b) {
    a = root_of(a), b = root_of(b);
    parents_[std::max(a, b)] = std::min(a, b);
    return a != b;
  }
  /// A faster `join`. `single` must still be alone in its set, and must not be lower than `member`.
  void attach(std::uint32_t single, std::uint32_t member) { parents_[single] = member; }

  /// Numbers the sets in the order of their roots, stores each member's set in `numbers`, and
  /// returns the count of sets. One loop suffices, because a parent is lower than its child, and so
  /// is numbered first.
  template <class T>
  std::uint32_t number(std::span<T> numbers) const {
    std::uint32_t sets = 0;
    for (std::uint32_t i = 0; i < size(); ++i) {
      numbers[i] = sets;
      numbers[i] = numbers[parents_[i]];
      sets += parents_[i] == i;
    }
    return sets;
  }

 private:
  std::vector<std::uint32_t> parents_;
};

}  // namespace epocharray::dataflow
