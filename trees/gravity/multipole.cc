#include "trees/gravity/multipole.h"

#include <cmath>
#include <cstring>

#include "base/check.h"
#include "trees/gravity/operators.h"

namespace epocharray::trees::gravity {
namespace {

/// Works on four points at a time, which every processor's vectors can hold.
std::array<float, kMoments> moments_of(std::span<const Point> points, const Multipole& cell) {
  using Floats = float __attribute__((vector_size(16)));
  const double per_radius = 1 / cell.radius, per_mass = 1 / cell.mass;
  Floats sums[kMoments] = {};
  for (std::size_t first = 0; first < points.size(); first += 4) {
    const auto each = [&](auto value) EA_INLINE {
      const auto at = [&](std::size_t i) { return static_cast<float>(value(first + i)); };
      return Floats{at(0), at(1), at(2), at(3)};
    };
    Floats offset[3];
    unroll<0, 3>([&](auto axis) EA_INLINE {
      offset[axis] = each([&](std::size_t i) {
        return (cell.centre[axis] - points[std::min(i, points.size() - 1)].position[axis]) *
               per_radius;
      });
    });
    const Floats share =
        each([&](std::size_t i) { return i < points.size() ? points[i].mass * per_mass : 0; });
    unroll<0, kMoments>([&](auto i)
                            EA_INLINE { sums[i] += share * monomial<kFirstMoment + i>(offset); });
  }
  std::array<float, kMoments> moments;
  for (int i = 0; i < kMoments; ++i) moments[i] = sums[i][0] + sums[i][1] + sums[i][2] + sums[i][3];
  return moments;
}

double distance_to_farthest_corner(const Position& from, const Box& box) {
  Position corner;
  for (int axis = 0; axis < 3; ++axis) {
    // Not by the box's centre, which may round to one of its faces.
    const double low = box.low[axis], high = box.high[axis];
    corner[axis] = from[axis] - low > high - from[axis] ? low : high;
  }
  return std::sqrt(squared_distance(from, corner));
}

Multipole merge(const Multipole& a, const Multipole& b, const Box& box) {
  Multipole result{.mass = a.mass + b.mass};
  const double share_of_b = result.mass > 0 ? b.mass / result.mass : 0.5;
  for (int axis = 0; axis < 3; ++axis) {
    result.centre[axis] = a.centre[axis] + share_of_b * (b.centre[axis] - a.centre[axis]);
  }
  const auto reach = [&](const Multipole& child) {
    return std::sqrt(squared_distance(result.centre, child.centre)) + child.radius;
  };
  // Without the box, the radius would grow looser with each level.
  result.radius =
      std::min(std::max(reach(a), reach(b)), distance_to_farthest_corner(result.centre, box));
  if (result.radius == 0 || result.mass == 0) return result;
  for (const Multipole* child : {&a, &b}) {
    float offset[3];
    for (int axis = 0; axis < 3; ++axis) {
      offset[axis] = (result.centre[axis] - child->centre[axis]) / result.radius;
    }
    add_moments(child->moments.data(), child->mass / result.mass, offset,
                child->radius / result.radius, result.moments.data());
  }
  return result;
}

template <class T>
T load(const std::byte* summary, int index = 0) {
  T value;
  std::memcpy(&value, summary + index * sizeof value, sizeof value);
  return value;
}

template <class T>
void store(const T& value, std::byte* summary, int index = 0) {
  std::memcpy(summary + index * sizeof value, &value, sizeof value);
}

Part merge(const Part& a, const Part& b, const Box& box) {
  if (a.points == 0 || b.points == 0) return a.points == 0 ? b : a;
  return {merge(a.multipole, b.multipole, box), a.points + b.points};
}

}  // namespace

Multipole multipole_of(std::span<const Point> points) {
  // Sums are relative to one of the points, so that identical ones get a radius of exactly zero.
  const Position& origin = points.front().position;
  double mass = 0, first_moment[3] = {}, farthest = 0;
  for (const Point& point : points) {
    mass += point.mass;
    unroll<0, 3>([&](auto a) { first_moment[a] += point.mass * (point.position[a] - origin[a]); });
  }
  Multipole result{.centre = origin, .mass = mass};
  for (int a = 0; a < 3 && mass > 0; ++a) result.centre[a] += first_moment[a] / mass;
  for (const Point& point : points) {
    farthest = std::max(farthest, squared_distance(result.centre, point.position));
  }
  result.radius = std::sqrt(farthest);
  if (result.radius > 0 && mass > 0) result.moments = moments_of(points, result);
  return result;
}

void read_parts(TreeReader& tree, int kind, std::uint64_t first, std::span<Node> nodes,
                Part* parts) {
  const std::size_t bytes = tree.summary_bytes();
  alignas(Part) std::byte stored[2 * Settings::kMostLengths * sizeof(Part)];
  EA_CHECK(nodes.size() * bytes <= sizeof stored);
  tree.read_nodes(first, nodes, stored);
  for (std::size_t i = 0; i < nodes.size(); ++i) parts[i] = load<Part>(stored + i * bytes, kind);
}

Multipole read_root(TreeReader& tree, Node& root) {
  Part whole;
  for (std::size_t kind = 0; kind * sizeof(Part) < tree.summary_bytes(); ++kind) {
    Part part;
    read_parts(tree, kind, 0, {&root, 1}, &part);
    whole = merge(whole, part, root.box);
  }
  return whole.multipole;
}

void MultipoleSummarizer::of_leaf(const Node&, std::span<const Point> points,
                                  std::byte* out) const {
  if (kinds_.count() == 1) return store(Part{multipole_of(points), points.size()}, out);
  std::vector<Point> chosen;
  for (int kind = 0; kind < kinds_.count(); ++kind) {
    chosen.clear();
    std::ranges::copy_if(points, std::back_inserter(chosen),
                         [&](const Point& point) { return kinds_.of(point.id) == kind; });
    store(chosen.empty() ? Part{} : Part{multipole_of(chosen), chosen.size()}, out, kind);
  }
}

void MultipoleSummarizer::of_parent(const Node& parent, Child first, Child second,
                                    std::byte* out) const {
  for (int kind = 0; kind < kinds_.count(); ++kind) {
    store(merge(load<Part>(first.summary, kind), load<Part>(second.summary, kind), parent.box), out,
          kind);
  }
}

TreeShape tree_shape() {
  static const MultipoleSummarizer summarizer;
  return summarizer.shape();
}

Node leaf_holding(TreeReader& tree, std::uint64_t index) {
  Node nodes[2];
  Part unused[2];
  read_parts(tree, 0, 0, {nodes, 1}, unused);
  Node node = nodes[0];
  while (!node.is_leaf()) {
    read_parts(tree, 0, node.children, nodes, unused);
    node = nodes[index >= nodes[0].points.end];
  }
  return node;
}

Point point_in(TreeReader& tree, std::uint64_t index) {
  const Node leaf = leaf_holding(tree, index);
  return join(tree.read_sources(leaf)[index - leaf.points.begin], {});
}

}  // namespace epocharray::trees::gravity
