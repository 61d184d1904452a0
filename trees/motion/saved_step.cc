#include "trees/motion/saved_step.h"

#include "trees/passes/arrays.h"

namespace epocharray::trees {

PointSet new_moved_points(Job& job, const Tree& tree) {
  return {tree.name, tree.layout,
          fresh_array<Point>(job, tree.name + ".moved", tree.layout.points)};
}

void SavedStep::give_up_leavers() {
  if (leavers) leavers->drop();
  leavers.reset();
  if (next_buckets) next_buckets->drop_offsets();
  next_buckets.reset();
}

void SavedStep::drop_side_arrays() const {
  if (velocities) velocities->drop();
  if (leavers) leavers->drop();
}

}  // namespace epocharray::trees
