#include "trees/gravity/ewald.h"

#include <cmath>
#include <complex>
#include <numbers>

namespace epocharray::trees::gravity {
namespace {

using std::numbers::pi;
using Sums = std::span<double, 4>;

/// Both of Ewald's series end where their Gaussians are exp(-kReach^2).
constexpr double kReach = 4.8;

/// For a unit mass: the depth of the potential, and the pull over the distance.
struct Pair {
  double depth = 0;
  double pull = 0;
};

Pair softened(Kernel kernel, double r, double length) {
  const double h = 2.8 * length, u = r / h;
  if (kernel == Kernel::plummer || r >= h) {
    const double s = kernel == Kernel::plummer ? std::hypot(r, length) : r;
    return s > 0 ? Pair{1 / s, 1 / (s * s * s)} : Pair{};
  }
  // Springel, Yoshida and White (2001), equations 70 and 71.
  const double u2 = u * u, u3 = u2 * u;
  if (u < 0.5) {
    return {(2.8 - 16.0 / 3 * u2 + 9.6 * u2 * u2 - 6.4 * u2 * u3) / h,
            (32.0 / 3 - 38.4 * u2 + 32 * u3) / (h * h * h)};
  }
  return {(3.2 - 1 / (15 * u) - 32.0 / 3 * u2 + 16 * u3 - 9.6 * u2 * u2 + 32.0 / 15 * u2 * u3) / h,
          (64.0 / 3 - 48 * u + 38.4 * u2 - 32.0 / 3 * u3 - 1 / (15 * u3)) / (h * h * h)};
}

/// The part of 1 / r that the waves carry: erf(alpha r) / r.
Pair long_range(double r, double alpha) {
  const double x = alpha * r, peak = 2 * alpha / std::sqrt(pi);
  if (x < 1e-3) return {peak * (1 - x * x / 3), peak * alpha * alpha * (2.0 / 3 - 0.4 * x * x)};
  const double depth = std::erf(x) / r;
  return {depth, (depth - peak * std::exp(-x * x)) / (r * r)};
}

double length_of(const Point& point, const Settings& settings) {
  double length = settings.softening;
  for (const KindSoftening& kind : settings.kinds) {
    if (point.id >= kind.first_id) length = kind.limited();
  }
  return length;
}

void add(Sums sums, double mass, Pair pair, const Position& toward) {
  for (int axis = 0; axis < 3; ++axis) sums[axis] += mass * pair.pull * toward[axis];
  sums[3] -= mass * pair.depth;
}

Position toward_nearest_image(const Position& from, const Position& to, const Space& space) {
  Position toward = space.difference(to, from);
  for (int axis = 0; axis < 3 && space.periodic(); ++axis) {
    // Across a face, shifting the coordinate at the far end keeps the last digits.
    const double length = space.length(axis), plain = to[axis] - from[axis];
    if (plain > length / 2) toward[axis] = (to[axis] - length) - from[axis];
    if (plain < -length / 2) toward[axis] = to[axis] - (from[axis] - length);
  }
  return toward;
}

/// `alpha` is chosen so that only nearest images are within reach. It is 0 in open space.
void add_nearest_images(const Point& probe, std::span<const Point> sources,
                        const Settings& settings, const Space& space, double alpha, Sums sums) {
  const double own_length = length_of(probe, settings);
  for (const Point& source : sources) {
    const Position toward = toward_nearest_image(probe.position, source.position, space);
    const double r = std::sqrt(squared_distance(toward, {}));
    if (source.id != probe.id) {
      const double length = std::max(own_length, length_of(source, settings));
      add(sums, source.mass, softened(settings.kernel, r, length), toward);
    }
    if (alpha == 0) continue;
    const Pair waves = alpha * r < kReach ? long_range(r, alpha) : Pair{1 / r, 1 / (r * r * r)};
    add(sums, -source.mass, waves, toward);
  }
}

/// The wave vectors of one half-space, out to the reach.
class Waves {
 public:
  Waves(const Space& space, double alpha) : space_(space) {
    const auto& [x, y, z] = space.lengths();
    for (int a = 0; a < 3; ++a) most_[a] = kReach * alpha * space.length(a) / pi;
    for (int i = 0; i <= most_[0]; ++i) {
      for (int j = i ? -most_[1] : 0; j <= most_[1]; ++j) {
        for (int k = i || j ? -most_[2] : 1; k <= most_[2]; ++k) {
          const Position vector{2 * pi * i / x, 2 * pi * j / y, 2 * pi * k / z};
          const double squared = squared_distance(vector, {}),
                       decay = squared / (4 * alpha * alpha);
          if (decay > kReach * kReach) continue;
          waves_.push_back({{i, j, k}, vector, 8 * pi / (x * y * z) * std::exp(-decay) / squared});
        }
      }
    }
  }

  void add_source(const Point& source) {
    for_each(source,
             [&](Wave& wave, Complex phase) { wave.density += double{source.mass} * phase; });
  }

  void add_to(const Point& probe, Sums sums) {
    for_each(probe, [&](const Wave& wave, Complex phase) {
      const Complex seen = wave.density * std::conj(phase);
      add(sums, wave.weight, {seen.real(), seen.imag()}, wave.vector);
    });
  }

 private:
  using Complex = std::complex<double>;
  struct Wave {
    std::array<int, 3> number;
    Position vector;
    double weight;
    Complex density = 0;
  };

  void for_each(const Point& point, auto visit) {
    std::vector<Complex> phases[3];
    for (int a = 0; a < 3; ++a) {
      for (int n = -most_[a]; n <= most_[a]; ++n) {
        phases[a].push_back(std::polar(1.0, 2 * pi * n * point.position[a] / space_.length(a)));
      }
    }
    for (Wave& wave : waves_) {
      const auto phase = [&](int a) { return phases[a][most_[a] + wave.number[a]]; };
      visit(wave, phase(0) * phase(1) * phase(2));
    }
  }

  const Space& space_;
  std::array<int, 3> most_;
  std::vector<Wave> waves_;
};

}  // namespace

std::vector<double> exact_forces(std::span<const Point> probes, std::span<const Point> sources,
                                 const Settings& settings, const Space& space) {
  std::vector<double> result(4 * probes.size());
  const auto sums_of = [&](std::size_t i) { return Sums(&result[4 * i], 4); };
  const double alpha = 2 * kReach / space.shortest_length();
  for (std::size_t i = 0; i < probes.size(); ++i) {
    add_nearest_images(probes[i], sources, settings, space, alpha, sums_of(i));
  }
  if (!space.periodic()) return result;

  Waves waves(space, alpha);
  double density = 0;
  for (const Point& source : sources) {
    waves.add_source(source);
    density += source.mass / (space.length(0) * space.length(1) * space.length(2));
  }
  for (std::size_t i = 0; i < probes.size(); ++i) {
    waves.add_to(probes[i], sums_of(i));
    sums_of(i)[3] += pi * density / (alpha * alpha);
  }
  return result;
}

}  // namespace epocharray::trees::gravity
