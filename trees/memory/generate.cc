#include "trees/generate.h"

#include <bit>
#include <cmath>
#include <numbers>
#include <string>

#include "dataflow/passes/integers.h"
#include "epocharray/errors.hpp"

namespace epocharray::trees {
namespace {

constexpr double kBackgroundShare = 0.05;
constexpr int kHalos = 1000;
constexpr double kSmallestHalo = 0.002;
constexpr double kLargestHalo = 0.02;
constexpr int kSubhalos = 20;
constexpr double kSubhaloShare = 0.3;
constexpr double kSubhaloScale = 1.0 / 20;
/// Plummer spheres are cut where they hold this share of their mass, at 39 scale radii.
constexpr double kEnclosedMass = 0.999;
constexpr double kHenonRadius = 3 * std::numbers::pi / 16;
constexpr double kUnitBallVolume = 4 * std::numbers::pi / 3;
/// How far a clustered point moves in a step, in expected distances to its 8th neighbour.
constexpr double kStepDistances = 3;

/// A cube root to about three digits. Unlike std::cbrt it gives the same result with every C
/// library. It divides the exponent by three, and takes one step of Newton's method.
double cube_root(double x) {
  constexpr std::uint64_t kTwoThirdsOfBias = std::uint64_t{682} << 52;
  const auto guess = std::bit_cast<double>(std::bit_cast<std::uint64_t>(x) / 3 + kTwoThirdsOfBias);
  return (2 * guess + x / (guess * guess)) / 3;
}

Velocity scaled(const Position& direction, double speed) {
  return {static_cast<float>(direction[0] * speed), static_cast<float>(direction[1] * speed),
          static_cast<float>(direction[2] * speed)};
}

bool inside_unit_cube(const Position& position) {
  return std::ranges::all_of(position, [](double x) { return x >= 0 && x < 1; });
}

}  // namespace

/// SplitMix64. The draws below use only arithmetic and square roots, which IEEE 754 fixes to the
/// last bit, so every machine makes the same points.
class Generator::Random {
 public:
  Random(std::uint64_t seed, std::uint64_t stream) : state_(mix(mix(seed) + stream)) {}

  double uniform() {
    state_ += 0x9e3779b97f4a7c15;
    return static_cast<std::int64_t>(mix(state_) >> 11) * 0x1p-53;
  }
  Position in_unit_cube() { return {uniform(), uniform(), uniform()}; }

  /// Marsaglia's method.
  Position direction() {
    for (;;) {
      const double x = 2 * uniform() - 1, y = 2 * uniform() - 1, square = x * x + y * y;
      if (square >= 1) continue;
      const double scale = 2 * std::sqrt(1 - square);
      return {x * scale, y * scale, 1 - 2 * square};
    }
  }

  /// The cube root of the share of a Plummer sphere's mass that lies within a random point's
  /// radius. The largest of three uniform numbers is distributed like the cube root of one.
  double enclosed_root() {
    for (;;) {
      const double root = std::max({uniform(), uniform(), uniform()});
      if (root * root * root < kEnclosedMass) return root;
    }
  }

  /// A speed over the escape speed, with the density q^2 (1 - q^2)^3.5 of Plummer's model.
  double speed_share() {
    constexpr double kAboveDensity = 0.0923;
    for (;;) {
      const double q = uniform(), rest = 1 - q * q;
      if (uniform() * kAboveDensity < q * q * rest * rest * rest * std::sqrt(rest)) return q;
    }
  }

