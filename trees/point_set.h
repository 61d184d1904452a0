// Points in no particular order, and how they get into an array.
//
// The functions here, and in the other headers that take a Job, are collective, run phases of their
// own, and so are called between phases. What they return is the same on every worker, also on one
// that replays the program.
#pragma once

#include "trees/buckets.h"
#include "trees/layout.h"
#include "trees/passes.h"

namespace epocharray::trees {

struct PointSet {
  std::string name;  ///< Its arrays' names, and those of trees made from it, start with this.
  Layout layout;
  Array<Point> points;
  Array<SamplePoint> sample;  ///< Taken as the points were written, for their sort to start from.

  /// `into` has `layout.samples()` places.
  void get_sample(std::span<SamplePoint> into) const;
  void drop() const;
};

/// Fills in the points from index `first` on. Called from many threads, and again after an abort.
using PointSource = std::function<void(std::uint64_t first, std::span<Point> points)>;

struct PointOrigin {
  std::string name = "the input";  ///< For messages.
  /// Throws if the source has changed. Each worker calls it after its last read of a phase.
  std::function<void()> check_unchanged = [] {};
};

/// Loads points into a new array of that name, in the source's order. If a coordinate is not
/// usable, it drops the array again and throws UnusableRow with `origin` and the first such row.
PointSet load_points(Job& job, const std::string& name, std::uint64_t count,
                     const PointSource& source, const PointOrigin& origin = {});

class UnusableRow : public UsageError {
 public:
  using UsageError::UsageError;
};

/// A bad row does not throw inside its phase, since the first one is to be named, and the phases
/// before it are to be undone. It is reported, and after the pass all workers clean up and throw.
bool report_unusable(Phase& phase, std::uint64_t first_row, std::span<const Point> points);
void throw_if_unusable(const PassResults& results, const std::string& origin,
                       const std::function<void()>& clean_up);

/// For passes that produce a PointSet: writes one item of its layout, and that item's sample.
void write_item(Phase& phase, const PointSet& set, std::uint64_t item, const PointSource& source);

/// A PointSet over `points`, with an empty sample.
PointSet make_point_set(Job& job, const std::string& name, const Layout& layout,
                        const Array<Point>& points);

}  // namespace epocharray::trees
