#include "trees/gravity/mesh/split.h"

#include <boost/math/quadrature/gauss.hpp>
#include <cmath>
#include <numbers>

namespace epocharray::trees::gravity {
namespace {

using std::numbers::pi;
constexpr int kTableSteps = 256;

/// The coefficients of the polynomial that equals `function` at the Chebyshev nodes in [0, 1].
template <std::size_t kCount>
std::array<double, kCount> interpolate(auto function) {
  std::array<double, kCount> nodes, differences, result{};
  for (std::size_t i = 0; i < kCount; ++i) {
    nodes[i] = (1 - std::cos(pi * (i + 0.5) / kCount)) / 2;
    differences[i] = function(nodes[i]);
  }
  for (std::size_t order = 1; order < kCount; ++order) {
    for (std::size_t i = kCount - 1; i >= order; --i) {
      differences[i] = (differences[i] - differences[i - 1]) / (nodes[i] - nodes[i - order]);
    }
  }
  for (std::size_t i = kCount; i-- > 0;) {  // Newton's form, multiplied out.
    for (std::size_t j = kCount - 1; j > 0; --j) result[j] = result[j - 1] - nodes[i] * result[j];
    result[0] = differences[i] - nodes[i] * result[0];
  }
  return result;
}

}  // namespace

Split::Split(const MeshShape& shape) : sharpness_(shape.sharpness) {
  fit_blob();
  tabulate(shape.softening / shape.reach);
}

/// With s = 1 - r^2, a pull of r P(s) is that of a density in proportion to 3 P - 2 (1 - s) P'.
void Split::fit_blob() {
  const auto density = interpolate<kDegree + 1>(
      [&](double s) { return std::cyl_bessel_i(0, sharpness_ * std::sqrt(s)); });
  for (int n = kDegree; n >= 0; --n) {
    pull_[n] = (density[n] + (n < kDegree ? 2 * (n + 1) * pull_[n + 1] : 0)) / (2 * n + 3);
  }
  const double mass = pull_[0];
  potential_[0] = 1;
  for (int n = 0; n <= kDegree; ++n) {
    pull_[n] /= mass;
    potential_[n + 1] = pull_[n] / (2 * (n + 1));
  }
}

/// The smooth part is Plummer's potential less the rest, which is integrated numerically.
void Split::tabulate(double softening) {
  using Gauss = boost::math::quadrature::gauss<double, 20>;
  const double step = sharpness_ / kTableSteps;
  table_.assign(kTableSteps + 3, 1.0);
  for (std::size_t i = 1; i < table_.size() && softening > 1e-6; ++i) {
    table_[i] = i * step * softening * std::cyl_bessel_k(1, i * step * softening);
  }
  const auto add = [&](double r, double weight) {
    const double squared = r * r + softening * softening;
    const double rest =
        weight * r * (1 / std::sqrt(squared) - polynomial_at(potential_, 1 - squared));
    rest_integral_ += 4 * pi * rest * r;
    for (std::size_t i = 1; i < table_.size(); ++i)
      table_[i] -= rest * i * step * std::sin(i * step * r);
  };
  // The panels shrink toward the softening length.
  for (double high = std::sqrt(1 - softening * softening), low; high > 0; high = low) {
    low = high > softening && softening > 1e-6 ? high / 3 : 0;
    for (std::size_t i = 0; i < Gauss::abscissa().size(); ++i) {
      for (const double side : {-1, 1}) {
        add((high + low + side * (high - low) * Gauss::abscissa()[i]) / 2,
            (high - low) * Gauss::weights()[i] / 2);
      }
    }
  }
}

double Split::transform(double k) const {
  if (k >= sharpness_) return 0;
  const double place = k / sharpness_ * kTableSteps;
  const int i = place;
  const double t = place - i, before = table_[std::abs(i - 1)], *at = &table_[i];
  const double cubic = (t + 1) * (t - 2) * ((t - 1) * at[0] - t * at[1]) / 2 +
                       t * (t - 1) * ((t + 1) * at[2] - (t - 2) * before) / 6;
  return 4 * pi * cubic / (k * k);
}

}  // namespace epocharray::trees::gravity
