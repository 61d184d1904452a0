#include "trees/gravity/forecast.h"

#include <cmath>
#include <numbers>

#include "trees/gravity/kinds.h"
#include "trees/gravity/surroundings.h"

namespace epocharray::trees::gravity {
namespace {

/// The weight of earlier work in the present rate, each time that more is done.
constexpr double kMemory = 0.5;
/// As haloes form, the work for each factor e of expansion grows with this power of the scale
/// factor, until today. It grows by these multiples of the steps that two touching bodies need.
/// All three were fitted to the times of boxes of cold dark matter (journal/time-left.md).
constexpr double kPowerOfGrowth = 0.7;
constexpr double kGlobalGrowth = 3.5, kIndividualGrowth = 2;

}  // namespace

Forecast::Forecast(const Space& space, std::uint64_t bodies)
    : spacing_(std::cbrt(space.length(0) * space.length(1) * space.length(2) /
                         static_cast<double>(bodies))) {}

void Forecast::note(const Leapfrog& leapfrog, double work) {
  is_individual_ = work > 0;
  work = std::max(work, static_cast<double>(leapfrog.state().step));
  if (time_) {
    const double kept = work > done_ ? kMemory : 1;
    recent_work_ = kept * recent_work_ + (work - done_);
    recent_length_ = kept * recent_length_ - leapfrog.length_until(*time_);
  }
  time_ = leapfrog.state().time;
  done_ = work;
}

double Forecast::work_left(const Leapfrog& leapfrog, const Goal& goal) const {
  const double steps = leapfrog.steps_left(goal);
  if (steps == 0 || leapfrog.physics().dt != 0 || !goal.time) return steps;
  const double at_this_rate =
      is_individual_ && recent_length_ > 0
          ? leapfrog.length_until(*goal.time) * recent_work_ / recent_length_
          : steps;
  return at_this_rate + work_of_haloes(leapfrog, *goal.time);
}

double Forecast::work_of_haloes(const Leapfrog& leapfrog, double end) const {
  const Physics& physics = leapfrog.physics();
  const double start = leapfrog.state().time, last = std::min(end, 1.0);
  if (!physics.expansion || last <= start) return 0;
  // While matter dominates, a body's G m is 3 / (8 pi) x H^2 x its cubed spacing.
  const double softening = std::ranges::min(Kinds(leapfrog.settings()).lengths());
  const double steps_of_pair =
      std::sqrt(kPeakPull * 3 / (8 * std::numbers::pi) / (2 * physics.step_accuracy) *
                std::pow(spacing_ / softening, 3));
  const double then = std::pow(last, kPowerOfGrowth), now = std::pow(start, kPowerOfGrowth);
  const double integral =
      (then - now) / kPowerOfGrowth + then * std::log(end / last) - now * std::log(end / start);
  return (is_individual_ ? kIndividualGrowth : kGlobalGrowth) * steps_of_pair * integral;
}

}  // namespace epocharray::trees::gravity
