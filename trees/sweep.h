// Passes over all the points of a tree, batch by batch: where traversals run.
#pragma once

#include "dataflow/passes/pass.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// Consecutive points of the query tree, in memory. Valid during one call.
struct Batch {
  static constexpr std::uint64_t kMaxPoints = 1 << 14;

  Phase& phase;  ///< For reductions.
  std::uint64_t first =
      0;  ///< The index of points[0] in the tree's array, if they are consecutive.
  std::span<const Point> points;
  /// The tree, cut down to these points: the queries of a Traversal. Ranges index `points`. The
  /// first and the last leaf may have lost points, and their groups (node.h) are then less compact.
  std::span<const Node> nodes;
  /// The points of the next few batches that this thread expects: in this item, and in the next.
  std::array<Range, 2> upcoming{};
  /// Empty if the points are consecutive in the tree. Otherwise, which happens only in a step, the
  /// index in the tree of each point.
  std::span<const std::uint64_t> indices = {};
  /// The next batch of non-consecutive points that this thread will be given, or null.
  const Batch* upcoming_scattered = nullptr;

  /// Where the points of a sweep's batch lie in the tree.
  Range range() const { return {first, first + points.size()}; }
};

/// Called from many threads, and again after an abort. Phase::thread_index() tells the threads
/// apart. The body must hold no checkout when it returns, since a sync may come between any two
/// batches. It runs in Phase::overlap_saves.
using BatchBody = std::function<void(const Batch& batch)>;

/// Runs `body` on every batch, near its data, and saves the work every few seconds. Collective.
PassResults sweep(Job& job, const std::string& name, const Tree& tree, const BatchBody& body,
                  std::uint64_t batch_points = Batch::kMaxPoints);

/// One of the layout's items: consecutive batches that one thread goes through in order.
struct SweepItem {
  Phase& phase;
  std::uint64_t index;
  std::function<void(const BatchBody& body)> for_each_batch;
};

/// Like `sweep`, for a body that has something to do once for each item, such as writing to a
/// Shuffle.
PassResults sweep_items(Job& job, const std::string& name, const Tree& tree,
                        const std::function<void(const SweepItem& item)>& body,
                        std::uint64_t batch_points = Batch::kMaxPoints);

/// Reads a tree through the cache, for one thread. It holds a checkout of the last leaf that it
/// read, so destroy it, or call `release`, at the end of each batch.
class StoredTreeReader : public TreeReader {
 public:
  explicit StoredTreeReader(const Tree& tree, bool with_summaries = true);

  const Space& space() const override { return tree_.space; }
  std::size_t summary_bytes() const override { return summary_bytes_; }
  void read_nodes(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) override;
  std::span<const SourcePoint> read_sources(const Node& leaf) override;
  std::span<const Point> read_points(const Node& leaf) override;
  bool has_contents(const Node& node) override;
  bool request_contents(const Node& node) override;
  bool keep_subtree(const Node& node) override;
  void release() { leaf_.release(); }
  /// Holds back the requests for sources that `explore` makes, and then sends them together and in
  /// order, so that the disk can merge them.
  void request_together(const std::function<void()>& explore);

 private:
  /// Calls `test(array, range)` for each range that holds the node's children or points. Returns
  /// whether every call returned true.
  bool all_contents(const Node& node, auto test) const;

  const Tree& tree_;
  std::size_t summary_bytes_;
  bool reads_states_ = false;  // After the first `read_points`, requests fetch states too.
  std::optional<std::vector<Range>> held_requests_;
  /// The numbers, plus one, of the blocks that `keep_subtree` has used since `request_together`.
  std::array<std::uint64_t, 256> kept_blocks_{};
  Checkout<const SourcePoint> leaf_;
  std::vector<SourcePoint> straddling_leaf_;
  std::vector<Point> whole_points_;
};

}  // namespace epocharray::trees
