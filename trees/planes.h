// How space is cut into buckets, from a sample of the points.
#pragma once

#include <span>
#include <vector>

#include "trees/point.h"

namespace epocharray::trees {

struct SamplePoint {
  Position position;
  std::uint64_t id;
};

/// A fork of a k-d tree with n buckets. The plane at index i, from 1 to n - 1, has the buckets
/// before i on one side and those from i on on the other. Plane 0 only leads to the root.
struct Plane {
  double coordinate = 0;
  std::uint64_t id = 0;
  std::uint64_t axis = 0;
  /// What follows below it and above it: the index of a plane, or n plus that of a bucket.
  std::array<std::uint32_t, 2> next{};

  /// Points that lie in the plane itself go by their id, so that even identical ones are divided.
  bool is_above(const Position& position, std::uint64_t point_id) const {
    return (position[axis] > coordinate) | ((position[axis] == coordinate) & (point_id >= id));
  }
};

/// Planes that give every bucket an equal share of the sample, which they reorder. The buckets of
/// a lane form one box. Boxes are as close to cubes as equal shares allow, and consecutive ones are
/// mostly neighbours. `lane_buckets` divides `buckets`.
std::vector<Plane> choose_planes(std::span<SamplePoint> sample, std::uint64_t buckets,
                                 std::uint64_t lane_buckets);

}  // namespace epocharray::trees