 private:
  std::uint64_t state_;
};

Distribution parse_distribution(std::string_view name) {
  if (name == "uniform") return Distribution::uniform;
  if (name == "plummer") return Distribution::plummer;
  if (name == "clustered") return Distribution::clustered;
  throw UsageError("unknown distribution '" + std::string(name) +
                   "': choose uniform, plummer or clustered");
}

Generator::Generator(Distribution distribution, std::uint64_t count, std::uint64_t seed)
    : distribution_(distribution), count_(count), seed_(seed) {
  if (distribution == Distribution::plummer) spheres_ = {{.radius = kHenonRadius, .mass = 1}};
  if (distribution == Distribution::clustered) make_halos();
}

void Generator::make_halos() {
  double total = 0;
  for (int rank = 1; rank <= kHalos; ++rank) halo_limits_.push_back(total += 1.0 / rank);
  for (double& limit : halo_limits_) limit /= total;

  for (int rank = 1; rank <= kHalos; ++rank) {
    Random random(~seed_, rank);
    Sphere halo{.centre = random.in_unit_cube(), .mass = (1 - kBackgroundShare) / rank / total};
    do {  // Uniform in the logarithm.
      halo.radius = kSmallestHalo + (kLargestHalo - kSmallestHalo) * random.uniform();
    } while (random.uniform() * halo.radius > kSmallestHalo);
    spheres_.push_back({halo.centre, halo.radius, halo.mass * (1 - kSubhaloShare)});
    for (int i = 0; i < kSubhalos; ++i) {
      spheres_.push_back({halo.draw(random, true), halo.radius * kSubhaloScale,
                          halo.mass * kSubhaloShare / kSubhalos});
    }
  }
}

Position Generator::Sphere::draw(Random& random, bool in_unit_cube) const {
  for (;;) {
    const double root = random.enclosed_root();
    const double distance = radius * root / std::sqrt(1 - root * root);
    Position position = random.direction();
    for (int axis = 0; axis < 3; ++axis) position[axis] = centre[axis] + distance * position[axis];
    if (!in_unit_cube || inside_unit_cube(position)) return position;
  }
}

double Generator::Sphere::density_at(const Position& position) const {
  const double square = radius * radius + squared_distance(position, centre);
  return mass * radius * radius / (kUnitBallVolume * square * square * std::sqrt(square));
}

std::size_t Generator::pick_halo(Random& random) const {
  const double share = random.uniform();
  std::size_t halo = 0;  // A binary search without branches, which would be mispredicted.
  for (std::size_t left = kHalos; left > 1; left -= left / 2) {
    halo += (halo_limits_[halo + left / 2 - 1] <= share) * (left / 2);
  }
  return halo;
}

/// As Aarseth, Hénon and Wielen (1974) do it.
void Generator::draw_plummer(Random& random, Point& point) const {
  const Sphere& sphere = spheres_[0];
  point.position = sphere.draw(random, false);
  const double potential =
      sphere.mass / std::sqrt(sphere.radius * sphere.radius + squared_distance(point.position, {}));
  const double speed = random.speed_share() * std::sqrt(2 * potential);
  point.velocity = scaled(random.direction(), speed);
}

void Generator::draw_clustered(Random& random, Point& point) const {
  double density = kBackgroundShare;
  if (random.uniform() < kBackgroundShare) {
    point.position = random.in_unit_cube();
  } else {
    const Sphere* halo = &spheres_[pick_halo(random) * (kSubhalos + 1)];
    const auto subhalo = static_cast<int>(random.uniform() * (kSubhalos / kSubhaloShare));
    const Sphere* own = halo + (subhalo < kSubhalos) * (subhalo + 1);
    point.position = own->draw(random, true);
    density += halo->density_at(point.position) + (own != halo) * own->density_at(point.position);
  }
  const double eighth_distance = cube_root(8 / (kUnitBallVolume * density * count_));
  point.velocity =
      scaled(random.direction(), kStepDistances / kClusteredTimeStep * eighth_distance);
}

void Generator::fill(std::uint64_t first_id, std::span<Point> points) const {
  const auto mass = static_cast<float>(1.0 / count_);
  for (std::uint64_t id = first_id; Point & point : points) {
    Random random(seed_, id);
    point = {.id = id++, .mass = mass};
    switch (distribution_) {
      case Distribution::uniform:
        point.position = random.in_unit_cube();
        break;
      case Distribution::plummer:
        draw_plummer(random, point);
        break;
      case Distribution::clustered:
        draw_clustered(random, point);
        break;
    }
  }
}

}  // namespace epocharray::trees
