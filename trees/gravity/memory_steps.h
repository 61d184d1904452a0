// Steps of bodies that fit in one worker's memory, with all their substeps. They need no job.
#pragma once

#include <functional>
#include <memory>

#include "trees/gravity/rungs.h"

namespace epocharray::trees::gravity {

/// The results do not depend on the number of threads. Not thread-safe.
class MemorySteps {
 public:
  /// About the most memory that it takes.
  static constexpr std::uint64_t kBytesPerBody = 400, kBytesPerThread = 12 << 20;

  using Plan = std::function<StepPlan(const Survey& survey)>;
  /// Called before the forces on that many bodies are computed. It may throw to stop the work.
  using Count = std::function<void(std::uint64_t bodies)>;

  /// `lightest` is as for Rungs. It uses up to `threads` threads, the caller's among them.
  MemorySteps(const Space& space, float lightest, int threads, Count count);

  /// How many threads that many bodies can keep busy.
  static std::uint64_t useful_threads(std::uint64_t bodies);

  /// The sum of what `count` has been given.
  std::uint64_t forces() const { return forces_; }

  /// Kicks and drifts the points by the step that `plan` chooses, and leaves them in another order.
  Leapfrog::Step step(std::vector<Point>& points, const Leapfrog& leapfrog, const Plan& plan);
  /// Takes all the `substeps`, which the points have entered. Returns their landings by slot.
  std::vector<Landing> land(std::vector<Point> points, Substeps substeps);

 private:
  struct Solution {
    std::vector<Force> forces;
    std::vector<Pace> paces;
    std::vector<Rung> rungs;
  };

  /// Sorts the points, and returns their results in the new order.
  Solution solve(std::vector<Point>& points, const Leapfrog& leapfrog);

  Space space_;
  float lightest_;
  Count count_;
  std::uint64_t forces_ = 0;
  std::vector<std::unique_ptr<std::byte[]>> solver_memory_;  // For each thread.
};

}  // namespace epocharray::trees::gravity
