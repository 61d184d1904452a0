#include "trees/gravity/flyby.h"

#include <cmath>

namespace epocharray::trees::gravity {
namespace {

/// Up to this squared speed over the potential, the accelerations resolve a passage.
constexpr double kFlybyOverPotential = 3;
/// A clump is opened only if it could raise the squared rate by more than this factor.
constexpr double kSlack = 2;

}  // namespace

void Flybys::Mover::include(const Mover& other) {
  box.include(other.box);
  mass = std::max(mass, other.mass);
  depth = std::min(depth, other.depth);
  softening = std::min(softening, other.softening);
  squared_speed = std::max(squared_speed, other.squared_speed);
}

double Flybys::Mover::squared_rate(double squared_pace, double squared_distance,
                                   double peak) const {
  const double share = peak < depth ? peak / depth : peak > 0 ? 1 : 0;
  return squared_pace * share * share / (squared_distance + softening * softening);
}

double Flybys::Mover::squared_rate_past(const Clump& whole, double squared_gap) const {
  return squared_rate(squared_speed, squared_gap + whole.squared_size,
                      whole.mass / (std::sqrt(whole.squared_size) + softening));
}

double Flybys::Mover::squared_rate_within(const Clump& clump, double squared_gap) const {
  const double of_nodes = std::min(clump.peak_below, clump.mass / softening);
  return squared_rate(squared_speed, squared_gap,
                      std::max(of_nodes, std::max(clump.heaviest, mass) / softening));
}

Flybys::Flybys(Clumps& clumps, const Bodies& bodies, Velocities& velocities,
               const Settings& settings, double floor)
    : clumps_(clumps),
      bodies_(bodies),
      velocities_(velocities),
      settings_(settings),
      greatest_(floor) {
  // In a box, the potential's mean has been taken away.
  if (const Space& space = clumps.space(); space.periodic())
    mean_depth_ = clumps.root().mass / std::ranges::max(space.lengths());
}

void Flybys::add(Range places) {
  unbound_.clear();
  all_ = {};
  for (std::size_t place = places.begin; place < places.end; ++place) {
    const double depth = std::abs(bodies_.forces[place].potential) + mean_depth_;
    const Velocity64 velocity = velocities_.at(place);
    const double squared_speed = squared_distance(velocity, {});
    if (!(squared_speed > kFlybyOverPotential * depth)) continue;
    const Point& point = bodies_.points[place];
    const Mover mover{{point.position, point.position},
                      point.mass,
                      depth,
                      softening_of(settings_, point.id),
                      4 * squared_speed};
    unbound_.push_back({mover, point.id, velocity});
    all_.include(mover);
  }
  if (!unbound_.empty()) visit(clumps_.root());
}

double Flybys::gap_between(const Box& box, const Clump& clump) const {
  return clumps_.space().squared_gap(box, clump.box);
}

/// The nearer part comes first, since what it finds may spare the other.
void Flybys::visit_parts(const Box& from, Clump& clump, const auto& visit) {
  clumps_.open(clump, [&](Clump& first, Clump& second) {
    const bool is_second_nearer = gap_between(from, second) < gap_between(from, first);
    visit(is_second_nearer ? second : first);
    visit(is_second_nearer ? first : second);
  });
}

/// All unbound bodies go down the nodes together.
void Flybys::visit(Clump& clump) {
  const double gap = gap_between(all_.box, clump);
  if (all_.squared_rate_past(clump, gap) > kSlack * greatest_) {
    for (const Body& body : unbound_) {
      if (const double own_gap = gap_between(body.box, clump); own_gap > 0)
        greatest_ = std::max(greatest_, body.squared_rate_past(clump, own_gap));
    }
  }
  const auto may_matter = [&] { return all_.squared_rate_within(clump, gap) > kSlack * greatest_; };
  if (!may_matter()) return;
  if (clump.children != 0) return visit_parts(all_.box, clump, [&](Clump& part) { visit(part); });
  if (!clump.is_group()) clumps_.open(clump, [](Clump&, Clump&) {});  // This finds its heaviest.
  if (!may_matter()) return;
  for (const Body& body : unbound_) visit_members(body, clump);
}

void Flybys::visit_members(const Body& body, Clump& clump) {
  if (body.squared_rate_within(clump, gap_between(body.box, clump)) <= kSlack * greatest_) return;
  if (!clump.is_group())
    return visit_parts(body.box, clump, [&](Clump& part) { visit_members(body, part); });
  const std::span<const SourcePoint> sources = clumps_.sources_of(clump);
  for (std::size_t i = 0; i < sources.size(); ++i) {
    const SourcePoint& source = sources[i];
    const double squared = clumps_.space().squared_distance(body.box.low, source.where());
    const double softening = std::max(body.softening, softening_of(settings_, source.id));
    const double peak = std::max<double>(source.mass, body.mass) / softening;
    if (source.id == body.id || body.squared_rate(body.squared_speed, squared, peak) <= greatest_)
      continue;
    // The partner in a binary is mostly among the bodies at hand.
    const std::optional<Velocity64> velocity = velocities_.of_index(clump.points.begin + i);
    const double squared_speed =
        velocity ? squared_distance(body.velocity, *velocity) : body.squared_speed;
    const double binding = (source.mass + body.mass) / std::sqrt(squared + softening * softening);
    if (squared_speed > kFlybyOverPotential * binding)
      greatest_ = std::max(greatest_, body.squared_rate(squared_speed, squared, peak));
  }
}

}  // namespace epocharray::trees::gravity
