#include "trees/gravity/target_cells.h"

#include <cmath>

#include "base/check.h"

namespace epocharray::trees::gravity {

const Cell& TargetCells::outline(const Targets& targets, const Units& units) {
  cells_.resize(std::max(cells_.size(), targets.nodes.size()));
  for (std::size_t index = 0; const Node& node : targets.nodes) {
    const Position centre = node.box.centre();
    Cell& cell = cells_[index++];
    cell = {.stored = true, .node = &node};
    double farthest = 0;
    if (node.is_leaf()) {
      EA_CHECK(!node.points.empty() && node.points.size() <= kPatchPoints);
      cell.patch_points = static_cast<std::uint16_t>(node.points.size());
      for (const Point& point : targets.points.subspan(node.points.begin, node.points.size())) {
        farthest = std::max(farthest, squared_distance(centre, point.position));
      }
    } else {
      cell.children = &cells_[node.children];
      farthest =
          std::max(squared_distance(centre, node.box.low), squared_distance(centre, node.box.high));
    }
    cell.radius = static_cast<float>(std::sqrt(farthest) * units.length);
    for (int axis = 0; axis < 3; ++axis) cell.centre[axis] = centre[axis] * units.length;
  }
  return cells_[0];
}

const Cell& TargetCells::build(const Targets& targets, const Units& units) {
  std::size_t bunches = 0;
  for (const Node& node : targets.nodes) {
    if (node.is_leaf()) bunches += bunches_for(node.points.size());
  }
  cells_.resize(std::max(cells_.size(), targets.nodes.size() + 2 * bunches));
  bunches_.resize(std::max(bunches_.size(), bunches));
  outline(targets, units);

  Cell* free_cells = &cells_[targets.nodes.size()];
  Bunch* free_bunches = bunches_.data();
  for (Cell& patch : std::span(cells_).first(targets.nodes.size())) {
    if (!patch.is_patch()) continue;
    SourcePoint points[kPatchPoints];
    std::ranges::transform(targets.points.subspan(patch.node->points.begin, patch.patch_points),
                           points, source_of);
    expander_(patch, {points, patch.patch_points}, units, free_cells, free_bunches);
    patch.children = free_cells;
    free_cells += 2 * bunches_for(patch.patch_points) - 2;
    free_bunches += bunches_for(patch.patch_points);
  }
  return cells_[0];
}

}  // namespace epocharray::trees::gravity
