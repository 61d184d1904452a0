// A tree that lies in one process's memory, and is built and searched by all of its threads.
#pragma once

#include "trees/memory/planes.h"
#include "trees/node.h"
#include "trees/resident/storage.h"

namespace epocharray::trees {

/// A subtree, as the queries of a traversal.
struct Subtree {
  std::uint64_t first = 0;  ///< The index of points[0] in the whole tree.
  std::vector<Point> points;
  std::vector<Node> nodes;  ///< Their ranges index `points`.
};

/// It never changes, so any number of searches may run at once. Its shape does not depend on the
/// number of threads.
class ResidentTree {
 public:
  /// Fills in the points of consecutive rows. Called from many threads.
  using ReadRows = std::function<void(std::uint64_t first_row, std::span<Point> points)>;
  using SubtreeBody = std::function<void(std::size_t index, const Subtree& subtree, int thread)>;

  /// Leaves out the rows whose position is not usable, and wraps the others into the `space`.
  ResidentTree(Threads& threads, std::uint64_t rows, const ReadRows& read, const Space& space,
               const TreeShape& shape);

  std::uint64_t rows() const { return rows_; }
  std::uint64_t size() const { return sources().size(); }
  /// Equal to `rows` if none was left out.
  std::uint64_t first_unusable_row() const { return first_unusable_row_; }
  const Space& space() const { return space_; }
  /// In the order of the leaves.
  std::span<const SourcePoint> sources() const { return sources_.span(); }
  void get(std::uint64_t first, std::span<Point> into) const;

  /// The roots of the largest subtrees that are leaves or have at most so many points, in order.
  std::vector<std::uint64_t> cut(std::uint64_t most_points) const;
  void for_each(Threads& threads, std::span<const std::uint64_t> roots,
                const SubtreeBody& body) const;

  /// For one thread of a loop. It throws once that loop is to end, which ends a long traversal.
  std::unique_ptr<TreeReader> reader(Threads& threads) const;

 private:
  class Reader;
  class Joiner;

  void read_usable(const ReadRows& read, Range rows, std::vector<Point>& points);
  std::vector<Plane> sample_planes(const ReadRows& read);
  void copy_nodes(std::uint64_t from, std::uint64_t to, Subtree& subtree) const;

  std::uint64_t rows_;
  std::atomic<std::uint64_t> first_unusable_row_;
  Space space_;
  TreeShape shape_;
  LargeBuffer<SourcePoint> sources_;
  LargeBuffer<PointState> states_;
  std::vector<Node> nodes_;
  std::vector<std::byte> summaries_;
};

}  // namespace epocharray::trees
