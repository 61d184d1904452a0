// Steps of bodies that fit in one worker's memory, with all their substeps. They need no job.
#pragma once

#include <functional>
#include <memory>

#include "trees/gravity/rungs.h"
#include "trees/resident/threads.h"

namespace epocharray::trees::gravity {

/// The results do not depend on the number of threads. Not thread-safe.
class MemorySteps {
 public:
  /// About the most memory that it takes.
  static constexpr std::uint64_t kBytesPerBody = 400, kBytesPerThread = 12 << 20;

  using Plan = std::function<StepPlan(const Survey& survey)>;
  /// Called before the forces on that many bodies are computed. It may throw to stop the work.
  using Count = std::function<void(std::uint64_t bodies)>;

  /// It uses up to `threads` threads, the caller's among them.
  MemorySteps(const Space& space, int threads, Count count);

  /// How many threads that many bodies can keep busy.
  static std::uint64_t useful_threads(std::uint64_t bodies);

  /// Kicks and drifts the points by the step that `plan` chooses, and leaves them in another order.
  /// The step may be split if `lightest` is given, as for Pacer.
  StepPlan step(std::vector<Point>& points, const Leapfrog& leapfrog, std::optional<float> lightest,
                const Plan& plan);
  /// Takes all the `substeps`, which the points have entered. Returns their landings by slot.
  std::vector<Landing> land(std::vector<Point> points, Substeps substeps, float lightest);

 private:
  class Solution;

  /// The part of `step` that leaves the fast bodies where they are. Fills in their places.
  StepPlan move_slow(std::vector<Point>& points, const Leapfrog& leapfrog,
                     std::optional<float> lightest, const Plan& plan,
                     std::vector<std::uint32_t>& fast);

  Space space_;
  Threads threads_;
  Count count_;
  std::vector<std::unique_ptr<std::byte[]>> solver_memory_;  // For each thread.
};

}  // namespace epocharray::trees::gravity
