// Forces from a mesh, and from the pairs within its reach (P3M).
#pragma once

#include "trees/gravity/kinds.h"
#include "trees/gravity/mesh/mesh.h"
#include "trees/gravity/mesh/stages.h"

namespace epocharray::trees::gravity {

/// Not thread-safe.
class MeshSolver {
 public:
  /// `tree` and its `mesh` must outlive this.
  MeshSolver(TreeReader& tree, const Mesh& mesh, const Settings& settings);

  /// `points` are points of the tree. `leaves` divide them into sets of neighbours, each in the
  /// order of node.h. Returns false, and does nothing, if they have so many neighbours that
  /// multipoles are cheaper.
  bool evaluate(std::span<const Point> points, std::span<const Range> leaves,
                std::span<Force> forces, Work& work);
  /// The force on one point of the tree, rounded as it is when its whole leaf is evaluated. Returns
  /// nothing if it has too many neighbours.
  std::optional<Force> evaluate_in_leaf(std::uint64_t index);
  /// The places among the last call's points at which strong pulls cancel. The mesh is too coarse
  /// for them, and they are too few for its sample. The mildest are left out, as long as their
  /// errors together could not matter to the call.
  std::vector<std::size_t> neutral_points();

 private:
  /// Targets that share one list of sources.
  struct TargetSet {
    Range points;
    Box box;
  };
  using Field = std::array<double, 4>;
  struct NeutralPoint {
    double ratio;  ///< The pull of nearby lumps over its acceleration.
    std::size_t place;
    auto operator<=>(const NeutralPoint&) const = default;
  };

  void add_target_sets(std::span<const Point> points, Range range);
  bool evaluate_target_sets(std::span<const Point> points, std::span<Force> forces, Work& work);
  /// Calls visit(target set, the leaves within its reach) for each set. If a call returns false,
  /// this stops and returns false.
  bool for_each_target_set(const auto& visit);
  bool descend(std::span<const TargetSet> target_sets, std::span<const NodeImage> nodes,
               const auto& visit);
  double crowding_of(const TargetSet& target_set, std::span<const NodeImage> leaves) const;
  void gather(const TargetSet& target_set, std::span<const Point> targets,
              std::span<const NodeImage> leaves);
  void solve(const TargetSet& target_set, std::span<const NodeImage> leaves,
             std::span<const Point> targets, std::span<Force> forces, Work& work);
  Field long_range(const Point& target);
  double pull_of_lumps() const;
  Field sum_in_float64(const Point& target, std::span<const NodeImage> leaves);
  float length_of(std::uint64_t id) const { return lengths_[kinds_.of(id)]; }

  TreeReader& tree_;
  const MeshStages& stages_;
  const MeshShape& shape_;
  MeshReader reader_;
  const Kinds kinds_;
  const double accuracy_;
  // The units of these, and of every Field, are the reach and the mean mass.
  double mean_mass_;
  double mean_potential_;  // The constant that the mesh and the pairs lack of the mean potential.
  std::vector<float> lengths_;
  PairLaw law_;
  std::size_t call_points_ = 0;
  std::vector<NeutralPoint> neutral_points_;

  // Scratch space, kept to reuse its memory.
  std::vector<TargetSet> target_sets_;
  FloatPoints targets_, sources_;
  Block block_;
};

}  // namespace epocharray::trees::gravity
