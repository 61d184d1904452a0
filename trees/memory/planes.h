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
/// before i below it, and the others above. Plane 0 only leads to the root.
struct Plane {
  double coordinate = 0;
  std::uint64_t id = 0;
  std::uint64_t axis = 0;
  /// What follows below it and above it: the index of a plane, or n plus that of a bucket.
  std::array<std::uint32_t, 2> next{};

  /// Points that lie in the plane itself go by their id, so that even identical ones are divided.
  bool is_above(const Position& position, std::uint64_t point_id) const {
    if (position[axis] == coordinate) [[unlikely]]
      return point_id >= id;
    return position[axis] > coordinate;
  }
};

/// Planes that give every bucket an equal share of the sample, which they reorder. The boxes are
/// as close to cubes as equal shares allow, so the tree is deeper where points are denser.
std::vector<Plane> choose_planes(std::span<SamplePoint> sample, std::uint64_t buckets);

}  // namespace epocharray::trees
