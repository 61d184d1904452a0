#include "trees/gravity/point_walk.h"

#include <cmath>

#include "trees/gravity/spline.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// How many cells a walk may test, and how many it may ask for, before it waits for one.
constexpr int kMostTestsAhead = 4000;
constexpr int kMostRequestsAhead = 128;

}  // namespace

std::pair<double, double> pair_field(Kernel kernel, double squared, double length) {
  if (squared + length == 0) return {};
  if (kernel == Kernel::plummer) {
    const double inverse = 1 / std::sqrt(squared + length * length);
    return {inverse, power<3>(inverse)};
  }
  const double distance = std::sqrt(squared), r = std::max(distance, kSplineReach * length);
  const SplineFactors<1, double> factors(distance / r);
  return {factors.of[0] / r, factors.of[1] / power<3>(r)};
}

PointWalk::PointWalk(CellCache& cells, std::uint64_t index, const Position& position,
                     const Softening& softening, double tolerance, double most_pull)
    : cells_(cells),
      own_index_(index),
      softening_(softening),
      strictness_(1 / std::sqrt(tolerance + 1e-300)),
      most_pull_(most_pull),
      own_position_(position) {
  for (double& coordinate : own_position_) coordinate *= cells.units().length;
}

void PointWalk::add(const Cell& source, int image) {
  switch_to(image);
  add(source);
}

void PointWalk::add_tree(std::span<const Cell> roots) {
  for (std::size_t image = 0; image < cells_.shifts().size(); ++image) {
    switch_to(image);
    for (const Cell& root : roots) add(root);
  }
}

void PointWalk::add(const FarImages& far) {
  far.add_field<double>(own_position_.data(), {0.0, 0.0, 0.0}, field_.data());
}

void PointWalk::switch_to(int image) {
  index_ = image == 0 ? own_index_ : ~std::uint64_t{0};
  shift_ = cells_.shifts()[image];
}

Position PointWalk::toward(const double* source, const Residual& residual) const {
  const auto along = [&](int i) {
    return toward_image(own_position_[i], source[i], shift_[i]) + (residual ? (*residual)[i] : 0);
  };
  return {along(0), along(1), along(2)};
}

void PointWalk::add(const Cell& source, const Residual& residual) {
  const Range range = source.node->points;
  if (source.is_leaf() && source.leaf_points == 1 && source.kind == softening_.kind &&
      index_ >= range.begin && index_ < range.end) {
    met_itself_ = true;
    return;
  }
  if (is_far(source, residual)) return add_multipole(source, residual);
  if (source.group != nullptr || (source.is_leaf() && source.radius == 0))
    return add_points(source);
  path_.push_back(&source);
  if (!cells_.is_resident(source)) look_ahead();
  const auto residuals = cells_.residuals_below(source);
  cells_.for_each_child(
      source, [&](const Cell& child) { add(child, residuals[&child - source.children]); });
  path_.pop_back();
}

/// Where pulls cancel, a walk may need thousands of distant blocks. It must add them in order, but
/// need not wait for them one by one.
void PointWalk::look_ahead() {
  Allowance left{kMostTestsAhead, kMostRequestsAhead};
  request_below(*path_.back(), left);
  for (std::size_t depth = path_.size() - 1; depth > 0; --depth) {
    const Cell* children = path_[depth - 1]->children;
    if (path_[depth] == &children[0]) request_below(children[1], left);
  }
}

void PointWalk::request_below(const Cell& source, Allowance& left) {
  if (left.requests == 0 || --left.tests < 0 || is_far(source)) return;
  if (!cells_.is_resident(source)) {
    cells_.fetch(source);
    --left.requests;
  } else if (!source.is_leaf()) {
    cells_.for_each_child(source, [&](const Cell& child) { request_below(child, left); });
  }
}

bool PointWalk::is_far(const Cell& source, const Residual& residual) const {
  const double squared = squared_distance(toward(source.centre, residual), {}),
               own = power<2>(softening_.own());
  // Float32 has rounded the centre of a cell within a leaf by a share of that leaf's size, and
  // float64 every centre but that of coincident points.
  double squared_size = source.stored
                            ? power<2>(double{source.radius})
                            : source.node->box.squared_diagonal() * power<2>(cells_.units().length);
  if (squared_size > 0)
    squared_size += power<2>(source.coarseness() * (residual ? kResidualRounding : 1));
  if (power<2>(double{source.mass}) * (squared + squared_size) >
      power<2>(most_pull_) * power<3>(squared + own))
    return false;
  if (source.radius == 0) return true;
  // The test of Viewpoints::far_enough.
  const double radius = source.radius + (residual ? std::sqrt(squared_distance(*residual, {})) : 0);
  const double gap = std::sqrt(squared + own) - kRimMargin * radius;
  const double reach = squared + own * (1 - tuning::kSofteningDiscount);
  const double need = strictness_ * source.error_coefficient * source.spread * radius;
  return !(gap <= 0 || need > reach * gap);
}

void PointWalk::add_multipole(const Cell& source, const Residual& residual) {
  const auto [x, y, z] = toward(source.centre, residual);
  const double separation[3] = {-x, -y, -z};
  const double squared = dot(separation, separation), length = softening_.with(source);
  if (squared + length == 0) return;  // Coincident points ignore each other.
  pulls_ += source.mass * std::sqrt(squared / power<3>(squared + length * length));
  if (softening_.kernel == Kernel::plummer) {
    Sighting(source, separation, 1 / std::sqrt(squared + length * length)).add_field(field_.data());
  } else {
    const double distance = std::sqrt(squared), r = std::max(distance, kSplineReach * length);
    SplineSighting(source, separation, 1 / r, distance / r).add_field(field_.data());
  }
}

/// Of a group, or of a whole leaf.
void PointWalk::add_points(const Cell& source) {
  const std::span<const SourcePoint> points = cells_.leaf_points(source);
  const Units& units = cells_.units();
  const int first = source.group != nullptr ? source.group->first_place : 0;
  for (int place = first; place < first + source.leaf_points; ++place) {
    if (source.node->points.begin + (softening_.has_kinds ? points[place].id : place) == index_) {
      met_itself_ = true;
      continue;
    }
    Position other = points[place].where();
    for (double& coordinate : other) coordinate *= units.length;
    const Position to_other = toward(other.data());
    const double squared = squared_distance(to_other, {}), mass = points[place].mass * units.mass;
    const auto [potential, pull] = pair_field(softening_.kernel, squared, softening_.with(source));
    pulls_ += mass * pull * std::sqrt(squared);
    field_[0] += mass * potential;
    for (int axis = 0; axis < 3; ++axis) field_[1 + axis] += mass * pull * to_other[axis];
  }
}

}  // namespace epocharray::trees::gravity
