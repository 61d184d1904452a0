// The distinct softening lengths of a set of points. Inside the solver, a *kind* is all points that
// have one length and limit, whatever their ids.
#pragma once

#include <span>

#include "trees/gravity/settings.h"
#include "trees/point.h"

namespace epocharray::trees::gravity {

/// The kinds are numbered by the order of their lengths and limits alone. So a tree stays valid
/// when the limits change, as long as that order does not.
class Kinds {
 public:
  /// Throws UsageError for lengths that the solver can't work with.
  explicit Kinds(const Settings& settings);

  int count() const { return lengths_.size(); }
  std::span<const double> lengths() const { return lengths_; }
  double largest() const { return std::ranges::max(lengths_); }

  /// Copies those of a leaf's `sources` that are of one kind, in the order that node.h describes.
  /// Each copy's id is replaced by the point's index in the leaf.
  void select(std::span<const SourcePoint> sources, int kind, std::vector<SourcePoint>& into) const;

  int of(std::uint64_t id) const {
    std::size_t range = 0;
    for (std::size_t i = 1; i < ranges_.size(); ++i) range += id >= ranges_[i].first_id;
    return ranges_[range].kind;
  }

 private:
  struct IdRange {
    std::uint64_t first_id;
    int kind;
  };

  std::vector<double> lengths_;
  std::vector<IdRange> ranges_;
};

}  // namespace epocharray::trees::gravity
