// Stored points, in no particular order.
#pragma once

#include <bit>

#include "dataflow/passes/layout.h"
#include "epocharray/job.hpp"
#include "trees/space.h"
#include "trees/stored/point_columns.h"

namespace epocharray::trees {

/// In all but the position and the velocity, flips the bits that are set in `before`. What a step
/// has only carried along becomes zeros, which take no disk. A second call undoes the first.
inline void toggle_carried(Point& point, const Point& before) {
  const auto toggle = []<class T>(T& field, const T& other) {
    using Bits = std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>;
    field = std::bit_cast<T>(std::bit_cast<Bits>(field) ^ std::bit_cast<Bits>(other));
  };
  toggle(point.id, before.id);
  toggle(point.mass, before.mass);
  toggle(point.neighbourhood, before.neighbourhood);
  toggle(point.user, before.user);
}

/// The points of a set: either an array of them, or the points before a step together with what the
/// step has changed. A handle that may be copied. Its functions are as those of an Array<Point>.
class SetPoints {
 public:
  SetPoints() = default;
  // NOLINTNEXTLINE(*-explicit-*): an array of points is a set's points.
  SetPoints(Array<Point> points) : array_(std::move(points)) {}
  /// `changes` has each point after the step, as `toggle_carried` leaves it.
  SetPoints(RawArray changes, PointColumns before)
      : array_(std::move(changes)), before_(std::move(before)) {}

  std::uint64_t size() const { return array_.size(); }
  bool is_whole() const { return !before_; }
  /// Throws UsageError unless `is_whole`.
  Array<Point> array() const;
  /// The array of the points or of their changes, which tells their homes.
  operator const RawArray&() const { return array_; }  // NOLINT(*-explicit-*)

  void get(std::uint64_t first, std::span<Point> into) const;
  void get_scattered(std::span<const Range> ranges, std::span<Point> into) const;
  void prefetch(Range range) const;
  void discard(Range range) const;
  void drop() const;

 private:
  void complete(std::uint64_t first, std::span<Point> changes) const;

  RawArray array_;
  std::optional<PointColumns> before_;
};

struct PointSet {
  std::string name;  ///< The names of trees that are made from it start with this.
  Layout layout;
  SetPoints points;
  Space space = {};

  /// Collective.
  void drop() const { points.drop(); }
};

/// A point has a coordinate that is not usable. The message names its row.
class UnusableRow : public UsageError {
 public:
  UnusableRow(const std::string& message, std::uint64_t row) : UsageError(message), row_(row) {}
  std::uint64_t row() const { return row_; }

 private:
  std::uint64_t row_;
};

}  // namespace epocharray::trees
