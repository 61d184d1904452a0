// The background of a comoving run: a flat universe of matter and a cosmological constant.
#pragma once

namespace epocharray::trees::gravity {

/// With comoving positions x and p = a^2 dx/dt, the equations of motion are dx/dt = p / a^2 and
/// dp/dt = g / a, where g is the acceleration that the solver finds from x. So a kick or a drift
/// needs only an integral over the background (Quinn, Katz, Stadel and Lake 1997).
struct Expansion {
  double hubble_constant = 1;  ///< In the unit of the velocities over that of the positions.
  double omega_matter = 1;

  double hubble_rate(double scale_factor) const;
  /// The integrals of dt / a and of dt / a^2, while ln a grows by `length` from that scale factor.
  double kick(double scale_factor, double length) const;
  double drift(double scale_factor, double length) const;
};

}  // namespace epocharray::trees::gravity
