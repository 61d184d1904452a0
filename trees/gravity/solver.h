// Softened gravity by the fast multipole method. README.md explains how it works.
#pragma once

#include <memory>
#include <vector>

#include "trees/gravity/kernels.h"
#include "trees/gravity/multipole.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees::gravity {

/// Throws UsageError if the solver can't work with these.
void validate(const Settings& settings, const Space& space = {});

/// The rotation for the next step, from the sums of those two counts of Work over all of this one.
Rotation rotation_after(const Rotation& last, double surveyed_points, double surveyed_squares);

struct Mesh;
class MeshSolver;
class Reference;

/// Computes the forces within one tree, which has MultipoleSummarizer's shape. It only reads the
/// tree, and takes about 14 MiB whatever its size and shape, or more at fine accuracies. Not
/// thread-safe: give each thread its own.
///
/// In a periodic box every image of every point attracts, and a uniform background of the opposite
/// mass repels, as in Ewald's sums. A point's potential includes that of its own images.
class Solver {
 public:
  /// The size of the solver's main buffer, which the caller may provide. With a larger one, the
  /// solver opens leaves less often. With a smaller one, it takes from the heap whatever more it
  /// needs at once. The forces are the same.
  static std::size_t memory_bytes();

  /// `tree` and any `memory` must outlive the solver. The tree must not change. This and `evaluate`
  /// throw UsageError for points whose distances or forces are beyond float32: see README.md.
  Solver(TreeReader& tree, const Settings& settings,
         InstructionSet instructions = instruction_sets().back(), std::span<std::byte> memory = {});
  ~Solver();

  /// Where a periodic box is nearly uniform, a mesh is much cheaper than multipoles. By default the
  /// solver makes a mesh in memory when it is first used. This gives it a mesh instead, which must
  /// outlive the solver. Null means that it uses no mesh.
  void set_mesh(const Mesh* mesh);

  void set_rotation(const Rotation& rotation) { rotation_ = rotation; }

  /// The forces on some consecutive points. Calls are cheapest with 10,000 to 50,000 points each,
  /// and when each one continues where the last one ended. If the reader throws, the solver can
  /// still be used.
  void evaluate(Range points, std::span<Force> forces);
  /// The same for points that are scattered. It is cheapest if they are close together.
  void evaluate_scattered(const Targets& targets, std::span<Force> forces);

  /// A hint that these points will be evaluated soon: starts to fetch what lies around them. Each
  /// call gets as far as the nodes that have arrived allow, so repeat it between evaluations.
  void expect(Range points) { kernels_->expect(points); }
  void expect_scattered(const Targets& targets) { kernels_->expect(targets); }

  const Work& work() const { return work_; }

 private:
  /// The kernels take targets of one kind at a time, so each kind gets a tree of its own.
  void evaluate_by_kind(std::span<const Point> points, const auto& index_of, float share,
                        std::span<Force> forces);
  /// The same for consecutive points. Long stretches of leaves that have one kind need no such
  /// tree.
  void evaluate_stretches(Range points, float share, std::span<Force> forces);
  /// Calls solve(a factor on the tolerance), which fills `forces`, until their error is small
  /// enough. body_at(a place of `forces`) gives the Reference::Body. The factor is at most `share`.
  void meet_accuracy(const auto& solve, float share, const auto& body_at, std::span<Force> forces);
  /// For how many calls the sample of the one that begins at that point stands, or 0 if it has
  /// none.
  std::uint64_t calls_surveyed_by(std::uint64_t index) const;
  void require_storable(const auto& body_at, std::span<const Force> forces);
  bool is_accurate(const auto& body_at, std::span<const Force> forces, std::uint64_t calls);
  /// Redoes the neutral points of the mesh's last call.
  void mend_mesh(const auto& body_at, std::span<Force> forces);
  Reference reference();

  MeshSolver* mesh_solver();

  TreeReader& tree_;
  const Settings settings_;
  const InstructionSet instructions_;
  const Kinds kinds_;
  std::uint64_t tree_points_;
  std::unique_ptr<std::byte[]> own_memory_;
  std::unique_ptr<Kernels> kernels_;
  Rotation rotation_;
  bool has_chosen_mesh_ = false;
  std::shared_ptr<const Mesh> own_mesh_;
  std::unique_ptr<MeshSolver> mesh_solver_;
  Work work_;
};

}  // namespace epocharray::trees::gravity
