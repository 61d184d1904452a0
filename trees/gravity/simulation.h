// Leapfrog steps of points that attract each other, on a tree in the store.
#pragma once

#include "trees/gravity/leapfrog.h"
#include "trees/gravity/multipole.h"
#include "trees/gravity/save_clock.h"
#include "trees/sweep.h"

namespace epocharray::trees::gravity {

/// Whether a point has a mass and a velocity that can be worked with.
bool is_physical(const Point& point);

/// How the steps are chosen, unless `Physics::dt` fixes them.
enum class Stepping {
  global,  ///< All points take the step of the one that needs the shortest.
  /// Where that saves work, the points that need it divide a longer step by powers of two. It needs
  /// `Physics::has_remainders`, and overwrites each point's `kth_distance` too.
  individual
};

/// It is made to be the state of a `Job::loop`:
///
///     Simulation simulation(job, load_points(...), physics);
///     job.loop("run", {[&] { return simulation.save(); },
///                      [&](const std::string& saved) { simulation.restore(saved); },
///                      [&] { return !simulation.leapfrog().has_reached(goal); },
///                      [&] { simulation.advance(goal); }});
///
/// The functions that are not const are collective, except `restore`.
class Simulation {
 public:
  /// Called on every worker, between phases, for the start and for each step. A worker that
  /// restores a later state gets a call for the start and one for that state, and none for the
  /// steps between.
  using Report = std::function<void(const Totals& totals)>;
  /// In a sweep over `tree()`: the batch's points at the time of their positions.
  using Probe = std::function<std::vector<Measured>(const Batch& batch)>;

  /// `points` are consumed, and must all be physical. `physics` must outlive this object.
  /// Their `user` and `neighbourhood` are carried along, unless `physics.has_remainders`.
  Simulation(Job& job, LoadedPoints points, const Physics& physics, Report report = nullptr);

  const Leapfrog& leapfrog() const { return leapfrog_; }
  /// The velocities in it lack the closing kick of the last step.
  const Tree& tree();

  /// Takes some steps towards the goal, which must not have been reached. It takes no more steps
  /// than a replacement worker can reasonably replay. Bodies that fit in one worker's cache stay in
  /// its memory meanwhile. The clock then decides how many steps it takes, which changes no result.
  void advance(const Goal& goal, Stepping stepping = Stepping::global);
  /// How often the calls with `Stepping::individual` have computed the force on a point.
  std::uint64_t individual_forces() const { return kept_.forces; }
  /// Computes the forces, and so the totals, at the present time. It changes no point. `sweep_with`
  /// must probe every batch once, and return the sweep's results. By default it does only that.
  void measure(const std::function<PassResults(const Probe& probe)>& sweep_with = nullptr);

  std::string save() const;
  void restore(const std::string& saved);

 private:
  enum class Place : std::uint64_t { undecided, memory, passes };
  /// What the steps keep from one `advance` to the next.
  struct Kept {
    std::uint64_t forces = 0;
    float lightest = std::numeric_limits<float>::infinity();  ///< The least mass, once known.
    /// Whether the last forces spoke for splitting a step. An integer, so that there is no padding.
    std::uint32_t expects_split = 1;
    Place place = Place::undecided;
  };

  void choose_place();
  void advance_individually(const Goal& goal);
  /// Returns the rotation for the next step. None lasts beyond an `advance`, so none is saved.
  Rotation step(const Goal& goal, bool is_followed, Stepping stepping, const Rotation& rotation);
  void advance_in_memory(const Goal& goal, Stepping stepping);
  void note(const Sums& sums);
  void report(const Totals& totals);

  Job& job_;
  const Physics& physics_;
  Report report_;
  std::optional<std::uint64_t> reported_step_;
  Leapfrog leapfrog_;
  Kept kept_;
  const MultipoleSummarizer summarizer_;
  LoadedPoints loaded_;  // Until the tree is built.
  // At most one of these two has the bodies.
  std::optional<Tree> tree_;
  std::optional<PointSet> resident_;
  SaveClock save_clock_;
};

}  // namespace epocharray::trees::gravity
