// The expanding universe of a snapshot whose coordinates are comoving.
#pragma once

#include <cmath>
#include <optional>
#include <string>

namespace epocharray::dataflow {

/// What sets the expansion of a flat universe. Dark energy makes up the rest of the density, and
/// its equation of state is w0 + wa (1 - a).
struct Contents {
  double omega_matter = 1;
  double omega_radiation = 0;
  double w0 = -1;
  double wa = 0;

  /// H / H0 at the scale factor `a`.
  double hubble_ratio(double a) const {
    const double dark_energy = std::pow(a, -3 * (1 + w0 + wa)) * std::exp(-3 * wa * (1 - a));
    return std::sqrt(omega_matter / std::pow(a, 3) + omega_radiation / std::pow(a, 4) +
                     (1 - omega_matter - omega_radiation) * dark_energy);
  }
};

struct Cosmology {
  double scale_factor = 1;
  double hubble_parameter = 1;  ///< h.
  double omega_matter = 0;
  double omega_lambda = 0;
  /// A stored velocity times the scale factor to this power is the peculiar velocity.
  double velocity_exponent = 0;
  /// H0, in the unit of the velocities over that of the positions. 0 if the units are not known.
  double hubble_constant = 0;
  double dark_energy_w0 = -1;
  double dark_energy_wa = 0;
  std::optional<double> omega_radiation = std::nullopt;  ///< Unless the header is silent on it.
  double omega_neutrinos = 0;  ///< Of massive ones, which `omega_matter` does not include.
  /// The unit of those peculiar velocities, if `velocity_exponent` is not 0 and the unit is known.
  std::string peculiar_unit = {};

  Contents contents() const {
    return {omega_matter, omega_radiation.value_or(0), dark_energy_w0, dark_energy_wa};
  }

  friend bool operator==(const Cosmology&, const Cosmology&) = default;
};

}  // namespace epocharray::dataflow
