// Columns of a tree's table in the order of its points, where a point's neighbours lie close by.
//
//     NeighbourValues values(tree);                          // For one batch, on one thread.
//     search.run(batch.nodes, batch.points, *values.reader());
//     const std::uint32_t slot = values.slot_of(neighbour.id);  // For each neighbour.
//     const std::vector<std::byte> fetched = values.fetch(carried, values.locate());
#pragma once

#include <absl/container/flat_hash_map.h>

#include "trees/files/output.h"

namespace epocharray::trees {

/// The array of a tree's carried columns.
inline std::string carried_of(const Tree& tree) { return tree.name + ".carried"; }

/// Collective. Makes the array `name`: a table whose nth row is that of the tree's nth point in
/// `table`.
RawArray carry(Job& job, const std::string& name, const Tree& tree, const TableReader& table);
/// Collective. The reverse: writes a table in the tree's order to `output`, in that of the rows.
void write_by_row(Job& job, const Tree& tree, const TableReader& table, const Destination& output);

/// Finds the points that a search has returned by their ids, among the leaves that it has read.
/// For one thread, inside a phase.
class NeighbourValues {
 public:
  explicit NeighbourValues(const Tree& tree) : tree_(tree) {}

  /// For the search. This object must outlive it.
  std::unique_ptr<TreeReader> reader();
  /// Also looks among these points of the tree.
  void include(Range points) { ranges_.push_back(points); }
  /// Numbers the distinct ids from 0.
  std::uint32_t slot_of(std::uint64_t id) {
    auto& [recent_id, slot] = recent_[id * kOddMultiplier >> (64 - kRecentBits)];
    if (std::exchange(recent_id, id) != id)
      slot = slots_.try_emplace(id, slots_.size()).first->second;
    return slot;
  }

  /// The index in the tree of each slot's point.
  std::vector<std::uint64_t> locate();
  /// Those `indices`' records of an array in the tree's order, back to back.
  std::vector<std::byte> fetch(const RawArray& values,
                               std::span<const std::uint64_t> indices) const;

 private:
  static constexpr int kRecentBits = 11;
  static constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;

  struct Recent {
    std::uint64_t id = UINT64_MAX;
    std::uint32_t slot = 0;
  };

  const Tree& tree_;
  std::vector<Range> ranges_;
  absl::flat_hash_map<std::uint64_t, std::uint32_t> slots_;
  std::vector<Recent> recent_ =
      std::vector<Recent>(1 << kRecentBits);  // Nearby points share most of their neighbours.
  std::vector<std::uint32_t> in_order_;       // The slots, by their indices.
};

}  // namespace epocharray::trees
