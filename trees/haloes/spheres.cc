#include "trees/haloes/spheres.h"

#include <numbers>
#include <numeric>

namespace epocharray::trees::haloes {

double radius_of_sphere(double mass, double density) {
  return std::cbrt(mass / (4 * std::numbers::pi / 3 * density));
}

/// Measures ever smaller spheres around one centre.
class Spheres::Walk {
 public:
  /// How a node counts if the sphere's surface passes through it. All but `exact` count it whole at
  /// some depth, and so give an upper bound: `rough` once it is narrower than the radius.
  enum class Detail { rough, leaves, exact };

  Walk(const Spheres& spheres, const Position& centre)
      : spheres_(spheres),
        reader_(spheres.tree_, /*with_summaries=*/false),
        root_(spheres.tree_.nodes.get(0)),
        centre_(centre) {}

  /// No radius may be above the one before.
  double mass_within(double radius, Detail detail) {
    squared_radius_ = radius * radius;
    if (is_held_) {
      std::erase_if(held_, [&](const Held& point) { return point.squared > squared_radius_; });
      return std::accumulate(held_.begin(), held_.end(), 0.0,
                             [](double sum, const Held& point) { return sum + point.mass; });
    }
    detail_ = detail;
    is_held_ = detail == Detail::exact && counted_ <= kMostHeld;
    counted_ = 0;
    return mass_in(0, root_);
  }

 private:
  /// If a sphere has no more points, they are kept for the smaller spheres.
  static constexpr std::uint64_t kMostHeld = 1 << 14;

  struct Held {
    double squared, mass;
  };

  double mass_in(std::uint64_t index, const Node& node) {
    const Space& space = reader_.space();
    const Box centre{centre_, centre_};
    if (space.squared_gap(centre, node.box) > squared_radius_) return 0;
    const bool is_fine_enough = detail_ != Detail::exact &&
                                (node.is_leaf() || (detail_ == Detail::rough &&
                                                    node.box.squared_diagonal() < squared_radius_));
    if (is_fine_enough || (!is_held_ && space.squared_span(centre, node.box) <= squared_radius_)) {
      counted_ += node.points.size();
      return spheres_.node_masses_.of(index);
    }
    if (node.is_leaf()) return mass_in_leaf(node);
    std::array<Node, 2> children;
    reader_.read_nodes(node.children, children, nullptr);
    return mass_in(node.children, children[0]) + mass_in(node.children + 1, children[1]);
  }

  double mass_in_leaf(const Node& leaf) {
    double mass = 0;
    const Space& space = reader_.space();
    for (const SourcePoint& point : reader_.read_sources(leaf)) {
      const double squared = space.squared_distance(point.where(), centre_);
      if (squared > squared_radius_) continue;
      mass += mass_of(point);
      ++counted_;
      if (is_held_) held_.push_back({squared, mass_of(point)});
    }
    return mass;
  }

  const Spheres& spheres_;
  StoredTreeReader reader_;
  Node root_;
  Position centre_;
  double squared_radius_ = 0;
  Detail detail_ = Detail::rough;
  std::uint64_t counted_ = UINT64_MAX;  // The points in the last sphere, or more.
  bool is_held_ = false;
  std::vector<Held> held_;
};

Spheres::Spheres(Job& job, const std::string& name, const Tree& tree)
    : tree_(tree), node_masses_(job, tree, name) {
  const auto of_leaf = [&](const Node& leaf) {
    StoredTreeReader reader(tree, /*with_summaries=*/false);
    double mass = 0;
    for (const SourcePoint& point : reader.read_sources(leaf)) mass += mass_of(point);
    return mass;
  };
  node_masses_.refresh(of_leaf, std::plus());
  const Results results = job.phase("weigh " + name, [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) { phase.gather("mass", 0, node_masses_.of(0)); });
  });
  total_mass_ = results.gathered<double>("mass").front();
}

// If the wanted sphere has at most some mass, it is at most as large as a sphere with that mass and
// the wanted density. The mass in that sphere is a new bound. So the bounds fall from the total
// mass, and stop exactly at the largest sphere that is dense enough. A denser sphere lies within
// that one.
std::vector<double> Spheres::masses(const Position& centre,
                                    std::span<const double> densities) const {
  using enum Walk::Detail;
  constexpr std::pair<Walk::Detail, double> kStages[] = {{rough, 0.5}, {leaves, 0.8}, {exact, 1}};
  std::vector<std::size_t> order(densities.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t i) { return densities[i]; });
  std::vector<double> found(densities.size());
  Walk walk(*this, centre);
  double mass = total_mass_;
  for (const std::size_t i : order) {
    for (const auto& [detail, worthwhile] : kStages) {
      for (double before = kInfinity; mass < worthwhile * before;) {
        before = mass;
        mass = std::min(mass, walk.mass_within(radius_of_sphere(mass, densities[i]), detail));
      }
    }
    found[i] = mass;
  }
  return found;
}

}  // namespace epocharray::trees::haloes
