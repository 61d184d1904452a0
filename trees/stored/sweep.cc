#include "trees/sweep.h"

#include "trees/memory/local_tree.h"
#include "trees/stored/batch_pass.h"

namespace epocharray::trees {
namespace {

/// A failure then costs at most half of a sweep.
constexpr int kPhases = 2;
constexpr std::uint64_t kReadAheadPoints = 1 << 16;

/// Copies the part of a tree that holds a batch's points, `range`, into `nodes`. A node with only
/// one child in the range is passed over.
class Clipper {
 public:
  const Tree& tree;
  Range range;
  std::span<const Point> points;
  std::vector<Node>& nodes;

  Node clip(const Node& node) {
    if (node.is_leaf()) return clip_leaf(node);
    const Node first = tree.nodes.get(node.children);
    if (range.end <= first.points.end) return clip(first);
    const Node second = tree.nodes.get(node.children + 1);
    if (range.begin >= second.points.begin) return clip(second);

    const std::uint64_t children = nodes.size();
    nodes.resize(children + 2);
    const Node clipped_first = clip(first), clipped_second = clip(second);
    nodes[children] = clipped_first;
    nodes[children + 1] = clipped_second;
    return join_nodes(clipped_first, clipped_second, children);
  }

 private:
  Node clip_leaf(Node leaf) const {
    const std::uint64_t whole = leaf.points.size();
    leaf.points = {std::max(leaf.points.begin, range.begin) - range.begin,
                   std::min(leaf.points.end, range.end) - range.begin};
    if (leaf.points.size() == whole) return leaf;
    leaf.box = {};
    for (const Point& point : points.subspan(leaf.points.begin, leaf.points.size())) {
      leaf.box.include(point.position);
    }
    return leaf;
  }
};

/// The next kReadAheadPoints that a thread expects to work on.
std::array<Range, 2> upcoming(Range rest_of_item, Range next_item) {
  const std::uint64_t here = std::min(rest_of_item.size(), kReadAheadPoints);
  const std::uint64_t there = std::min(next_item.size(), kReadAheadPoints - here);
  return {Range{rest_of_item.begin, rest_of_item.begin + here},
          Range{next_item.begin, next_item.begin + there}};
}

void read_ahead(const Tree& tree, Range range) {
  tree.prefetch({range.begin, std::min(range.end, range.begin + kReadAheadPoints)});
}

}  // namespace

PassResults sweep(Job& job, const std::string& name, const Tree& tree, const BatchBody& body,
                  std::uint64_t batch_points) {
  BatchPass batches(job, tree, batch_points);
  return run_pass(job, batches.pass(name, [&](Phase& phase, std::uint64_t item) {
    batches.for_each_batch(phase, item, body);
  }));
}

Pass pass_over(const Tree& tree, std::string name, Schedule schedule) {
  const auto home = [&tree](std::uint64_t item) {
    return tree.points.home_of(tree.layout.item(item).begin);
  };
  const auto ahead = [&tree](std::uint64_t item) { read_ahead(tree, tree.layout.item(item)); };
  return {.name = std::move(name), .schedule = std::move(schedule), .home = home, .ahead = ahead};
}

BatchPass::BatchPass(Job& job, const Tree& tree, std::uint64_t batch_points)
    : tree_(tree), batch_points_(batch_points), expected_(job.threads()) {}

Pass BatchPass::pass(std::string name, ItemBody body) {
  const Layout& layout = tree_.layout;
  Pass pass = pass_over(tree_, std::move(name),
                        Schedule::even(layout.items(), layout.lanes, kPhases).backwards());
  pass.ahead = [this, fetch = std::move(pass.ahead)](std::uint64_t item) {
    expected_[Phase::thread_index()] = tree_.layout.item(item);
    fetch(item);
  };
  pass.body = std::move(body);
  return pass;
}

void BatchPass::for_each_batch(Phase& phase, std::uint64_t item, const BatchBody& body) {
  const Range range = tree_.layout.item(item);
  const Range next_item = std::exchange(expected_[Phase::thread_index()], {});
  std::vector<Point> points;
  std::vector<Node> nodes;
  for (std::uint64_t first = range.begin; first < range.end; first += points.size()) {
    const std::uint64_t end = std::min(first + batch_points_, range.end);
    read_ahead(tree_, {first, range.end});
    points.resize(end - first);
    tree_.get(first, points);
    nodes.assign(1, Node{});
    const Node root = Clipper{tree_, {first, end}, points, nodes}.clip(tree_.nodes.get(0));
    nodes[0] = root;
    body({phase, first, points, nodes, upcoming({end, range.end}, next_item)});
  }
}

}  // namespace epocharray::trees
