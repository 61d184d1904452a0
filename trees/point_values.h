// Values of a program's own beside a tree's points and nodes. They can change from sweep to sweep,
// while the tree stays as it is. examples/installed/spanning_tree.cc uses both classes.
//
//     PointValues<float> radii(job, tree, "radii");
//     sweep(job, "find radii", tree, [&](const Batch& batch) { radii.set(batch, ...); });
//     NodeValues<float> widest(job, tree, "widest");
//     widest.refresh([&](const Node& leaf) { return std::ranges::max(radii.of(leaf.points)); },
//                    [](float a, float b) { return std::max(a, b); });
//
// A rule then prunes by `widest.of(source)`, and reads `radii.of(source.node.points)`.
#pragma once

#include "dataflow/passes/arrays.h"
#include "trees/memory/sources.h"
#include "trees/sweep.h"

namespace epocharray::trees {

/// One T for each point, in the tree's order. So a leaf's values are one short read. They start as
/// zeros, and a step or a rebuild of the tree makes them meaningless. A copy refers to the same
/// array.
template <class T>
class PointValues {
 public:
  /// Collective. It replaces any array of that name.
  PointValues(Job& job, const Tree& tree, const std::string& name)
      : array_(fresh_array<T>(job, name, tree.layout.points)) {}

  /// In a phase, on any thread.
  std::vector<T> of(Range points) const {
    std::vector<T> values(points.size());
    array_.get(points.begin, values);
    return values;
  }
  /// In a sweep, which must not read these same PointValues: a batch may be run twice.
  void set(const Batch& batch, std::span<const T> values) const {
    if (values.size() != batch.points.size() || !batch.indices.empty())
      throw UsageError(
          "PointValues::set needs a sweep's batch, and a value for each of its points");
    Phase::repeatable([&] { array_.put(batch.first, values); });
  }

  const Array<T>& array() const { return array_; }
  /// Collective.
  void drop() const { array_.drop(); }

 private:
  Array<T> array_;
};

/// One T for each node. Unlike the summaries of a Summarizer, they need no rebuild to change.
template <class T>
class NodeValues {
 public:
  using OfLeaf = std::function<T(const Node& leaf)>;
  using OfParent = std::function<T(const T& first, const T& second)>;

  /// Collective. It replaces any array of that name. The tree must outlive it.
  NodeValues(Job& job, const Tree& tree, const std::string& name)
      : job_(job),
        tree_(tree),
        name_(name),
        array_(fresh_array<T>(job, name, tree.nodes.array().size())) {}

  /// Collective. Computes all values anew, from the leaves up. It reads the nodes, but no points.
  /// The functions are called from many threads, and again after an abort.
  void refresh(const OfLeaf& of_leaf, const OfParent& of_parent) const {
    const Layout& layout = tree_.layout;
    for (Level level{of_leaf, of_parent, 0, layout.item_points}; level.done_points < layout.points;
         level.done_points = std::exchange(level.most_points, level.most_points * kGrowth)) {
      const std::uint64_t step = level.most_points;
      run_pass(job_, {.name = "refresh " + name_,
                      .schedule = Schedule::even(ceil_div(layout.points, step), layout.shards, 1),
                      .body = [&](Phase&, std::uint64_t item) {
                        Found found;
                        find_subtrees(level, 0, {item * step, (item + 1) * step}, found);
                        array_.scatter(found.indices, found.values);
                      }});
    }
  }

  /// In a later phase, on any thread. It waits if the value is not in the cache.
  T of(const Source& source) const { return of(source.index); }
  T of(std::uint64_t node) const { return array_.get(node); }

  /// Collective.
  void drop() const { array_.drop(); }

 private:
  static constexpr std::uint64_t kGrowth = 1024;

  /// One pass does the nodes of up to `most_points`. Earlier ones did those of up to `done_points`.
  struct Level {
    const OfLeaf& of_leaf;
    const OfParent& of_parent;
    std::uint64_t done_points, most_points;
  };
  struct Found {
    std::vector<std::uint64_t> indices;
    std::vector<T> values;
  };

  /// Computes the level's largest subtrees whose first point is among `starts`.
  void find_subtrees(const Level& level, std::uint64_t index, Range starts, Found& found) const {
    const Node node = tree_.nodes.get(index);
    if (node.points.end <= starts.begin || node.points.begin >= starts.end) return;
    if (node.points.size() <= level.most_points) {
      if (node.points.begin >= starts.begin) compute(level, index, found);
    } else if (!node.is_leaf()) {
      find_subtrees(level, node.children, starts, found);
      find_subtrees(level, node.children + 1, starts, found);
    }
  }

  T compute(const Level& level, std::uint64_t index, Found& found) const {
    const Node node = tree_.nodes.get(index);
    if (node.points.size() <= level.done_points) return array_.get(index);
    const T value = node.is_leaf() ? level.of_leaf(node)
                                   : level.of_parent(compute(level, node.children, found),
                                                     compute(level, node.children + 1, found));
    found.indices.push_back(index);
    found.values.push_back(value);
    return value;
  }

  Job& job_;
  const Tree& tree_;
  std::string name_;
  Array<T> array_;
};

}  // namespace epocharray::trees
