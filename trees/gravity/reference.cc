#include "trees/gravity/reference.h"

#include <fmt/format.h>

#include <cmath>
#include <random>

#include "epocharray/errors.hpp"
#include "trees/gravity/point_walk.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// The pull on the outermost points, if nothing cancels.
double least_pull(std::span<const Cell> roots, double softening) {
  double mass = 0, radius = 0;
  for (const Cell& root : roots) {
    mass += root.mass;
    radius = std::max<double>(radius, root.radius);
  }
  return radius > 0 ? mass * radius / std::pow(std::max(radius, softening), 3) : 0;
}

}  // namespace

Reference::Reference(CellCache& cells, std::span<const Cell> roots, double accuracy)
    : cells_(cells), roots_(roots), accuracy_(accuracy) {
  const Units& units = cells.units();
  tolerance_ = tuning::share_among(roots[0].node->points.size()) *
               std::min(accuracy, tuning::tolerance_for(accuracy));
  per_acceleration_ = units.length * units.length * units.per_mass;
  least_strength_ = usual_least_strength_ =
      cells.images() ? cells.images()->least_acceleration()
                     : tuning::kRoundingOfPulls / accuracy *
                           least_pull(roots, std::ranges::max(cells.softening_for(0).with_kind));
}

double Reference::strength_of(const Force& force) const {
  const auto [x, y, z] = force.acceleration;
  return std::max(least_strength_, std::hypot(double{x}, y, z) / per_acceleration_);
}

/// In units of the accuracy.
double Reference::error_of(const Force& found, const Force& right) const {
  const auto miss = [&](int i) { return double{found.acceleration[i]} - right.acceleration[i]; };
  const double error = std::hypot(miss(0), miss(1), miss(2)) / per_acceleration_;
  return error == 0 ? 0 : error / (accuracy_ * strength_of(right));
}

Force Reference::force_on(const Body& body, Force found) {
  const Softening softening = cells_.softening_for(body.kind);
  least_strength_ = usual_least_strength_;
  for (const double share : tuning::kWalkShares) {
    cells_.pin_briefly();
    const double assumed = strength_of(found);
    PointWalk walk(cells_, body.index, body.position, softening, share * tolerance_ * assumed,
                   share * accuracy_ * assumed / tuning::kRoundingOfCells);
    walk.add_tree(roots_);
    if (Images* images = cells_.images()) {
      walk.add(images->finest(softening));
    } else {  // A body that has nearly all of the mass feels far less than the others.
      least_strength_ =
          std::min(least_strength_, tuning::kRoundingOfPulls / accuracy_ * walk.pulls());
    }
    const float own_mass = walk.met_itself() ? 0 : body.mass * cells_.units().mass;
    const Force before =
        std::exchange(found, force_of(walk.field(), own_mass, softening, cells_.units()));
    if (error_of(before, found) <= tuning::kAgreement && assumed <= 2 * strength_of(found)) break;
  }
  return found;
}

double Reference::squared_error(const Body& body, const Force& found) {
  const double error = error_of(found, force_on(body, found));
  return std::isfinite(error) ? error * error : 0;  // The caller refuses a force beyond float32.
}

void Reference::require_storable_pulls(const Body& body, const Force& found) {
  // In a box the error has a floor. Without mass or extent, nothing pulls.
  if (cells_.images() || usual_least_strength_ == 0) return;
  const double weakest = weakest_pull(accuracy_) / per_acceleration_;
  const Softening softening = cells_.softening_for(body.kind);
  const auto walk_with = [&](double tolerance) {
    cells_.pin_briefly();
    PointWalk walk(cells_, body.index, body.position, softening, tolerance,
                   tolerance / tuning::kRoundingOfCells);
    walk.add_tree(roots_);
    return walk;
  };
  const double pulls = walk_with(weakest).pulls(), rounding = tuning::kRoundingOfPulls * pulls;
  if (pulls == 0 || rounding >= accuracy_ * weakest) return;
  if (pulls >= weakest) {  // They cancel, and float32 may have lost what is left.
    const Field right = walk_with(tolerance_ * rounding).field();
    const auto miss = [&](int i) {
      return found.acceleration[i] / per_acceleration_ - right[1 + i];
    };
    const double allowed = std::max(rounding, accuracy_ * std::hypot(right[1], right[2], right[3]));
    if (std::hypot(miss(0), miss(1), miss(2)) <= allowed) return;
  }
  throw UsageError(fmt::format(
      "the pull on the body at ({:.6g}) is too small for float32: choose other units, or give "
      "test particles a mass of 0",
      fmt::join(body.position, ", ")));
}

std::vector<std::uint64_t> draw_sample(std::uint64_t size, std::uint64_t count,
                                       std::uint64_t seed) {
  count = std::min(count, size);
  std::mt19937_64 engine(seed);
  std::vector<std::uint64_t> places;
  for (std::uint64_t i = 0; i < count; ++i) {
    const std::uint64_t begin = i * size / count, end = (i + 1) * size / count;
    places.push_back(begin + engine() % (end - begin));
  }
  return places;
}

}  // namespace epocharray::trees::gravity
