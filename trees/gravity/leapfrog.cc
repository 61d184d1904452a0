#include "trees/gravity/leapfrog.h"

#include <fmt/format.h>
#include <boost/math/quadrature/gauss.hpp>

#include <cmath>
#include <utility>

#include "epocharray/errors.hpp"
#include "trees/motion/kick.h"

namespace epocharray::trees::gravity {
namespace {

/// The integral of dt / a^power.
double integral(const Expansion& expansion, double power, double scale_factor, double length) {
  const auto integrand = [&](double share) {
    const double a = scale_factor * std::exp(share * length);
    return 1 / (std::pow(a, power) * expansion.hubble_rate(a));
  };
  return length * boost::math::quadrature::gauss<double, 15>::integrate(integrand, 0.0, 1.0);
}

/// The longest chosen step in ln a, at the default `step_accuracy`. While the accelerations are
/// small, this keeps the error of linear growth near a part in 10,000 for each factor e of
/// expansion.
constexpr double kLongestComovingStep = 0.03;
/// The same with `Physics::follows_growth`.
constexpr double kLongestGrowingStep = 0.05;
/// Linder's index: the growing mode goes as the scale factor to the power Omega_m^this.
constexpr double kGrowthIndex = 0.55;
/// A chosen step rests on the forces of one step ago, so steps may only lengthen gradually.
constexpr double kMostGrowthOfSteps = 1.25;
constexpr double kMostGrowthOfSubsteps = 2;
/// If the goal lies beyond the end of a step by at most this share of the step, that is taken for
/// rounding, and no further step follows.
constexpr double kRounding = 1e-6;

double largest_part(const std::array<double, 3>& vector) {
  return std::max({std::abs(vector[0]), std::abs(vector[1]), std::abs(vector[2])});
}

Velocity64 after_opening_kick(const Measured& now, const Leapfrog::Step& step) {
  Velocity64 velocity = now.velocity;
  for (int axis = 0; axis < 3; ++axis) velocity[axis] += now.acceleration[axis] * step.opening_kick;
  return velocity;
}

}  // namespace

void check_finite(const Sums& sums) {
  if (!std::isfinite(sums.values[Sums::kKinetic] + sums.values[Sums::kPotential])) {
    throw UsageError("a force is too large for float32: choose other units, or a softening");
  }
}

double Expansion::hubble_rate(double scale_factor) const {
  return hubble_constant * contents.hubble_ratio(scale_factor);
}

double Expansion::kick(double scale_factor, double length) const {
  return integral(*this, 1, scale_factor, length);
}

double Expansion::drift(double scale_factor, double length) const {
  return integral(*this, 2, scale_factor, length);
}

// ---- The length of a step

double Leapfrog::length_until(double time) const {
  return sign() * (physics_->expansion ? std::log(time / state_.time) : time - state_.time);
}

bool Leapfrog::has_reached(const Goal& goal) const {
  return state_.step >= goal.steps || (goal.time && length_until(*goal.time) <= 0);
}

bool Leapfrog::has_passed(const Goal& goal) const {
  return state_.step > goal.steps || (goal.time && length_until(*goal.time) < 0);
}

double Leapfrog::steps_left(const Goal& goal) const {
  if (has_reached(goal)) return 0;
  const double length = std::max(usual_length(), std::abs(state_.last_length));
  const double by_time = goal.time ? length_until(*goal.time) / length : kInfinity;
  return std::min<double>(goal.steps - state_.step, std::max(1.0, std::ceil(by_time - kRounding)));
}

/// `length` has its sign. Fixed steps count from the start, so that rounding does not add up.
double Leapfrog::time_after(double length) const {
  if (physics_->expansion) return state_.time * std::exp(length);
  const double counted = physics_->start_time + (state_.step + 1) * length;
  const double added = state_.time + length;
  return std::abs(counted - added) <= kRounding * physics_->dt ? counted : added;
}

Leapfrog::Step Leapfrog::step_of(double wanted_length, const Goal& goal) const {
  const double left = goal.time ? length_until(*goal.time) : kInfinity;
  const bool is_last = goal.time && left <= wanted_length * (1 + kRounding);
  const double length = sign() * (is_last ? left : wanted_length);
  const double end_time = is_last ? *goal.time : time_after(length);
  if (physics_->dt == 0 && !(std::isfinite(length) && end_time != state_.time)) {
    throw UsageError(fmt::format("the accelerations ask for a step of {:g} at time {:g}: give --dt",
                                 length, state_.time));
  }
  const std::optional<Expansion>& expansion = physics_->expansion;
  if (!expansion) return {length, end_time, length / 2, length, length / 2};
  if (physics_->follows_growth) return growing_step(length, end_time);
  const double scale = physics_->momentum_scale, middle = time_after(length / 2);
  return {length, end_time, expansion->kick(state_.time, length / 2) / scale,
          expansion->drift(state_.time, length) * scale,
          expansion->kick(middle, length / 2) / scale};
}

/// In the growing mode D the forces go as D, and the momenta as a^2 dD/dt. Over one step both are
/// nearly powers of a. So each integral is weighted by its power, from where that value is known.
Leapfrog::Step Leapfrog::growing_step(double length, double end_time) const {
  const Expansion& expansion = *physics_->expansion;
  const double scale = physics_->momentum_scale, start = state_.time;
  const double middle = time_after(length / 2);
  const double ratio = expansion.contents.hubble_ratio(middle);
  const double omega = expansion.contents.omega_matter / (std::pow(middle, 3) * ratio * ratio);
  const double rate = std::pow(omega, kGrowthIndex), of_momentum = 1.5 * omega / rate;
  const auto weighted = [&](int power, double growth, double known_at, double from, double part) {
    return integral(expansion, power - growth, from, part) / std::pow(known_at, growth);
  };
  return {length, end_time, weighted(1, rate, start, start, length / 2) / scale,
          weighted(2, of_momentum, middle, start, length) * scale,
          weighted(1, rate, end_time, middle, length / 2) / scale};
}

/// The physical softening is a times the comoving softening, and the physical acceleration is 1 /
/// a^2 times the comoving one.
double Leapfrog::length_for(double steepest) const {
  const double dt = std::sqrt(2 * physics_->step_accuracy / steepest), a = state_.time;
  if (!physics_->expansion) return dt;
  const double longest = (physics_->follows_growth ? kLongestGrowingStep : kLongestComovingStep) *
                         std::sqrt(physics_->step_accuracy / Physics().step_accuracy);
  return std::min(longest, dt * std::pow(a, 1.5) * physics_->expansion->hubble_rate(a));
}

double Leapfrog::steepness_for(double length) const {
  const double a = state_.time;
  if (physics_->expansion) length /= std::pow(a, 1.5) * physics_->expansion->hubble_rate(a);
  return 2 * physics_->step_accuracy / (length * length);
}

double Leapfrog::longest_length() const {
  return std::min(length_for(0), needs_forces() ? kInfinity : kMostGrowthOfSteps * usual_length());
}

double Leapfrog::longest_split_length() const {
  const double last = std::max(std::abs(state_.last_length), state_.chosen_length);
  const bool is_free = state_.was_cut != 0 || state_.last_length == 0;
  const double growth = physics_->settings.is_part ? kMostGrowthOfSubsteps : kMostGrowthOfSteps;
  return std::min(length_for(0), is_free ? kInfinity : growth * last);
}

double Leapfrog::global_length(const Sums& sums) const {
  return std::min(length_for(sums.steepest), kMostGrowthOfSteps * state_.chosen_length);
}

void Leapfrog::pass(const Step& step, const Sums& sums, bool is_cut) {
  if (physics_->dt == 0) state_.chosen_length = global_length(sums);
  state_.was_cut = is_cut ? 1 : 0;
  pass(step);
}

void Leapfrog::pass(const Step& step) {
  ++state_.step;
  state_.time = step.end_time;
  state_.last_length = step.length;
  state_.closing_kick = step.closing_kick;
}

// ---- A pass over the forces

Settings Leapfrog::settings() const {
  Settings settings = physics_->settings;
  if (!physics_->expansion) return settings;
  for (std::size_t kind = 0; const double most : physics_->max_physical_softening) {
    settings.kinds.at(kind++).at_most = most > 0 ? most / state_.time : kInfinity;
  }
  return settings;
}

Measured Leapfrog::measure(const Point& point, const Force& force, const Settings& settings,
                           Sums& sums) const {
  const double constant = physics_->gravitational_constant * physics_->mass_scale;
  Measured now{.velocity = physics_->has_remainders ? velocity64_of(point)
                                                    : with_remainders(point.velocity, {}),
               .potential = constant * force.potential};
  auto& [v, g, potential] = now;
  for (int axis = 0; axis < 3; ++axis) {
    g[axis] = constant * force.acceleration[axis];
    v[axis] += g[axis] * state_.closing_kick;
  }
  for (int axis = 0; axis < 3; ++axis) {
    const int j = (axis + 1) % 3, k = (axis + 2) % 3;
    sums.values[Sums::kKinetic] += point.mass * v[axis] * v[axis] / 2;
    sums.values[Sums::kMomentum + axis] += point.mass * v[axis];
    sums.values[Sums::kSpin + axis] +=
        point.mass * (point.position[j] * v[k] - point.position[k] * v[j]);
  }
  sums.values[Sums::kPotential] += point.mass * potential / 2;  // Each pair counts twice.
  if (physics_->dt == 0) {
    const double size = std::sqrt(g[0] * g[0] + g[1] * g[1] + g[2] * g[2]);
    sums.steepest = std::max(sums.steepest, size / softening_of(settings, point.id));
  }
  return now;
}

Velocity Leapfrog::kicked(const Measured& now, const Step& step, std::uint64_t id) const {
  return dithered(after_opening_kick(now, step), id, state_.step);
}

Velocity64 Leapfrog::kicked64(const Measured& now, const Step& step) const {
  return rounded_to_kick(
      after_opening_kick(now, step),
      largest_part(now.acceleration) * (state_.closing_kick + step.opening_kick));
}

/// With everything inlined, a point's values and the sums stay in registers.
[[gnu::flatten]] Sums Leapfrog::kick(std::span<const Point> points, std::span<const Force> forces,
                                     const Settings& settings, const Step& step,
                                     std::span<ActivePoint> active) const {
  Sums sums;
  for (auto& [place, state] : active) {
    const Measured now = measure(points[place], forces[place], settings, sums);
    if (has_remainders()) {
      set_velocity64(state, kicked64(now, step));
    } else {
      state.velocity = kicked(now, step, points[place].id);
    }
  }
  return {sums.values, sums.steepest};
}

[[gnu::flatten]] Point Leapfrog::after_kick(const Point& point, const Force& force,
                                            const Step& step) const {
  ActivePoint active{0, state_of(point)};
  kick({&point, 1}, {&force, 1}, physics_->settings, step, {&active, 1});
  return join(source_of(point), active.state);
}

Velocity64 Leapfrog::velocity_for_output(const Measured& now, double factor) const {
  Velocity64 velocity = now.velocity;
  for (double& part : velocity) part *= factor;
  return rounded_to_kick(velocity, largest_part(now.acceleration) * state_.closing_kick * factor);
}

// ---- The totals

Totals Leapfrog::totals_of(const Sums& sums) const {
  const double a = physics_->expansion ? state_.time : 1, mass = physics_->mass_scale;
  const double peculiar = physics_->momentum_scale / a;
  Totals totals{state_.step, state_.time, state_.last_length,
                mass * peculiar * peculiar * sums.values[Sums::kKinetic],
                mass * sums.values[Sums::kPotential] / a};
  for (int axis = 0; axis < 3; ++axis) {
    totals.momentum[axis] = mass * peculiar * sums.values[Sums::kMomentum + axis];
    totals.angular_momentum[axis] = mass * peculiar * a * sums.values[Sums::kSpin + axis];
  }
  return totals;
}

/// By Layzer and Irvine, a (K + W) changes by -K da.
double Leapfrog::energy_change(const Totals& now) {
  const Totals &first = state_.first, &last = state_.last;
  const auto share = [](double change, double of) { return change / (of == 0 ? 1 : std::abs(of)); };
  if (!physics_->expansion) return share(now.energy() - first.energy(), first.energy());
  state_.kinetic_integral += (last.kinetic + now.kinetic) / 2 * (now.time - last.time);
  return share(now.time * now.energy() - first.time * first.energy() + state_.kinetic_integral,
               now.time * std::max(now.kinetic, std::abs(now.potential)));
}

bool Leapfrog::note(const Sums& sums) {
  if (needs_forces()) state_.chosen_length = length_for(sums.steepest);
  if (state_.has_totals && state_.last.step == state_.step) return false;
  Totals now = totals_of(sums);
  if (std::exchange(state_.has_totals, true)) {
    now.energy_change = energy_change(now);
  } else {
    state_.first = now;
  }
  state_.last = now;
  state_.worst_energy_change = std::max(state_.worst_energy_change, std::abs(now.energy_change));
  return true;
}

}  // namespace epocharray::trees::gravity
