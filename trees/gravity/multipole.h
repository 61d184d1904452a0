// What is stored with each node of a tree, so that far points can attract without being read.
#pragma once

#include <optional>

#include "trees/gravity/indices.h"
#include "trees/gravity/kinds.h"
#include "trees/node.h"

namespace epocharray::trees::gravity {

/// Some points as seen from afar.
struct Multipole {
  Position centre{};  ///< The centre of mass.
  double radius = 0;  ///< No point is farther from the centre.
  double mass = 0;
  std::array<float, kMoments> moments{};  ///< Dimensionless, as operators.h defines them.
  /// Only in a *heap*, which is so small that the rounding of `centre` shows: from there to the
  /// true centre of mass. The moments are then about the true one.
  std::optional<Position> residual;
};

/// The largest radius of a heap, as a share of its centre's largest coordinate.
inline constexpr double kHeapSize = 0x1p-29;
/// A stored residual leaves this share of the centre's rounding.
inline constexpr double kResidualRounding = 0x1p-13;

inline double largest_coordinate(const Position& position) {
  return std::max({std::abs(position[0]), std::abs(position[1]), std::abs(position[2])});
}

/// `points` must not be empty.
Multipole multipole_of(std::span<const Point> points);
/// The same, with vectors of that width. kernels.h tells which widths exist.
template <int VectorBits>
Multipole multipole_with(std::span<const Point> points);

/// The most points that a leaf of the tree may hold, and also the best size. The solver makes finer
/// cells from the points when it needs them, which is cheaper than storing and fetching them.
inline constexpr std::uint32_t kLeafPoints = 256;

/// A node's points of one kind. A node stores a Part for each kind, so that every multipole has a
/// single softening length.
struct Part {
  Multipole multipole;
  std::uint64_t points = 0;  ///< Above the leaves it only tells whether there are any.
};

/// Copies one node or two, and their parts of that kind.
void read_parts(TreeReader& tree, int kind, std::uint64_t first, std::span<Node> nodes,
                Part* parts);
/// The multipole of all kinds.
Multipole read_root(TreeReader& tree, Node& root);

/// Gives every node its multipoles. No mass may be negative.
class MultipoleSummarizer : public Summarizer {
 public:
  explicit MultipoleSummarizer(const Settings& settings = {}) : kinds_(settings) {}

  /// The shape of a tree for the solver, with these settings. This object must outlive every build
  /// that uses the shape.
  TreeShape shape() const { return {.leaf_points = kLeafPoints, .summarizer = this}; }

  std::size_t summary_bytes() const override;
  void of_leaf(const Node& leaf, std::span<const Point> points, std::byte* out) const override;
  void of_parent(const Node& parent, Child first, Child second, std::byte* out) const override;

 private:
  Kinds kinds_;
};

/// The shape for points that all have one softening length.
TreeShape tree_shape();

/// The leaf that holds the point of that index, and that point without its state.
Node leaf_holding(TreeReader& tree, std::uint64_t index);
Point point_in(TreeReader& tree, std::uint64_t index);

}  // namespace epocharray::trees::gravity
