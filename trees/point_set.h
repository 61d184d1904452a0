// Points in no particular order, and what becomes of those that can't be used.
#pragma once

#include "trees/layout.h"
#include "trees/passes.h"
#include "trees/point.h"

namespace epocharray::trees {

struct PointSet {
  std::string name;  ///< The names of trees that are made from it start with this.
  Layout layout;
  Array<Point> points;

  /// Collective.
  void drop() const { points.drop(); }
};

class UnusableRow : public UsageError {
 public:
  using UsageError::UsageError;
};

/// A bad row does not throw inside its phase, since the first one is to be named, and the phases
/// before it are to be undone. It is reported, and after the pass all workers clean up and throw.
bool report_unusable(Phase& phase, std::uint64_t first_row, std::span<const Point> points);
void throw_if_unusable(const PassResults& results, const std::string& origin,
                       const std::function<void()>& clean_up);

}  // namespace epocharray::trees
