#include "trees/gravity/point_walk.h"

#include <cmath>

#include "trees/gravity/fields.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {

PointWalk::PointWalk(CellCache& cells, std::uint64_t index, const Position& position,
                     double softening, double tolerance)
    : cells_(cells),
      own_index_(index),
      softening_squared_(softening * softening),
      strictness_(1 / std::sqrt(tolerance + 1e-30)),
      own_position_(position) {
  for (double& coordinate : own_position_) coordinate *= cells.units().length;
}

void PointWalk::add(const Cell& source, int image) {
  turn_to(image);
  add(source);
}

void PointWalk::add_tree(const Cell& root) {
  for (std::size_t image = 0; image < cells_.shifts().size(); ++image) {
    turn_to(image);
    add_trimming(root);
  }
}

void PointWalk::add(const FarImages& far) {
  far.add_field<double>(own_position_.data(), {0.0, 0.0, 0.0}, field_.data());
}

void PointWalk::turn_to(int image) {
  index_ = image == 0 ? own_index_ : ~std::uint64_t{0};
  for (int axis = 0; axis < 3; ++axis) {
    position_[axis] = own_position_[axis] - cells_.shifts()[image][axis];
  }
}

void PointWalk::add(const Cell& source) {
  if (source.node->points == Range{index_, index_ + 1}) {
    met_itself_ = true;
    return;
  }
  if (add_if_far(source)) return;
  if (source.bunch != nullptr) return add_bunch(source);
  const Cell* children = cells_.open(source);
  add(children[0]);
  add(children[1]);
}

void PointWalk::add_trimming(const Cell& source) {
  if (source.is_patch()) {
    add(source);
    return cells_.trim();
  }
  if (add_if_far(source)) return;
  const Cell* children = cells_.open(source);
  add_trimming(children[0]);
  add_trimming(children[1]);
}

bool PointWalk::add_if_far(const Cell& source) {
  const Position centre{source.centre[0], source.centre[1], source.centre[2]};
  const double distance = std::sqrt(squared_distance(position_, centre) + softening_squared_);
  const double gap = distance - kRimMargin * source.radius;
  if (gap <= 0) return source.radius == 0;
  // The test of Viewpoints::far_enough.
  const double reach = distance * distance - softening_squared_ * tuning::kSofteningDiscount;
  const double need = strictness_ * source.hazard * source.spread * source.radius;
  if (need > reach * gap) return false;
  const double separation[3] = {position_[0] - centre[0], position_[1] - centre[1],
                                position_[2] - centre[2]};
  Sighting(source, separation, 1 / distance).add_field(field_.data());
  return true;
}

void PointWalk::add_bunch(const Cell& source) {
  const std::span<const SourcePoint> points = cells_.patch_points(source);
  const Units& units = cells_.units();
  const int first = source.bunch->first_place;
  for (int place = first; place < first + source.patch_points; ++place) {
    if (source.node->points.begin + place == index_) {
      met_itself_ = true;
      continue;
    }
    Position other = points[place].where();
    for (double& coordinate : other) coordinate *= units.length;
    const double squared = squared_distance(position_, other) + softening_squared_;
    if (squared == 0) continue;
    const double potential = points[place].mass * units.mass / std::sqrt(squared);
    field_[0] += potential;
    for (int axis = 0; axis < 3; ++axis) {
      field_[1 + axis] += potential * ((other[axis] - position_[axis]) / squared);
    }
  }
}

}  // namespace epocharray::trees::gravity
