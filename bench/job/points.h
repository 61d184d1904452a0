// The main job's points, and what is known of them beforehand.
#pragma once

#include <optional>

#include "trees/generate.h"

namespace epocharray::bench {

/// The clustered points. The unkind ones have the same positions and velocities, but unequal masses
/// and random bits in the user's field, so that they compress no better than real data does.
class JobPoints {
 public:
  JobPoints(std::uint64_t count, std::uint64_t seed, bool unkind);

  /// The points with the ids from `first_id` on. Thread-safe.
  void fill(std::uint64_t first_id, std::span<trees::Point> points) const;
  /// Whether the point still has the mass and the user's field that it was loaded with.
  bool is_intact(const trees::Point& point) const;
  /// The digest of the exact neighbours, if an earlier version has recorded it for these points.
  std::optional<std::uint64_t> frozen_neighbour_digest() const;

 private:
  float mass_of(std::uint64_t id) const;
  std::uint64_t user_of(std::uint64_t id) const;

  trees::Generator generator_;
  std::uint64_t seed_;
  bool unkind_;
};

}  // namespace epocharray::bench
