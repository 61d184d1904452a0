// The arithmetic of kick-drift-kick steps, wherever the points lie: how long each step is, what it
// does to a point, and what it conserves. It needs no job.
//
// In a comoving run every "time" is a scale factor, and the length of a step is a change of ln a.
#pragma once

#include <optional>

#include "dataflow/tables/cosmology.h"
#include "trees/gravity/settings.h"
#include "trees/remainders.h"

namespace epocharray::trees::gravity {

/// With comoving positions x and p = a^2 dx/dt, the equations of motion are dx/dt = p / a^2 and
/// dp/dt = g / a, where g is the acceleration that the solver finds from x. So a kick or a drift
/// needs only an integral over the background (Quinn, Katz, Stadel and Lake 1997).
struct Expansion {
  double hubble_constant = 1;  ///< In the unit of the velocities over that of the positions.
  dataflow::Contents contents = {};

  double hubble_rate(double scale_factor) const;
  /// The integrals of dt / a and of dt / a^2, while ln a grows by `length` from that scale factor.
  double kick(double scale_factor, double length) const;
  double drift(double scale_factor, double length) const;
};

/// What stays the same for a whole run.
struct Physics {
  Settings settings;
  /// Limits on the softening times the scale factor, one for each of `settings.kinds`; 0 for none.
  std::vector<double> max_physical_softening = {};
  double gravitational_constant = 1;
  double mass_scale = 1;  ///< A Point's mass times this is the body's.
  std::optional<Expansion> expansion = std::nullopt;
  /// With an expansion: a Point's velocity times this is the scale factor times the peculiar
  /// velocity.
  double momentum_scale = 1;

  double start_time = 0;
  bool runs_backward = false;
  /// The length of every step, without its sign. If it is 0, each step is chosen from the
  /// accelerations.
  double dt = 0;
  /// A chosen step lasts sqrt(2 x step_accuracy x softening / acceleration), for the point that
  /// needs the shortest step. This is GADGET's criterion, with its ErrTolIntAccuracy. pace.h has
  /// further limits.
  double step_accuracy = 0.025;
  /// With an expansion: the kicks and drifts allow for how forces and velocities change in the
  /// growing mode. That mode is then exact, and chosen steps may be longer while the box
  /// is nearly uniform. It is off since the steps are then not the textbook's, with which other
  /// codes are compared. `nbody` turns it on with individual steps (journal/growing-mode-steps.md).
  bool follows_growth = false;

  /// Whether the velocities are float64, with remainders in the place of each point's `user` and
  /// `neighbourhood.checksum` (remainders.h). Without them, small kicks still add up, but a
  /// velocity is right only to a few last bits of its float32. It is off only because those bytes
  /// are the caller's: turn it on, as `nbody` does, if they are 0 or `set_velocity64` has filled
  /// them. See journal/small-kicks.md.
  bool has_remainders = false;
};

/// Where to stop: at whichever comes first.
struct Goal {
  std::uint64_t steps = UINT64_MAX;
  std::optional<double> time = std::nullopt;

  friend bool operator==(const Goal&, const Goal&) = default;
};

/// The sums over all points at one time. In a comoving run, velocities are peculiar ones, and
/// energies are physical.
struct Totals {
  std::uint64_t step = 0;  ///< How many steps have been taken.
  double time = 0;
  double dt = 0;  ///< The length of the last step.
  double kinetic = 0;
  double potential = 0;
  std::array<double, 3> momentum{};
  std::array<double, 3> angular_momentum{};  ///< About the origin.
  /// The error of the integration so far, as a share of the first energy. In a comoving run it is
  /// that of the Layzer-Irvine equation, as a share of the larger of the present two energies.
  double energy_change = 0;

