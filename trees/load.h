// Bringing points into the store, which is also the first half of their sort.
//
// The functions here, and in the other headers that take a Job, are collective, run phases of their
// own, and so are called between phases. What they return is the same on every worker, also on one
// that replays the program.
#pragma once

#include <functional>
#include <memory>

#include "trees/point_set.h"

namespace epocharray::trees {

struct LoadedRuns;

/// Points that are saved in the store, half sorted. `build_tree` takes them from there.
struct LoadedPoints {
  std::shared_ptr<const LoadedRuns> contents;  ///< Opaque.

  const Space& space() const;
  /// Collective. For points that will not be built into a tree after all.
  void drop() const;
};

/// Fills in the points from index `first` on. Called from many threads, in any order, and more
/// than once for some points.
using PointSource = std::function<void(std::uint64_t first, std::span<Point> points)>;

/// Optional information about the source of a load.
struct PointOrigin {
  std::string name = "the input";  ///< For messages.
  /// Throws if the source has changed. Each worker calls it after its last read of a phase.
  std::function<void()> check_unchanged = [] {};
  /// Optional. Fetches scattered rows in one call, for a source that does that faster than one call
  /// for each row. `rows` ascend.
  std::function<void(std::span<const std::uint64_t> rows, std::span<Point> points)> pick = nullptr;
  /// The number of input rows that were left out. It is copied into the Layout.
  std::uint64_t skipped_rows = 0;
  /// Optional. The cluster that the run began with. The load is planned for that one, so that the
  /// loss of a machine does not change the tree; but not if it has grown, or its caches have
  /// shrunk.
  std::optional<ClusterSize> first_cluster;
  /// A promise that the source uses no array, and gives the same bits on every worker. It and
  /// `check_unchanged` must stay valid until the points and their first tree are dropped.
  ///
  /// The points may then get one copy, and are read again if that is lost. So they are not saved
  /// until something with two copies replaces them (docs/derived.md).
  bool can_be_read_again = false;
};

/// Reads a sample of the source, cuts space into buckets by it, and then stores every point once,
/// in arrays whose names start with `name`. If a coordinate is not usable, it drops those arrays
/// again and throws UnusableRow with the first such row. In a periodic `space` the positions are
/// wrapped.
LoadedPoints load_points(Job& job, const std::string& name, std::uint64_t count,
                         const PointSource& source, const PointOrigin& origin = {},
                         const Space& space = {});
/// Loads the points of a set in the same way, and consumes the set.
LoadedPoints load_points(Job& job, const PointSet& set);

}  // namespace epocharray::trees
