// How an acceleration changes a velocity, as numbers that can be stored.
#pragma once

#include <array>
#include <cstdint>

namespace epocharray::trees {

using Acceleration = std::array<float, 3>;

/// With g = `scale` x the acceleration, a velocity v becomes (v + g x `closing`) + g x `opening`,
/// in float64. The two factors are those of the last step's closing kick, and of this step's
/// opening kick.
struct KickLaw {
  /// How that sum is stored. The values are part of the format of a log.
  enum class Rounding : std::uint64_t {
    nearest = 0,
    /// Up or down, by the point's id and `step`, so that kicks of less than the last bit add up.
    dithered = 1,
    remainders = 2  ///< As float64: see remainders.h.
  };

  double scale = 1;
  double closing = 0;
  double opening = 0;
  Rounding rounding = Rounding::nearest;
  std::uint64_t step = 0;
};

}  // namespace epocharray::trees
