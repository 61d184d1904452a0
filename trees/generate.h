// Synthetic point sets. The clustered one defines the main job: it must never change.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "trees/point.h"

namespace epocharray::trees {

enum class Distribution {
  uniform,    ///< At rest in the unit cube.
  plummer,    ///< One Plummer sphere in equilibrium, in Hénon units.
  clustered,  ///< The main job's background, halos and subhalos, in the unit cube.
};

/// The main job's time step. It resolves the orbits in the densest subhalo that can be drawn.
inline constexpr double kClusteredTimeStep = 1e-5;

/// Throws UsageError for an unknown name.
Distribution parse_distribution(std::string_view name);

/// A point depends on the seed and its id alone, and the ids are in random spatial order. Masses
/// are equal and add up to 1, and G is 1. Thread-safe.
///
/// Clustered points move in random directions, in one time step about three times as far as their
/// 8th neighbour is away. So every region has to be sorted again after a step, and yet stays as
/// clustered as it was.
class Generator {
 public:
  Generator(Distribution distribution, std::uint64_t count, std::uint64_t seed);

  std::uint64_t count() const { return count_; }
  /// Generates the points whose ids start at `first_id`.
  void fill(std::uint64_t first_id, std::span<Point> points) const;

 private:
  class Random;
  class ClusteredBatch;
  struct Sphere {
    Position centre{};
    double radius = 0;  // Plummer's scale radius.
    double mass = 0;

    /// `root` is as from Random::enclosed_root.
    Position place(double root, Position direction) const;
    Position draw(Random& random, bool in_unit_cube) const;
    double density_at(const Position& position) const;
  };

  void make_halos();
  std::size_t pick_halo(Random& random) const;
  void draw_plummer(Random& random, Point& point) const;

  Distribution distribution_;
  std::uint64_t count_;
  std::uint64_t seed_;
  std::vector<Sphere> spheres_;  // Each halo, followed by its subhalos.
  // For each halo, the cumulative share of the mass of all halos.
  std::vector<double> halo_limits_;
  std::vector<std::uint16_t> first_halos_;  // Of each of many equal parts of that mass.
};

}  // namespace epocharray::trees
