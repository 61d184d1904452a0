// Keeps the data that a search has derived from its latest source leaves, since its next queries
// mostly need the same leaves.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace epocharray::trees {

/// A direct-mapped cache, by the leaf's index in its tree. Not thread-safe.
template <class Value, std::size_t kEntries>
class LeafCache {
 public:
  /// On a miss, calls `fill(Value&)` to overwrite the value of the leaf that is evicted. The result
  /// is valid until the next call. `slot` is any number that stays the same for a leaf: the more
  /// consecutive the slots, the fewer leaves collide.
  Value& get(std::uint64_t index, std::uint64_t slot, auto fill) {
    Entry& entry = entries_[slot % kEntries];
    if (entry.index != index) {
      fill(entry.value);
      entry.index = index;
    }
    return entry.value;
  }
  Value& get(std::uint64_t index, auto fill) { return get(index, index, fill); }

  /// Needed whenever the tree may have changed.
  void clear() {
    for (Entry& entry : entries_) entry.index.reset();
  }

 private:
  struct Entry {
    std::optional<std::uint64_t> index;
    Value value;
  };
  std::array<Entry, kEntries> entries_;
};

}  // namespace epocharray::trees
