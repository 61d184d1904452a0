// What is stored with each node of a tree, so that far points can attract without being read.
#pragma once

#include "trees/gravity/indices.h"
#include "trees/node.h"

namespace epocharray::trees::gravity {

/// Some points as seen from afar.
struct Multipole {
  Position centre{};  ///< Of mass.
  double radius = 0;  ///< No point is farther from the centre.
  double mass = 0;
  std::array<float, kMoments> moments{};  ///< Dimensionless, as operators.h defines them.
};

/// Of one point or more.
Multipole multipole_of(std::span<const Point> points);

/// The most points that a leaf of the tree may hold, and also the best size. The solver makes finer
/// cells from the points when it needs them, which is cheaper than storing and fetching them.
inline constexpr std::uint32_t kPatchPoints = 256;

/// Gives every node a Multipole. No mass may be negative.
class MultipoleSummarizer : public Summarizer {
 public:
  std::size_t summary_bytes() const override { return sizeof(Multipole); }
  void of_leaf(const Node& leaf, std::span<const Point> points, std::byte* out) const override;
  void of_parent(const Node& parent, Child first, Child second, std::byte* out) const override;
};

/// The shape of the trees that the solver works on.
TreeShape tree_shape();

}  // namespace epocharray::trees::gravity
