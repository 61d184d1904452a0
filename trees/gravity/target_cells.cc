#include "trees/gravity/target_cells.h"

#include <cmath>

#include "base/check.h"

namespace epocharray::trees::gravity {

const Cell& TargetCells::build(const Targets& targets, const Units& units) {
  std::size_t groups = 0;
  for (const Node& node : targets.nodes) {
    if (node.is_leaf()) groups += groups_for(node.points.size());
  }
  cells_.resize(std::max(cells_.size(), targets.nodes.size() + 2 * groups));
  groups_.resize(std::max(groups_.size(), groups));
  used_cells_ = targets.nodes.size();
  used_groups_ = 0;
  make(0, targets, units);
  return cells_[0];
}

std::span<const Cell> TargetCells::outline(const Targets& targets, const Units& units) {
  outline_.clear();
  for (const Node& node : targets.nodes) {
    if (!node.is_leaf()) continue;
    for (std::uint64_t first = node.points.begin; first < node.points.end; first += kLanes) {
      const Box box = box_of(
          targets.points.subspan(first, std::min<std::uint64_t>(kLanes, node.points.end - first)));
      Cell& cell = outline_.emplace_back();
      cell.radius = static_cast<float>(std::sqrt(box.squared_diagonal()) / 2 * units.length);
      for (int axis = 0; axis < 3; ++axis) cell.centre[axis] = box.centre()[axis] * units.length;
    }
  }
  return outline_;
}

void TargetCells::make(std::uint64_t index, const Targets& targets, const Units& units) {
  const Node& node = targets.nodes[index];
  const Position centre = node.box.centre();
  Cell& cell = cells_[index];
  cell = {.stored = true, .node = &node};
  for (int axis = 0; axis < 3; ++axis) cell.centre[axis] = centre[axis] * units.length;
  if (!node.is_leaf()) {
    const double squared =
        std::max(squared_distance(centre, node.box.low), squared_distance(centre, node.box.high));
    cell.radius = static_cast<float>(std::sqrt(squared) * units.length);
    cell.children = &cells_[node.children];
    make(node.children, targets, units);
    make(node.children + 1, targets, units);
    return;
  }

  EA_CHECK(!node.points.empty() && node.points.size() <= kLeafPoints);
  SourcePoint points[kLeafPoints];
  double farthest = 0;
  for (std::size_t i = 0; i < node.points.size(); ++i) {
    const Point& point = targets.points[node.points.begin + i];
    farthest = std::max(farthest, squared_distance(centre, point.position));
    points[i] = source_of(point);
  }
  cell.radius = static_cast<float>(std::sqrt(farthest) * units.length);
  cell.leaf_points = static_cast<std::uint16_t>(node.points.size());
  const int groups = groups_for(cell.leaf_points);
  cell.children = &cells_[used_cells_];
  expander_(cell, {points, node.points.size()}, units, &cells_[used_cells_],
            &groups_[used_groups_]);
  used_cells_ += 2 * groups - 2;
  used_groups_ += groups;
}

}  // namespace epocharray::trees::gravity
