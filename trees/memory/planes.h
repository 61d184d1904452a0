// How space is cut into buckets, from a sample of the points.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "epocharray/checkout.hpp"
#include "trees/point.h"

namespace epocharray::trees {

struct SamplePoint {
  Position position;
  std::uint64_t id;
};

/// An inner node of a k-d tree with n buckets. The plane at index i, from 1 to n - 1, has the
/// buckets before i below it, and the others above. Plane 0 only leads to the root.
struct Plane {
  double coordinate = 0;
  std::uint64_t id = 0;
  std::uint64_t axis = 0;
  /// Its children below and above. Each is the index of a plane, or n plus the index of a bucket.
  std::array<std::uint32_t, 2> next{};

  /// Points that lie in the plane itself go by their id, so that even identical ones are divided.
  bool is_above(const Position& position, std::uint64_t point_id) const {
    if (position[axis] == coordinate) [[unlikely]]
      return point_id >= id;
    return position[axis] > coordinate;
  }
};

/// Returns planes that give every bucket an equal share of the sample, and reorders the sample. The
/// boxes are as close to cubes as equal shares allow, so the tree is deeper where points are
/// denser.
std::vector<Plane> choose_planes(std::span<SamplePoint> sample, std::uint64_t buckets);

/// The planes of one tree in which each leaf of `top` is replaced by a tree from `below`. The trees
/// in `below` have equally many leaves, and lie one after another.
std::vector<Plane> graft_planes(std::span<const Plane> top, std::vector<Plane> below);

/// A view of such planes as a k-d tree, whose leaves count from 0.
class PlaneTree {
 public:
  explicit PlaneTree(std::span<const Plane> planes) : planes_(planes) {}

  std::uint32_t leaves() const { return planes_.size(); }
  /// For a subtree with these two or more leaves, the first leaf of its second child.
  std::uint64_t middle(Range leaves) const;
  /// Cuts the box down to the part of it that the leaf has.
  void clip(Box& box, std::uint64_t leaf) const;

  std::uint32_t leaf_of(const Position& position, std::uint64_t id) const;
  /// `leaf_of` for many records at once, which is faster. Each has a `position` and an `id`.
  template <class Record>
  void route(std::span<const Record> points, std::span<std::uint32_t> leaves) const {
    std::ranges::fill(leaves.first(points.size()), root());
    route_on(points, leaves);
  }
  /// Like `route`, but each point starts at the child that `at` has for it, as in Plane::next.
  template <class Record>
  void route_on(std::span<const Record> points, std::span<std::uint32_t> at) const {
    descend(
        points, points.size(), [](std::size_t i) { return i; }, at);
  }
  /// Routes only the points whose indices are in `chosen`, and sets only those entries of `leaves`.
  template <class Record>
  void route_chosen(std::span<const Record> points, std::span<const std::uint32_t> chosen,
                    std::span<std::uint32_t> leaves) const {
    for (const std::uint32_t i : chosen) leaves[i] = root();
    descend(
        points, chosen.size(), [chosen](std::size_t i) { return chosen[i]; }, leaves);
  }

 private:
  std::uint32_t root() const { return planes_[0].next[0]; }

  /// Many points descend together, a level at a time and without branches, so that their loads
  /// overlap. Depths differ widely, so a point drops out of the loop when it reaches its leaf.
  template <class Record>
  void descend(std::span<const Record> points, std::size_t count, auto index_of,
               std::span<std::uint32_t> at) const {
    constexpr std::size_t kTogether = 128;
    const std::uint32_t first_leaf = leaves();
    for (std::size_t first = 0; first < count; first += kTogether) {
      const std::size_t end = std::min(first + kTogether, count);
      std::array<std::uint32_t, kTogether> descending;
      std::size_t left = 0;
      for (std::size_t i = first; i < end; ++i) {
        descending[left] = index_of(i);
        left += at[index_of(i)] < first_leaf;
      }
      while (left > 0) {
        for (const std::uint32_t i : std::span(descending).first(std::exchange(left, 0))) {
          const Plane& plane = planes_[at[i]];
          const std::uint32_t next = plane.next[plane.is_above(points[i].position, points[i].id)];
          at[i] = next;
          descending[left] = i;
          left += next < first_leaf;
        }
      }
      for (std::size_t i = first; i < end; ++i) at[index_of(i)] -= first_leaf;
    }
  }

  std::span<const Plane> planes_;
};

/// Routes as a PlaneTree does, but skips most of the descent: a grid over the planes has, for each
/// of its cells, the lowest child that holds all of the cell. It takes 128 KiB.
class PlaneGrid {
 public:
  /// `planes` must outlive this object.
  explicit PlaneGrid(std::span<const Plane> planes);

  void route(std::span<const Point> points, std::span<std::uint32_t> leaves) const;

 private:
  static constexpr int kSide = 32;
  /// Some cells, from the `first` to the `last` on each axis.
  struct Cells {
    std::array<int, 3> first{}, last{kSide - 1, kSide - 1, kSide - 1};
  };

  std::array<int, 3> cell_of(const Position& position) const;
  void fill(std::uint32_t child, const Cells& cells);
  void divide(std::uint32_t child, const Cells& cells);

  std::span<const Plane> planes_;
  Position low_{}, scale_{};
  std::vector<std::uint32_t> starts_;
};

}  // namespace epocharray::trees