  double energy() const { return kinetic + potential; }
};

/// A point at the time of its position. The velocity is scaled as a Point's.
struct Measured {
  Velocity64 velocity{};
  std::array<double, 3> acceleration{};  ///< These two include G, and are comoving if the run is.
  double potential = 0;
};

/// What one pass over the forces adds up.
struct Sums {
  enum Index { kKinetic, kPotential, kMomentum, kSpin = kMomentum + 3, kCount = kSpin + 3 };
  std::array<double, kCount> values{};
  double steepest = 0;  ///< If steps are chosen: the greatest steepness (pace.h).
};

/// Throws UsageError if a force was too large.
void check_finite(const Sums& sums);

inline double softening_of(const Settings& settings, std::uint64_t id) {
  const auto after = std::ranges::upper_bound(settings.kinds, id, {}, &KindSoftening::first_id);
  return after == settings.kinds.begin() ? settings.softening : std::prev(after)->limited();
}

/// The closing kick of a step and the opening kick of the next use the same forces, so they are one
/// pass. Between passes, the velocities therefore lack the closing kick.
///
/// A step's length must be known before that pass, so it is chosen from the forces of the one
/// before. The const functions are thread-safe.
class Leapfrog {
 public:
  /// Everything that changes during a run. It is trivially copyable.
  struct State {
    std::uint64_t step = 0;
    double time = 0;
    double last_length = 0;
    double closing_kick = 0;
    double chosen_length = 0;  ///< For the next step. 0 until the first forces are known.
    bool has_totals = false;
    /// Unless it is 0, the last step was cut short, and says nothing of the next one's length.
    /// Older states have any value here.
    std::uint8_t was_cut = 0;
    Totals first, last;
    double worst_energy_change = 0;
    double kinetic_integral = 0;  ///< Over the scale factor.
  };
  /// The kicks are factors on an acceleration, and the drift is a factor on a Point's velocity.
  struct Step {
    double length, end_time, opening_kick, drift, closing_kick;
  };

  /// `physics` must outlive this object.
  explicit Leapfrog(const Physics& physics) : Leapfrog(physics, {.time = physics.start_time}) {}
  Leapfrog(const Physics& physics, const State& state) : physics_(&physics), state_(state) {}

  const Physics& physics() const { return *physics_; }
  const State& state() const { return state_; }
  bool has_remainders() const { return physics_->has_remainders; }
  bool has_reached(const Goal& goal) const;
  bool has_passed(const Goal& goal) const;
  /// An estimate, which assumes that the steps keep their present length.
  double steps_left(const Goal& goal) const;
  /// For the forces at the present time.
  Settings settings() const;

  /// Whether a pass must come before the first step, to choose its length.
  bool needs_forces() const { return physics_->dt == 0 && state_.chosen_length == 0; }
  /// Throws UsageError if its length can't be chosen.
  Step next_step(const Goal& goal) const { return step_of(usual_length(), goal); }
  /// The same for a step of that length, without its sign. It is shortened if the goal is nearer.
  Step step_of(double wanted_length, const Goal& goal) const;
  /// Negative if that time has passed.
  double length_until(double time) const;
  /// The longest step for that acceleration over softening, and the reverse.
  double length_for(double steepest) const;
  double steepness_for(double length) const;
  /// The most that the present forces may choose for a step of all points, and for one that is
  /// split (rungs.h). Steps lengthen gradually, so that weak pulls need not be searched for.
  double longest_length() const;
  double longest_split_length() const;
  /// The length that these forces choose for a step of all points.
  double global_length(const Sums& sums) const;

  /// Call it for each point in a pass over the forces. `settings` are those of that pass.
  Measured measure(const Point& point, const Force& force, const Settings& settings,
                   Sums& sums) const;
  /// The velocity for the step's drift. It is rounded up or down, by the point's id and the step's
  /// number, so that kicks of less than its last bit add up rightly.
  Velocity kicked(const Measured& now, const Step& step, std::uint64_t id) const;
  /// The same with `has_remainders`. Give it to `set_velocity64`.
  Velocity64 kicked64(const Measured& now, const Step& step) const;
  /// Measures each of the `active` points, and gives it its velocity for the step's drift.
  Sums kick(std::span<const Point> points, std::span<const Force> forces, const Settings& settings,
            const Step& step, std::span<ActivePoint> active) const;
  /// The same for one point.
  Point after_kick(const Point& point, const Force& force, const Step& step) const;
  /// The measured velocity times `factor`, without the digits that mean nothing.
  Velocity64 velocity_for_output(const Measured& now, double factor) const;

  /// Call it after each such pass. Returns whether `state().last` is new.
  bool note(const Sums& sums);
  /// Advances the state by the step. Call it after `note`, if the pass has also kicked and drifted
  /// the points.
  void pass(const Step& step, const Sums& sums, bool is_cut = false);
  /// The same without the forces, to predict the following step.
  void pass(const Step& step);

 private:
  double sign() const { return physics_->runs_backward ? -1 : 1; }
  double usual_length() const { return physics_->dt != 0 ? physics_->dt : state_.chosen_length; }
  double time_after(double length) const;
  Step growing_step(double length, double end_time) const;
  Totals totals_of(const Sums& sums) const;
  double energy_change(const Totals& now);

  const Physics* physics_;
  State state_;
};

}  // namespace epocharray::trees::gravity
