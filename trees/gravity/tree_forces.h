// The solver at work on a tree in arrays.
#pragma once

#include "trees/gravity/solver.h"
#include "trees/sweep.h"

namespace epocharray::trees::gravity {

class JobMesh;

/// A solver for each of the worker's threads, for the batches of sweeps over one tree. In a
/// small cache, the worker's loops use fewer threads until `finish`.
class TreeForces {
 public:
  /// Collective: in a periodic box it may run the passes that make a mesh. `tree` has
  /// MultipoleSummarizer's shape. It must not change while `of` is used.
  TreeForces(Job& job, const Tree& tree, const Settings& settings, const Rotation& rotation = {});
  ~TreeForces();

  /// The force on each of the batch's points, valid until this thread's next call.
  std::span<const Force> of(const Batch& batch);
  /// What this thread's calls have done so far.
  Work work() const;
  /// Collective, after the last sweep. Drops the mesh, if there is one.
  void finish();

 private:
  struct PerThread;
  /// Of each thread.
  struct Memory {
    std::uint64_t pool_bytes = 0;
    bool is_lent = false;              ///< The pools come from the cache, and not from the heap.
    std::uint64_t reserved_bytes = 0;  ///< What the cache gives up besides, to pay for the heap.
  };

  void free_solvers();

  Job& job_;
  const Tree& tree_;
  Settings settings_;
  Rotation rotation_;
  std::unique_ptr<JobMesh> mesh_;
  Memory memory_;
  std::shared_ptr<void> thread_limit_;
  std::vector<std::unique_ptr<PerThread>> threads_;
};

/// The rotation for the step after one whose sweeps used TreeForces with the `last` rotation.
Rotation rotation_after(const Rotation& last, const PassResults& sweeps);

}  // namespace epocharray::trees::gravity
