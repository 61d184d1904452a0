#include "trees/gravity/reference.h"

#include <fmt/format.h>

#include <cmath>
#include <random>

#include "epocharray/errors.hpp"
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

Reference::Reference(CellCache& cells, std::span<const Cell> roots, double accuracy,
                     PointWalker walker)
    : cells_(cells),
      roots_(roots),
      sources_(whole_tree(cells, roots)),
      accuracy_(accuracy),
      walker_(walker) {
  const Units& units = cells.units();
  tolerance_ = tuning::share_among(roots[0].node->points.size()) *
               std::min(accuracy, tuning::tolerance_for(accuracy));
  per_acceleration_ = units.length * units.length * units.per_mass;
  least_strength_ = cells.images()
                        ? cells.images()->least_acceleration()
                        : tuning::kRoundingOfPulls / accuracy *
                              least_pull(roots, std::ranges::max(cells.softening_for(0).with_kind));
}

double Reference::strength_of(const Refinement& refinement) const {
  const auto [x, y, z] = refinement.body->force.acceleration;
  return std::max(refinement.least_strength, std::hypot(double{x}, y, z) / per_acceleration_);
}

/// What keeps the potential accurate, whatever a light neighbour adds to the acceleration.
double Reference::most_strength(const Body& body) const {
  double mass = 0;
  for (const Cell& root : roots_) mass += root.mass;
  const Units& units = cells_.units();
  const double potential = body.force.potential / (units.length * units.per_mass);
  // In a box the potential's zero is arbitrary.
  if (cells_.images() || mass == 0 || !std::isnormal(potential)) return kInfinity;
  return tuning::kMostOverPotential * potential * potential / mass;
}

/// In units of the accuracy.
double Reference::error_of(const Force& found, const Refinement& right) const {
  const auto miss = [&](int i) {
    return double{found.acceleration[i]} - right.body->force.acceleration[i];
  };
  const double error = std::hypot(miss(0), miss(1), miss(2)) / per_acceleration_;
  return error == 0 ? 0 : error / (accuracy_ * strength_of(right));
}

std::vector<double> Reference::refine(std::span<Body> bodies) {
  return refine(bodies, tuning::kWalkShares);
}

std::vector<double> Reference::estimate_errors(std::vector<Body> bodies) {
  return refine(bodies, {&tuning::kSampleWalkShare, 1});
}

std::vector<double> Reference::refine(std::span<Body> bodies, std::span<const double> shares) {
  std::vector<double> squared_errors(bodies.size());
  for (int kind = 0; kind < std::ssize(roots_); ++kind) {
    std::vector<Refinement> unsettled;
    for (std::size_t i = 0; i < bodies.size(); ++i) {
      if (bodies[i].kind == kind)
        unsettled.push_back({&bodies[i], bodies[i].force, least_strength_, &squared_errors[i]});
    }
    for (const double share : shares) {
      if (!unsettled.empty()) walk(unsettled, cells_.softening_for(kind), share);
    }
  }
  return squared_errors;
}

void Reference::walk(std::vector<Refinement>& unsettled, const Softening& softening, double share) {
  std::vector<Probe> probes;
  for (const Refinement& one : unsettled) {
    const double allowed = share * strength_of(one);
    // An estimate of the error uses only the acceleration.
    const double most =
        share < tuning::kSampleWalkShare ? share * most_strength(*one.body) : allowed;
    probes.push_back({one.body->index, one.body->position, std::min(allowed, most) * tolerance_,
                      allowed * accuracy_ / tuning::kRoundingOfCells});
  }
  Images* images = cells_.images();
  cells_.pin_briefly();
  walker_(cells_, softening, sources_, images ? &images->finest(softening) : nullptr, probes);
  std::size_t left = 0;
  for (std::size_t i = 0; i < probes.size(); ++i) {
    Refinement one = unsettled[i];
    const double assumed = strength_of(one);
    if (!images) {  // A body that has nearly all of the mass feels far less than the others.
      one.least_strength =
          std::min(one.least_strength, tuning::kRoundingOfPulls / accuracy_ * probes[i].pulls);
    }
    const float own_mass = probes[i].met_itself ? 0 : one.body->mass * cells_.units().mass;
    const Force before = std::exchange(
        one.body->force, force_of(probes[i].field, own_mass, softening, cells_.units()));
    const double error = error_of(one.first, one);
    // The caller refuses a force beyond float32.
    *one.squared_error = std::isfinite(error) ? error * error : 0;
    const bool agrees =
        error_of(before, one) <= tuning::kAgreement && assumed <= 2 * strength_of(one);
    if (!agrees) unsettled[left++] = one;
  }
  unsettled.resize(left);
}

void Reference::require_storable_pulls(const Body& body) {
  // In a box the error has a floor. Without mass or extent, nothing pulls.
  if (cells_.images() || least_strength_ == 0) return;
  const double weakest = weakest_pull(accuracy_) / per_acceleration_;
  const auto walk_with = [&](double tolerance) {
    cells_.pin_briefly();
    Probe probe{body.index, body.position, tolerance, tolerance / tuning::kRoundingOfCells};
    walker_(cells_, cells_.softening_for(body.kind), sources_, nullptr, {&probe, 1});
    return probe;
  };
  const double pulls = walk_with(weakest).pulls, rounding = tuning::kRoundingOfPulls * pulls;
  if (pulls == 0 || rounding >= accuracy_ * weakest) return;
  if (pulls >= weakest) {  // They cancel, and float32 may have lost what is left.
    const Field right = walk_with(tolerance_ * rounding).field;
    const auto miss = [&](int i) {
      return body.force.acceleration[i] / per_acceleration_ - right[1 + i];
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
