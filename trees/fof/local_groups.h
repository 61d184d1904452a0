// Friends-of-friends among points in memory, as if space were open. It needs no job.
#pragma once

#include "dataflow/shuffle/disjoint_sets.h"
#include "trees/tiles.h"

namespace epocharray::trees::fof {

/// Works up the tree from the leaves. It skips a pair of nodes or tiles once each of the two is
/// known to be connected and both are in one group. So a dense core costs less for each point than
/// the outskirts do.
///
/// Not thread-safe. Keep one for each thread, since it reuses its memory.
class LocalGroups {
 public:
  explicit LocalGroups(double link, InstructionSet set = instruction_sets().back());

  /// `nodes` are the tree of at most 65,536 points. Returns each point's group; the result is valid
  /// until the next call. The groups are numbered from 0, in the order of their first points.
  std::span<const std::uint16_t> find(std::span<const Node> nodes, std::span<const Point> points);
  /// The same for one leaf.
  std::span<const std::uint16_t> find(const TiledLeaf& leaf);

  /// The results of the last `find`.
  std::span<const std::uint16_t> labels() const { return labels_; }
  std::uint32_t groups() const { return groups_; }
  const TiledLeaf& tiles_of(std::uint64_t leaf) const { return tiled_[leaves_[leaf].tiles]; }

 private:
  /// The groups that the links within one tile form.
  struct TileGroups {
    std::uint32_t first_point;
    bool is_connected;
    TileKernels::Masks group_of;
  };
  struct Leaf {
    std::uint32_t tiles;       // In `tiled_`.
    std::uint32_t first_tile;  // In `tile_groups_`.
  };

  void link_within(std::uint64_t node);
  void link_between(std::uint64_t a, std::uint64_t b);
  TileGroups start_tile(const Tile& tile, std::uint32_t first_point);
  bool link_within_leaf(const TiledLeaf& tiles, std::uint32_t first_point);
  std::span<const std::uint16_t> label();
  void link_tiles(const Tile& a, const TileGroups& in_a, const Tile& b, const TileGroups& in_b);
  bool are_one(std::uint64_t a, std::uint64_t b);

  double limit_;
  std::unique_ptr<const TileKernels> kernels_;
  std::span<const Node> nodes_;
  std::span<const Point> points_;
  DisjointSets sets_;
  std::vector<std::uint8_t> is_connected_;  // For each node: all of its points are in one set.
  std::vector<Leaf> leaves_;                // Indexed like the nodes.
  std::vector<TiledLeaf> tiled_;
  std::uint32_t tiled_count_ = 0;
  std::vector<TileGroups> tile_groups_;
  std::vector<std::uint16_t> labels_;
  std::uint32_t groups_ = 0;
};

}  // namespace epocharray::trees::fof
