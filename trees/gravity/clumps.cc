#include "trees/gravity/clumps.h"

#include <cmath>

#include "base/check.h"
#include "trees/gravity/multipole.h"

namespace epocharray::trees::gravity {
namespace {

/// Until `finish`, the centre is multiplied by the mass.
void weigh(Clump& clump, const Position& position, double mass) {
  clump.mass += mass;
  for (int axis = 0; axis < 3; ++axis) clump.centre[axis] += mass * position[axis];
}

void finish(Clump& clump) {
  const double inverse = 1 / clump.mass;
  for (double& x : clump.centre) x *= inverse;
  if (clump.mass == 0) clump.centre = clump.box.centre();
  clump.squared_size = clump.box.squared_diagonal();
}

}  // namespace

Velocities::Velocities(const Bodies& bodies, const Leapfrog& leapfrog, const Velocity64& frame)
    : bodies_(bodies), frame_(frame), has_remainders_(leapfrog.has_remainders()) {
  const Physics& physics = leapfrog.physics();
  const double constant = physics.gravitational_constant * physics.mass_scale;
  kick_ = constant * leapfrog.state().closing_kick;
  // This makes a squared speed comparable with the solver's potential, which may be comoving.
  scale_ = (physics.expansion ? physics.momentum_scale / std::sqrt(leapfrog.state().time) : 1) /
           std::sqrt(std::abs(constant));
  if (physics.runs_backward) scale_ = -scale_;
}

std::optional<Velocity64> Velocities::of_index(std::uint64_t index) {
  if (bodies_.indices.empty()) {
    const std::uint64_t place = index - bodies_.first;
    return place < bodies_.points.size() ? std::optional(at(place)) : std::nullopt;
  }
  if (places_.empty()) {
    for (std::size_t place = 0; place < bodies_.indices.size(); ++place)
      places_[bodies_.indices[place]] = place;
  }
  const auto found = places_.find(index);
  return found == places_.end() ? std::nullopt : std::optional(at(found->second));
}

Clumps::Clumps(TreeReader& tree, const Settings& settings)
    : tree_(tree),
      kinds_(Kinds(settings).count()),
      softening_(std::ranges::min(Kinds(settings).lengths())) {
  read(0, {&root_, 1});
}

Clumps::Clumps(TreeReader& tree, const Clumps& complete)
    : tree_(tree),
      kinds_(complete.kinds_),
      softening_(complete.softening_),
      is_complete_(true),
      root_(complete.root_) {
  EA_CHECK(complete.is_complete_);
}

void Clumps::complete() {
  make_all(root_);
  is_complete_ = true;
}

void Clumps::make_all(Clump& clump) {
  if (clump.is_group()) return;
  if (clump.parts == nullptr) make_parts(clump);
  for (Clump& part : std::span(clump.parts, clump.children != 0 ? 2 : 0)) make_all(part);
  tighten(clump);
}

void Clumps::tighten(Clump& clump) {
  const Clump &first = clump.parts[0], &second = clump.parts[1];
  clump.heaviest = std::max(first.heaviest, second.heaviest);
  if (clump.children != 0)
    clump.peak_below = std::max({first.peak, first.peak_below, second.peak, second.peak_below});
}

Clump& Clumps::root() {
  if (!is_complete_ && pairs_.size() >= kMostPairs) {
    pairs_.clear();
    root_.parts = nullptr;
  }
  return root_;
}

std::span<const SourcePoint> Clumps::sources_of(const Clump& clump) {
  if (clump.leaf.begin != leaf_.begin || leaf_.empty()) {
    leaf_ = {};  // In case reading throws.
    sources_ = tree_.read_sources({.points = clump.leaf});
    leaf_ = clump.leaf;
  }
  return sources_.subspan(clump.points.begin - leaf_.begin, clump.points.size());
}

/// A leaf gets all of its parts at once, since each is the sum of its own.
void Clumps::make_parts(Clump& clump) {
  if (clump.children == 0) {
    Clump whole{.points = clump.points, .leaf = clump.leaf};
    sum_up(whole, sources_of(clump));
    clump.parts = whole.parts;
    return;
  }
  std::array<Clump, 2> parts;
  read(clump.children, parts);
  clump.parts = pairs_.emplace_back(parts).data();
}

void Clumps::read(std::uint64_t first, std::span<Clump> into) {
  Node nodes[2];
  Part parts[2];
  for (int kind = 0; kind < kinds_; ++kind) {
    read_parts(tree_, kind, first, {nodes, into.size()}, parts);
    for (std::size_t i = 0; i < into.size(); ++i)
      weigh(into[i], parts[i].multipole.centre, parts[i].multipole.mass);
  }
  for (const Node* node = nodes; Clump & clump : into) {
    clump.box = node->box;
    clump.heaviest = clump.mass;
    clump.peak_below = node->is_leaf() ? 0 : clump.mass / softening_;
    clump.points = node->points;
    clump.leaf = node->is_leaf() ? node->points : Range{};
    clump.children = node++->children;
    finish(clump);
    clump.peak = clump.mass / (std::sqrt(clump.squared_size) + softening_);
  }
}

void Clumps::sum_up(Clump& clump, std::span<const SourcePoint> sources) {
  if (sources.size() <= kGroupPoints) {
    Clump sum = clump;  // A local one stays in registers.
    for (const SourcePoint& source : sources) {
      sum.box.include(source.where());
      sum.heaviest = std::max<double>(sum.heaviest, source.mass);
      weigh(sum, source.where(), source.mass);
    }
    return finish(clump = sum);
  }
  const std::size_t half = first_half(sources.size());
  const auto [begin, end] = clump.points;
  auto& [low, high] = pairs_.emplace_back();
  low.points = {begin, begin + half};
  high.points = {begin + half, end};
  for (Clump* part : {&low, &high}) {
    part->leaf = clump.leaf;
    sum_up(*part, sources.subspan(part->points.begin - begin, part->points.size()));
    clump.box.include(part->box);
    clump.heaviest = std::max(clump.heaviest, part->heaviest);
    weigh(clump, part->centre, part->mass);
  }
  clump.parts = &low;
  finish(clump);
}

}  // namespace epocharray::trees::gravity
