#include "trees/gravity/expansion.h"

#include <boost/math/quadrature/gauss.hpp>
#include <cmath>

namespace epocharray::trees::gravity {
namespace {

/// Of dt / a^power.
double integral(const Expansion& expansion, int power, double scale_factor, double length) {
  const auto integrand = [&](double share) {
    const double a = scale_factor * std::exp(share * length);
    return 1 / (std::pow(a, power) * expansion.hubble_rate(a));
  };
  return length * boost::math::quadrature::gauss<double, 15>::integrate(integrand, 0.0, 1.0);
}

}  // namespace

double Expansion::hubble_rate(double scale_factor) const {
  return hubble_constant * std::sqrt(omega_matter / std::pow(scale_factor, 3) + (1 - omega_matter));
}

double Expansion::kick(double scale_factor, double length) const {
  return integral(*this, 1, scale_factor, length);
}

double Expansion::drift(double scale_factor, double length) const {
  return integral(*this, 2, scale_factor, length);
}

}  // namespace epocharray::trees::gravity
