#include "trees/sweep.h"

#include "trees/memory/local_tree.h"
#include "trees/stored/batch_pass.h"

namespace epocharray::trees {
namespace {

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

}  // namespace

PassResults sweep(Job& job, const std::string& name, const Tree& tree, const BatchBody& body,
                  std::uint64_t batch_points) {
  return sweep_items(
      job, name, tree, [&](const SweepItem& item) { item.for_each_batch(body); }, batch_points);
}

PassResults sweep_items(Job& job, const std::string& name, const Tree& tree,
                        const std::function<void(const SweepItem& item)>& body,
                        std::uint64_t batch_points) {
  const Layout& layout = tree.layout;
  BatchPass batches(job, tree, std::bind_front(&Layout::item, &layout), batch_points);
  const Schedule schedule = Schedule::even(layout.items(), layout.lanes, 1).backwards();
  return run_pass(job, batches.pass(name, schedule, [&](Phase& phase, std::uint64_t item) {
    body({phase, item, [&](const BatchBody& each) { batches.for_each_batch(phase, item, each); }});
  }));
}

BatchPass::BatchPass(Job& job, const Tree& tree, Cut cut, std::uint64_t batch_points)
    : tree_(tree), cut_(std::move(cut)), batch_points_(batch_points), expected_(job.threads()) {}

Pass BatchPass::pass(std::string name, Schedule schedule, ItemBody body) {
  const auto home = [this](std::uint64_t item) {
    const Range range = cut_(item);
    return range.empty() ? -1 : tree_.points.home_of(range.begin + range.size() / 2);
  };
  const auto ahead = [this](std::uint64_t item) { expected_[Phase::thread_index()] = item; };
  return {.name = std::move(name),
          .schedule = std::move(schedule),
          .home = home,
          .ahead = ahead,
          .body = [this, body = std::move(body)](Phase& phase, std::uint64_t item) {
            body(phase, item);
            expected_[Phase::thread_index()].reset();
          }};
}

void BatchPass::for_each_batch(Phase& phase, std::uint64_t item, const BatchBody& body) {
  Phase::overlap_saves([&] { run_batches(phase, item, body); });
}

void BatchPass::run_batches(Phase& phase, std::uint64_t item, const BatchBody& body) {
  const Range range = cut_(item);
  const Range next = next_item() ? cut_(*next_item()) : Range{};
  std::vector<Point> points;
  std::vector<Node> nodes;
  for (std::uint64_t first = range.begin; first < range.end; first += points.size()) {
    Phase::safepoint();
    const std::uint64_t end = std::min(first + batch_points_, range.end);
    const std::array<Range, 2> later = upcoming({end, range.end}, next);
    tree_.prefetch({first, later[0].end});
    tree_.prefetch(later[1]);
    points.resize(end - first);
    tree_.get(first, points);
    nodes.assign(1, Node{});
    const Node root = Clipper{tree_, {first, end}, points, nodes}.clip(tree_.nodes.get(0));
    nodes[0] = root;
    body({phase, first, points, nodes, later});
  }
}

}  // namespace epocharray::trees
