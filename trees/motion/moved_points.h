// Reading a tree's points as they are after a step, in a pass that rewrites them.
#pragma once

#include "trees/motion/saved_step.h"

namespace epocharray::trees {

/// Thread-safe. The tree and the step must outlive it, and the step must have velocities.
class MovedPoints {
 public:
  /// Is shown consecutive points, from the index `first` on.
  using Use = std::function<void(std::uint64_t first, std::span<const Point> points)>;

  MovedPoints(const Tree& tree, const SavedStep& step);

  /// Those that it reads.
  std::vector<RawArray> arrays() const;
  /// Fetches the start of the range.
  void prefetch(Range range) const;
  void read(Range range, const Use& use) const;
  /// Gives back the disk of a range that the pass's item has read.
  void discard(Range range, const Schedule& schedule, std::uint64_t item) const;

 private:
  const Tree& tree_;
  const Array<float>& velocities_;
  double dt_;
  std::uint64_t ahead_points_;
};

}  // namespace epocharray::trees
