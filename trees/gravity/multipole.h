// What is stored with each node of a tree, so that far points can attract without being read.
#pragma once

#include "trees/gravity/indices.h"
#include "trees/gravity/kinds.h"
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

/// What a node stores. The shares are left out of a tree whose points all have one softening
/// length.
struct Summary {
  Multipole multipole;
  KindShares shares{};
};

/// Copies one node or two of a tree that has such summaries.
void read_summaries(TreeReader& tree, std::uint64_t first, std::span<Node> nodes,
                    Summary* summaries);

/// Gives every node a Summary. No mass may be negative.
class MultipoleSummarizer : public Summarizer {
 public:
  explicit MultipoleSummarizer(const Settings& settings = {}) : kinds_(settings) {}

  /// Of the trees that the solver works on with those settings. This must outlive their builds.
  TreeShape shape() const { return {.leaf_points = kPatchPoints, .summarizer = this}; }

  std::size_t summary_bytes() const override {
    return kinds_.count() > 1 ? sizeof(Summary) : sizeof(Multipole);
  }
  void of_leaf(const Node& leaf, std::span<const Point> points, std::byte* out) const override;
  void of_parent(const Node& parent, Child first, Child second, std::byte* out) const override;

 private:
  Kinds kinds_;
};

/// The shape for points that all have one softening length.
TreeShape tree_shape();

}  // namespace epocharray::trees::gravity
