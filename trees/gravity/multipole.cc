#include "trees/gravity/multipole.h"

#include <cmath>
#include <cstring>

#include "base/check.h"
#include "trees/gravity/operators.h"

namespace epocharray::trees::gravity {
namespace {

/// Four points at a time, as any processor can.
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
    corner[axis] = from[axis] > box.centre()[axis] ? box.low[axis] : box.high[axis];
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

Summary load(const std::byte* stored, std::size_t bytes) {
  Summary summary;
  std::memcpy(static_cast<void*>(&summary), stored, bytes);
  return summary;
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

void read_summaries(TreeReader& tree, std::uint64_t first, std::span<Node> nodes,
                    Summary* summaries) {
  const std::size_t bytes = tree.summary_bytes();
  EA_CHECK(nodes.size() <= 2 && bytes <= sizeof(Summary));
  alignas(Summary) std::byte stored[2 * sizeof(Summary)];
  tree.read_nodes(first, nodes, stored);
  for (std::size_t i = 0; i < nodes.size(); ++i) summaries[i] = load(stored + i * bytes, bytes);
}

void MultipoleSummarizer::of_leaf(const Node&, std::span<const Point> points,
                                  std::byte* out) const {
  Summary summary{multipole_of(points)};
  if (kinds_.count() > 1 && summary.multipole.mass > 0) {
    for (const Point& point : points)
      summary.shares[kinds_.of(point.id)] += point.mass / summary.multipole.mass;
  }
  std::memcpy(out, &summary, summary_bytes());
}

void MultipoleSummarizer::of_parent(const Node& parent, Child first, Child second,
                                    std::byte* out) const {
  const Summary a = load(first.summary, summary_bytes()), b = load(second.summary, summary_bytes());
  Summary summary{merge(a.multipole, b.multipole, parent.box)};
  for (int kind = 0; kind < kinds_.count() && summary.multipole.mass > 0; ++kind) {
    summary.shares[kind] = (a.shares[kind] * a.multipole.mass + b.shares[kind] * b.multipole.mass) /
                           summary.multipole.mass;
  }
  std::memcpy(out, &summary, summary_bytes());
}

TreeShape tree_shape() {
  static const MultipoleSummarizer summarizer;
  return summarizer.shape();
}

}  // namespace epocharray::trees::gravity
