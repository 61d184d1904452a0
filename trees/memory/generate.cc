#include "trees/generate.h"

#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>
#include <string>
#include <utility>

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
/// No two halos' limits lie in one of so many equal parts of the mass.
constexpr int kSharesOfMass = 8192;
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

bool inside_disc(double x, double y) { return x * x + y * y < 1; }

/// Marsaglia's method, for a random point of the unit disc.
Position direction_of(double x, double y) {
  const double square = x * x + y * y, scale = 2 * std::sqrt(1 - square);
  return {x * scale, y * scale, 1 - 2 * square};
}

}  // namespace

/// SplitMix64. The draws below use only arithmetic and square roots, which IEEE 754 fixes to the
/// last bit, so every machine makes the same points.
class Generator::Random {
 public:
  Random() = default;
  Random(std::uint64_t seed, std::uint64_t stream) : state_(mix(mix(seed) + stream)) {}

  double uniform() {
    state_ += 0x9e3779b97f4a7c15;
    return static_cast<std::int64_t>(mix(state_) >> 11) * 0x1p-53;
  }
  Position in_unit_cube() { return {uniform(), uniform(), uniform()}; }

  /// Draws a point of the square around the unit disc, and returns whether it is in the disc.
  bool try_disc(double& x, double& y) {
    x = 2 * uniform() - 1;
    y = 2 * uniform() - 1;
    return inside_disc(x, y);
  }

  Position direction() {
    for (double x = 0, y = 0;;) {
      if (try_disc(x, y)) return direction_of(x, y);
    }
  }

