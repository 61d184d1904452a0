#include "trees/fof/local_groups.h"

#include "base/check.h"

namespace epocharray::trees::fof {
namespace {

PointMask all_of(const Tile& tile) { return (1u << tile.size) - 1; }

/// The union of the masks of some points.
PointMask reach_of(PointMask points, const TileKernels::Masks& masks) {
  PointMask reach = 0;
  for_each_bit(points, [&](std::uint32_t i) { reach |= masks[i]; });
  return reach;
}

}  // namespace

LocalGroups::LocalGroups(double link, InstructionSet set)
    : limit_(squared_limit(link)), kernels_(TileKernels::make({}, set)) {}

std::span<const std::uint16_t> LocalGroups::find(std::span<const Node> nodes,
                                                 std::span<const Point> points) {
  EA_CHECK(!points.empty() && points.size() <= 1 << 16);
  nodes_ = nodes;
  points_ = points;
  sets_.reset(points.size());
  is_connected_.assign(nodes.size(), false);
  leaves_.resize(nodes.size());
  tiled_count_ = 0;
  tile_groups_.clear();
  link_within(0);
  return label();
}

std::span<const std::uint16_t> LocalGroups::find(const TiledLeaf& leaf) {
  sets_.reset(leaf.points());
  tile_groups_.clear();
  link_within_leaf(leaf, 0);
  return label();
}

std::span<const std::uint16_t> LocalGroups::label() {
  labels_.resize(sets_.size());
  groups_ = sets_.number(std::span(labels_));
  return labels_;
}

bool LocalGroups::are_one(std::uint64_t a, std::uint64_t b) {
  return is_connected_[a] && is_connected_[b] &&
         sets_.are_joined(nodes_[a].points.begin, nodes_[b].points.begin);
}

void LocalGroups::link_within(std::uint64_t node) {
  const std::uint64_t children = nodes_[node].children;
  if (nodes_[node].is_leaf()) {
    const Range points = nodes_[node].points;
    leaves_[node] = {tiled_count_++, static_cast<std::uint32_t>(tile_groups_.size())};
    if (tiled_.size() < tiled_count_) tiled_.emplace_back();
    TiledLeaf& tiles = tiled_[leaves_[node].tiles];
    tiles.assign(points_.subspan(points.begin, points.size()));
    is_connected_[node] = link_within_leaf(tiles, points.begin);
    return;
  }
  link_within(children);
  link_within(children + 1);
  link_between(children, children + 1);
  is_connected_[node] = are_one(children, children + 1);
}

void LocalGroups::link_between(std::uint64_t a, std::uint64_t b) {
  if (squared_gap(nodes_[a].box, nodes_[b].box) > limit_ || are_one(a, b)) return;
  if (nodes_[a].is_leaf() && nodes_[b].is_leaf()) {
    const TiledLeaf &of_a = tiled_[leaves_[a].tiles], &of_b = tiled_[leaves_[b].tiles];
    const TileGroups* in_a = &tile_groups_[leaves_[a].first_tile];
    const TileGroups* in_b = &tile_groups_[leaves_[b].first_tile];
    return kernels_->for_each_near(of_a, of_b, limit_, [&](std::uint32_t i, std::uint32_t j) {
      link_tiles(of_a[i], in_a[i], of_b[j], in_b[j]);
    });
  }
  const bool b_is_larger = nodes_[b].box.squared_diagonal() > nodes_[a].box.squared_diagonal();
  if (nodes_[a].is_leaf() || (b_is_larger && !nodes_[b].is_leaf())) std::swap(a, b);
  link_between(nodes_[a].children, b);
  link_between(nodes_[a].children + 1, b);
}

/// Adds its tiles to `tile_groups_`, and returns whether it is connected.
bool LocalGroups::link_within_leaf(const TiledLeaf& tiles, std::uint32_t first_point) {
  for (std::uint32_t i = 0; i < tiles.size(); ++i) {
    tile_groups_.push_back(start_tile(tiles[i], first_point + i * Tile::kPoints));
  }
  const std::span groups = std::span(tile_groups_).last(tiles.size());
  for (std::uint32_t i = 1; i < tiles.size(); ++i) {
    const TileSet earlier = (TileSet{1} << i) - 1;
    for_each_bit(kernels_->tiles_near(tiles[i].box, tiles, limit_) & earlier,
                 [&](std::uint32_t j) { link_tiles(tiles[i], groups[i], tiles[j], groups[j]); });
  }
  for (std::uint32_t i = 1; i < tiles.points(); ++i) {
    if (sets_.root_of(first_point + i) != first_point) return false;
  }
  for (std::uint32_t i = 0; i < tiles.size(); ++i) {
    groups[i].is_connected = true;
    groups[i].group_of.fill(all_of(tiles[i]));
  }
  return true;
}

LocalGroups::TileGroups LocalGroups::start_tile(const Tile& tile, std::uint32_t first_point) {
  TileKernels::Masks friends;
  if (tile.box.squared_diagonal() <= limit_) {
    friends.fill(all_of(tile));
  } else {
    friends = kernels_->points_near(tile, tile, limit_);
  }
  TileGroups groups{first_point};
  for (PointMask left = all_of(tile); left != 0;) {
    const int lowest = std::countr_zero(left);
    PointMask group = friends[lowest];
    for (PointMask seen = 1u << lowest; group != seen && group != left;) {
      group |= reach_of(group & ~std::exchange(seen, group), friends);
    }
    for_each_bit(group, [&](std::uint32_t i) {
      groups.group_of[i] = group;
      sets_.attach(first_point + i, first_point + lowest);
    });
    left &= ~group;
  }
  groups.is_connected = groups.group_of[0] == all_of(tile);
  return groups;
}

void LocalGroups::link_tiles(const Tile& a, const TileGroups& in_a, const Tile& b,
                             const TileGroups& in_b) {
  if (in_a.is_connected && in_b.is_connected &&
      sets_.are_joined(in_a.first_point, in_b.first_point)) {
    return;
  }
  const TileKernels::Masks friends = kernels_->points_near(a, b, limit_);
  for (PointMask left = points_with_any(friends); left != 0;) {
    const int i = std::countr_zero(left);
    for (PointMask reach = reach_of(left & in_a.group_of[i], friends); reach != 0;) {
      const int j = std::countr_zero(reach);
      sets_.join(in_a.first_point + i, in_b.first_point + j);
      reach &= ~in_b.group_of[j];
    }
    left &= ~in_a.group_of[i];
  }
}

}  // namespace epocharray::trees::fof
