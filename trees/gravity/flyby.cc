#include "trees/gravity/flyby.h"

#include "trees/gravity/leapfrog.h"
#include "trees/gravity/multipole.h"

namespace epocharray::trees::gravity {
namespace {

/// Up to this squared speed over the potential, the accelerations resolve a passage.
constexpr double kFlybyOverPotential = 3;
/// A cell is opened only if it could raise the squared rate by more than this factor.
constexpr double kSlack = 2;

}  // namespace

double Flybys::Body::squared_rate(double squared_pace, double squared_distance, double peak) const {
  const double share = peak < depth ? peak / depth : peak > 0 ? 1 : 0;
  return squared_pace * share * share / (squared_distance + softening * softening);
}

Flybys::Flybys(TreeReader& tree, const Settings& settings, std::span<const Point> points,
               std::span<const Velocity64> velocities)
    : tree_(tree),
      settings_(settings),
      points_(points),
      velocities_(velocities),
      kinds_(Kinds(settings).count()),
      root_(read(0)) {}

double Flybys::add(std::size_t place, double potential) {
  const Space& space = tree_.space();
  // In a box, the potential's mean has been taken away.
  const double depth =
      std::abs(potential) + (space.periodic() ? root_.mass / std::ranges::max(space.lengths()) : 0);
  const double squared_speed = squared_distance(velocities_[place], {});
  if (squared_speed > kFlybyOverPotential * depth) {
    const Point& point = points_[place];
    visit({point, velocities_[place], depth, softening_of(settings_, point.id), 4 * squared_speed},
          root_);
  }
  return greatest_;
}

Flybys::Cell Flybys::read(std::uint64_t index) {
  Cell cell;
  for (int kind = 0; kind < kinds_; ++kind) {
    Part part;
    read_parts(tree_, kind, index, {&cell.node, 1}, &part);
    cell.mass += part.multipole.mass;
  }
  return cell;
}

void Flybys::visit(const Body& body, const Cell& cell) {
  const Box place{body.point.position, body.point.position};
  const auto gap_to = [&](const Cell& other) {
    return tree_.space().squared_gap(place, other.node.box);
  };
  const double gap = gap_to(cell), size = cell.node.box.squared_diagonal();
  if (gap > 0) {  // The passage of the whole cell.
    const double peak = cell.mass / (std::sqrt(size) + body.softening);
    greatest_ = std::max(greatest_, body.squared_rate(body.squared_speed, gap + size, peak));
  }
  const double highest_peak = std::max<double>(cell.mass, body.point.mass) / body.softening;
  if (body.squared_rate(body.squared_speed, gap, highest_peak) <= kSlack * greatest_) return;
  if (cell.node.is_leaf()) return visit_leaf(body, cell.node);
  std::array children{read(cell.node.children), read(cell.node.children + 1)};
  if (gap_to(children[1]) < gap_to(children[0])) std::swap(children[0], children[1]);
  for (const Cell& child : children) visit(body, child);
}

void Flybys::visit_leaf(const Body& body, const Node& leaf) {
  for (const SourcePoint& source : tree_.read_sources(leaf)) {
    const double squared = tree_.space().squared_distance(body.point.position, source.where());
    const double softening = std::max(body.softening, softening_of(settings_, source.id));
    const double peak = std::max(source.mass, body.point.mass) / softening;
    if (source.id == body.point.id ||
        body.squared_rate(body.squared_speed, squared, peak) <= greatest_)
      continue;
    const double squared_speed = squared_speed_past(body, source.id);
    const double binding =
        (double{source.mass} + body.point.mass) / std::sqrt(squared + softening * softening);
    if (squared_speed > kFlybyOverPotential * binding)
      greatest_ = std::max(greatest_, body.squared_rate(squared_speed, squared, peak));
  }
}

/// The tree's sources have no velocities. But the partner in a binary is mostly among `points_`.
double Flybys::squared_speed_past(const Body& body, std::uint64_t id) {
  if (places_.empty()) {
    for (std::size_t place = 0; place < points_.size(); ++place) places_[points_[place].id] = place;
  }
  const auto found = places_.find(id);
  return found == places_.end() ? body.squared_speed
                                : squared_distance(body.velocity, velocities_[found->second]);
}

}  // namespace epocharray::trees::gravity