  /// The cube root of the share of a Plummer sphere's mass that lies within a random point's
  /// radius. The largest of three uniform numbers is distributed like the cube root of one.
  double enclosed_root() {
    for (;;) {
      const double first = uniform(), second = uniform();
      const double root = std::max(std::max(first, second), uniform());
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
  std::uint64_t state_ = 0;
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
  for (int part = 0; part < kSharesOfMass; ++part) {
    first_halos_.push_back(std::ranges::upper_bound(halo_limits_, 1.0 * part / kSharesOfMass) -
                           halo_limits_.begin());
  }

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

inline Position Generator::Sphere::place(double root, Position direction) const {
  const double distance = radius * root / std::sqrt(1 - root * root);
  for (int axis = 0; axis < 3; ++axis) direction[axis] = centre[axis] + distance * direction[axis];
  return direction;
}

Position Generator::Sphere::draw(Random& random, bool in_unit_cube) const {
  for (;;) {
    const double root = random.enclosed_root();
    const Position position = place(root, random.direction());
    if (!in_unit_cube || inside_unit_cube(position)) return position;
  }
}

inline double Generator::Sphere::density_at(const Position& position) const {
  const double square = radius * radius + squared_distance(position, centre);
  return mass * radius * radius / (kUnitBallVolume * square * square * std::sqrt(square));
}

inline std::size_t Generator::pick_halo(Random& random) const {
  const double share = random.uniform();
  const std::size_t first = first_halos_[static_cast<int>(share * kSharesOfMass)];
  return first + (halo_limits_[first] <= share ? 1 : 0);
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

/// One point's draws are a long chain of roots, divisions and rejections, whose branches the
/// processor can't predict. So a batch of points takes each stage together, in short loops without
/// such branches. Each point still has a stream of its own, and draws from it in the same order.
class Generator::ClusteredBatch {
 public:
  static constexpr std::size_t kMostPoints = 128;

  explicit ClusteredBatch(const Generator& generator) : generator_(generator) {}

  /// The points must have their ids. Meanwhile it prefetches the memory of the `next`.
  void draw(std::span<Point> points, std::span<const Point> next) {
    split_off_background(points);
    pick_spheres(next);
    draw_discs(in_halos_);
    place_in_spheres(points);
    std::iota(in_halos_.places.begin(), in_halos_.places.end(), 0);
    draw_discs({in_halos_.places, points.size()});
    give_velocities(points);
  }

 private:
  template <class T>
  using Column = std::array<T, kMostPoints>;

  /// Some of the batch's points.
  struct List {
    Column<std::uint16_t> places;
    std::size_t size = 0;

    void add_if(bool is_wanted, std::uint16_t place) {
      places[size] = place;
      size += is_wanted ? 1 : 0;
    }
    const std::uint16_t* begin() const { return places.data(); }
    const std::uint16_t* end() const { return begin() + size; }
  };

  void split_off_background(std::span<Point> points) {
    List background{}, in_halos{};
    for (std::size_t i = 0; i < points.size(); ++i) {
      random_[i] = Random(generator_.seed_, points[i].id);
      const bool is_background = random_[i].uniform() < kBackgroundShare;
      background.add_if(is_background, i);
      in_halos.add_if(!is_background, i);
      density_[i] = kBackgroundShare;
    }
    for (const std::size_t i : background) points[i].position = random_[i].in_unit_cube();
    in_halos_ = in_halos;
  }

  void pick_spheres(std::span<const Point> next) {
    for (const std::size_t i : in_halos_) {
      if (i < next.size()) __builtin_prefetch(&next[i]);
      Random random = random_[i];
      halo_[i] = &generator_.spheres_[generator_.pick_halo(random) * (kSubhalos + 1)];
      const auto subhalo = static_cast<int>(random.uniform() * (kSubhalos / kSubhaloShare));
      own_[i] = halo_[i] + (subhalo < kSubhalos) * (subhalo + 1);
      __builtin_prefetch(own_[i]);
      root_[i] = random.enclosed_root();
      random_[i] = random;
    }
  }

  void draw_discs(List left) {
    while (left.size > 0) {
      const std::size_t count = std::exchange(left.size, 0);
      for (std::size_t next = 0; next < count; ++next) {
        const std::uint16_t i = left.places[next];
        left.add_if(!random_[i].try_disc(x_[i], y_[i]), i);
      }
    }
  }

  void place_in_spheres(std::span<Point> points) {
    for (const std::size_t i : in_halos_) {
      points[i].position = own_[i]->place(root_[i], direction_of(x_[i], y_[i]));
    }
    for (const std::size_t i : in_halos_) {
      Position& position = points[i].position;
      if (!inside_unit_cube(position)) position = own_[i]->draw(random_[i], true);
    }
    List in_subhalos{};
    Column<double> of_halo;
    for (const std::size_t i : in_halos_) {
      of_halo[i] = halo_[i]->density_at(points[i].position);
      in_subhalos.add_if(own_[i] != halo_[i], i);
    }
    for (const std::size_t i : in_subhalos) of_halo[i] += own_[i]->density_at(points[i].position);
    for (const std::size_t i : in_halos_) density_[i] += of_halo[i];
  }

  void give_velocities(std::span<Point> points) {
    const auto count = static_cast<double>(generator_.count_);
    Column<double> volume, speed;
    for (std::size_t i = 0; i < points.size(); ++i) {
      volume[i] = 8 / (kUnitBallVolume * density_[i] * count);
    }
    for (std::size_t i = 0; i < points.size(); ++i) {
      speed[i] = kStepDistances / kClusteredTimeStep * cube_root(volume[i]);
    }
    for (std::size_t i = 0; i < points.size(); ++i) {
      points[i].velocity = scaled(direction_of(x_[i], y_[i]), speed[i]);
    }
  }

  const Generator& generator_;
  List in_halos_{};
  Column<Random> random_;
  Column<const Sphere*> halo_{}, own_{};
  Column<double> root_{}, x_{}, y_{}, density_{};
};

void Generator::fill(std::uint64_t first_id, std::span<Point> points) const {
  const auto mass = static_cast<float>(1.0 / count_);
  const auto number = [&](std::span<Point> some) {
    for (Point& point : some) point = {.id = first_id++, .mass = mass};
  };
  if (distribution_ == Distribution::clustered) {
    ClusteredBatch batch(*this);
    while (!points.empty()) {
      const std::span some = points.first(std::min(ClusteredBatch::kMostPoints, points.size()));
      points = points.subspan(some.size());
      number(some);
      batch.draw(some, points);
    }
    return;
  }
  number(points);
  for (Point& point : points) {
    Random random(seed_, point.id);
    if (distribution_ == Distribution::uniform) {
      point.position = random.in_unit_cube();
    } else {
      draw_plummer(random, point);
    }
  }
}

}  // namespace epocharray::trees
