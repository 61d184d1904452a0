#include "trees/motion/kick.h"

#include "base/check.h"
#include "dataflow/passes/integers.h"

namespace epocharray::trees {
namespace {

/// The next float32 towards plus infinity.
float float_above(float value) {
  if (value == 0) return std::numeric_limits<float>::denorm_min();
  return std::bit_cast<float>(std::bit_cast<std::int32_t>(value) + (value > 0 ? 1 : -1));
}

/// The float32 above `value` if that lies more than `threshold` of the way to it from the one
/// below.
float dithered_part(double value, double threshold) {
  const auto nearest = static_cast<float>(value);
  if (nearest == value || !std::isfinite(nearest)) return nearest;
  const float below = nearest < value ? nearest : -float_above(-nearest);
  const float above = float_above(below);
  return (value - below) / (double{above} - below) <= threshold ? below : above;
}

[[gnu::always_inline]] inline void accelerate_one(const KickLaw& law, std::uint64_t id,
                                                  const Acceleration& acceleration,
                                                  PointState& state) {
  using enum KickLaw::Rounding;
  Velocity64 velocity = law.rounding == remainders
                            ? velocity64_of(state)
                            : Velocity64{state.velocity[0], state.velocity[1], state.velocity[2]};
  double largest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double g = law.scale * acceleration[axis];
    velocity[axis] += rounded_product(g, law.closing);
    velocity[axis] += rounded_product(g, law.opening);
    largest = std::max(largest, std::abs(g));
  }
  if (law.rounding == remainders) {
    set_velocity64(state, rounded_to_kick(velocity, largest * (law.closing + law.opening)));
  } else {
    state.velocity = law.rounding == nearest ? nearest_float32(velocity)
                                             : trees::dithered(velocity, id, law.step);
  }
}

}  // namespace

/// The thresholds advance by the golden ratio, which spreads them more evenly than chance would. So
/// the errors of N like kicks add up to about log N last bits, and not to the root of N.
Velocity dithered(const Velocity64& exact, std::uint64_t id, std::uint64_t step) {
  constexpr std::uint64_t kGoldenShare = 0x9e3779b97f4a7c15;  // Of 2^64.
  Velocity velocity{};
  for (int axis = 0; axis < 3; ++axis) {
    const std::uint64_t turn = mix(3 * id + axis) + step * kGoldenShare;
    velocity[axis] = dithered_part(exact[axis], static_cast<double>(turn) * 0x1p-64);
  }
  return velocity;
}

void accelerate(KickLaw law, std::span<const Point> points,
                std::span<const Acceleration> accelerations, std::span<ActivePoint> active) {
  EA_CHECK(accelerations.size() == active.size());
  for (const Acceleration* next = accelerations.data(); auto& [place, state] : active) {
    accelerate_one(law, points[place].id, *next++, state);
  }
}

}  // namespace epocharray::trees
