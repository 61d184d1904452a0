// Which bodies take which steps. It needs no job. README.md explains how a step is split.
#pragma once

#include <memory>

#include "trees/gravity/pace.h"

namespace epocharray::trees::gravity {

/// How many bodies are on each rung. It serves only to estimate costs, so rungs that are far apart
/// may share a count.
struct Census {
  static constexpr Rung kRungs = 128;
  std::array<std::int64_t, kRungs> counts{};

  static std::size_t place_of(Rung rung) { return static_cast<std::uint32_t>(rung) % kRungs; }
  void add(Rung rung) { ++counts[place_of(rung)]; }
};

/// What a pass over the forces has found.
struct Survey {
  Sums sums;
  Census census;
  double flyby = 0, floor = 0;  ///< The greatest of any Pace.
  bool is_in_memory = false;    ///< Whether the step will be taken there, and not in passes.

  void add(const Pace& pace) {
    sums.steepest = std::max({sums.steepest, pace.local, pace.flyby});
    flyby = std::max(flyby, pace.flyby);
    floor = std::max(floor, pace.floor);
  }
  void add(const Survey& other);
};

struct StepPlan {
  Leapfrog::Step step;
  /// If it is set the step is *split*, and the bodies on higher rungs are *fast*.
  std::optional<Rung> last_slow_rung = std::nullopt;
  bool is_cut = false;  ///< By the goal, or by the survey's floor.

  bool is_fast(Rung rung) const { return last_slow_rung && rung > *last_slow_rung; }
};

/// A fast body is known by its *slot*: its number among the fast bodies of that step.
using Slot = std::uint32_t;

/// The step of all bodies that makes the most progress for its cost. `leapfrog` must have noted the
/// survey's sums.
StepPlan plan_step(const Leapfrog& leapfrog, const Survey& survey, const Space& space,
                   const Goal& goal);
/// Whether that step would be split, if nothing cut it short.
bool would_split(const Leapfrog& leapfrog, const Survey& survey, const Space& space);

/// Where a fast body is at the end of a split step. Like that of a slow body, its velocity lacks
/// the step's closing kick.
struct Landing {
  Position position;
  Velocity64 velocity;
};

/// The steps that the fast bodies take among themselves, while the others take one.
class Substeps {
 public:
  /// `outer` is at the start of `whole`.
  Substeps(const Leapfrog& outer, const Leapfrog::Step& whole);

  /// A fast body that has had the outer opening kick. Its id then tells only its kind and its slot.
  Point enter(Point point, Slot slot) const;
  static Slot slot_of(const Point& point) { return static_cast<Slot>(point.id); }

  const Leapfrog& leapfrog() const { return leapfrog_; }
  bool has_ended() const { return ticks_ == kTicks; }
  StepPlan plan(const Survey& survey, const Space& space) const;
  void pass(const Leapfrog::Step& step);
  /// After the last step.
  Landing landing_of(const Point& point, const Force& force) const;

 private:
  static constexpr int kMostHalvings = 62;
  static constexpr std::uint64_t kTicks = std::uint64_t{1} << kMostHalvings;

  const std::vector<KindSoftening> outer_kinds_;
  const std::shared_ptr<const Physics> physics_;  // A copy's `leapfrog_` refers to it too.
  const Leapfrog::Step whole_;
  Leapfrog leapfrog_;
  std::uint64_t ticks_ = 0;  // How much of the whole step has passed.
  int last_halvings_ = 0;
};

}  // namespace epocharray::trees::gravity
