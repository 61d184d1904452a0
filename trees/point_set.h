// Points in an array, in no particular order.
#pragma once

#include "dataflow/passes/layout.h"
#include "epocharray/job.hpp"
#include "trees/space.h"

namespace epocharray::trees {

struct PointSet {
  std::string name;  ///< The names of trees that are made from it start with this.
  Layout layout;
  Array<Point> points;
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
