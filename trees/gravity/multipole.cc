#include "trees/gravity/multipole.h"

#include <bit>
#include <cmath>
#include <cstring>

#include "base/check.h"
#include "trees/gravity/operators.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees::gravity {
namespace {

double distance_to_farthest_corner(const Position& from, const Box& box) {
  Position corner;
  for (int axis = 0; axis < 3; ++axis) {
    // Not by the box's centre, which may round to one of its faces.
    const double low = box.low[axis], high = box.high[axis];
    corner[axis] = from[axis] - low > high - from[axis] ? low : high;
  }
  return std::sqrt(squared_distance(from, corner));
}

/// Whether they are a heap together, and the true centres of both are known.
bool form_heap(const Multipole& a, const Multipole& b) {
  if ((a.radius > 0 && !a.residual) || (b.radius > 0 && !b.residual)) return false;
  const double size = std::sqrt(squared_distance(a.centre, b.centre)) + a.radius + b.radius;
  return size > 0 && size <= kHeapSize * largest_coordinate(a.centre);
}

Multipole merge(const Multipole& a, const Multipole& b, const Box& box) {
  Multipole result{.mass = a.mass + b.mass};
  const double share_of_b = result.mass > 0 ? b.mass / result.mass : 0.5;
  if (form_heap(a, b)) result.residual.emplace();
  const auto residual_of = [&](const Multipole& cell, int axis) {
    return result.residual && cell.residual ? (*cell.residual)[axis] : 0;
  };
  const auto between = [&](const Multipole& from, const Multipole& to, int axis) {
    return (to.centre[axis] - from.centre[axis]) +
           (residual_of(to, axis) - residual_of(from, axis));
  };
  for (int axis = 0; axis < 3; ++axis) {
    const double step = residual_of(a, axis) + share_of_b * between(a, b, axis);
    result.centre[axis] = a.centre[axis] + step;
    if (result.residual) (*result.residual)[axis] = (a.centre[axis] - result.centre[axis]) + step;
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
      offset[axis] = between(*child, result, axis) / result.radius;
    }
    add_moments(child->moments.data(), child->mass / result.mass, offset,
                child->radius / result.radius, result.moments.data());
  }
  return result;
}

struct StoredPart {
  Position centre;
  double radius, mass;
  std::array<float, kMoments> moments;
  std::uint64_t points;  // Or a HeapWord.
};

// The store compresses only records that fill rows of a multiple of 32 bytes, and at most 512.
static_assert((sizeof(Node) + sizeof(StoredPart)) % 32 == 0);

/// A heap keeps its residual in the bits that its count can spare, so that the trees of runs which
/// earlier versions have stopped are still read.
struct HeapWord {
  std::uint64_t points : 15;
  std::int64_t x : 16, y : 16, z : 16;  // In units of `residual_unit`.
  std::uint64_t is_heap : 1;
};

/// At least 2^-15 steps of float64, so half a step fits in 16 bits.
double residual_unit(const Position& centre) { return 0x1p-67 * largest_coordinate(centre); }

Part load(const std::byte* summary, int index) {
  StoredPart stored;
  std::memcpy(&stored, summary + index * sizeof stored, sizeof stored);
  Part part{{stored.centre, stored.radius, stored.mass, stored.moments}, stored.points};
  if (const auto word = std::bit_cast<HeapWord>(stored.points); word.is_heap) {
    const double unit = residual_unit(stored.centre);
    part.multipole.residual = {word.x * unit, word.y * unit, word.z * unit};
    part.points = word.points;
  }
  return part;
}

void store(const Part& part, std::byte* summary, int index = 0) {
  const auto& [centre, radius, mass, moments, residual] = part.multipole;
  StoredPart stored{centre, radius, mass, moments, part.points};
  if (const double unit = residual_unit(centre); residual && std::isnormal(unit)) {
    const auto units = [&](int axis) {
      return std::lround(part.multipole.residual->at(axis) / unit);
    };
    stored.points = std::bit_cast<std::uint64_t>(HeapWord{
        std::min<std::uint64_t>(part.points, kLeafPoints), units(0), units(1), units(2), true});
  }
  std::memcpy(summary + index * sizeof stored, &stored, sizeof stored);
}

Part merge(const Part& a, const Part& b, const Box& box) {
  if (a.points == 0 || b.points == 0) return a.points == 0 ? b : a;
  return {merge(a.multipole, b.multipole, box), a.points + b.points};
}

}  // namespace

Multipole multipole_of(std::span<const Point> points) {
#ifdef __x86_64__
  if (fastest_instruction_set() == InstructionSet::avx512) return multipole_with<512>(points);
  if (fastest_instruction_set() == InstructionSet::avx2) return multipole_with<256>(points);
#endif
  return multipole_with<128>(points);
}

void read_parts(TreeReader& tree, int kind, std::uint64_t first, std::span<Node> nodes,
                Part* parts) {
  const std::size_t bytes = tree.summary_bytes();
  alignas(StoredPart) std::byte stored[2 * Settings::kMostLengths * sizeof(StoredPart)];
  EA_CHECK(nodes.size() * bytes <= sizeof stored);
  tree.read_nodes(first, nodes, stored);
  for (std::size_t i = 0; i < nodes.size(); ++i) parts[i] = load(stored + i * bytes, kind);
}

Multipole read_root(TreeReader& tree, Node& root) {
  Part whole;
  for (std::size_t kind = 0; kind * sizeof(StoredPart) < tree.summary_bytes(); ++kind) {
    Part part;
    read_parts(tree, kind, 0, {&root, 1}, &part);
    whole = merge(whole, part, root.box);
  }
  return whole.multipole;
}

std::size_t MultipoleSummarizer::summary_bytes() const {
  return kinds_.count() * sizeof(StoredPart);
}

void MultipoleSummarizer::of_leaf(const Node&, std::span<const Point> points,
                                  std::byte* out) const {
  if (kinds_.count() == 1) return store(Part{multipole_of(points), points.size()}, out);
  std::array<std::size_t, Settings::kMostLengths> counts{};
  for (const Point& point : points) ++counts[kinds_.of(point.id)];
  std::vector<Point> chosen;
  for (int kind = 0; kind < kinds_.count(); ++kind) {
    if (counts[kind] == 0 || counts[kind] == points.size()) {
      store(counts[kind] == 0 ? Part{} : Part{multipole_of(points), points.size()}, out, kind);
      continue;
    }
    chosen.clear();
    chosen.reserve(counts[kind]);
    std::ranges::copy_if(points, std::back_inserter(chosen),
                         [&](const Point& point) { return kinds_.of(point.id) == kind; });
    store(Part{multipole_of(chosen), chosen.size()}, out, kind);
  }
}

void MultipoleSummarizer::of_parent(const Node& parent, Child first, Child second,
                                    std::byte* out) const {
  for (int kind = 0; kind < kinds_.count(); ++kind) {
    store(merge(load(first.summary, kind), load(second.summary, kind), parent.box), out, kind);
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
