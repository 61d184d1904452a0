#include "trees/resident/resident_tree.h"

#include "dataflow/passes/integers.h"
#include "trees/memory/local_tree.h"

namespace epocharray::trees {
namespace {

/// A run and a bucket each fit in a core's cache.
constexpr std::uint64_t kRunRows = 1 << 13, kBucketPoints = 1 << 13;
/// Beyond these, runs and buckets grow instead, or their pieces would be too short.
constexpr std::uint64_t kMostRuns = 1024, kMostBuckets = 512;
constexpr std::uint64_t kSamplesPerBucket = 16;

}  // namespace

class ResidentTree::Reader final : public TreeReader {
 public:
  Reader(const ResidentTree& tree, Threads& threads) : tree_(tree), threads_(threads) {}

  const Space& space() const override { return tree_.space_; }
  std::size_t summary_bytes() const override { return tree_.shape_.summary_bytes(); }
  void read_nodes(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) override {
    std::copy_n(tree_.nodes_.data() + first, nodes.size(), nodes.data());
    if (const std::size_t bytes = summary_bytes(); bytes > 0)
      std::copy_n(tree_.summaries_.data() + first * bytes, nodes.size() * bytes, summaries);
  }
  std::span<const SourcePoint> read_sources(const Node& leaf) override {
    check();
    return tree_.sources().subspan(leaf.points.begin, leaf.points.size());
  }
  std::span<const Point> read_points(const Node& leaf) override {
    check();
    points_.resize(leaf.points.size());
    tree_.get(leaf.points.begin, points_);
    return points_;
  }
  bool has_contents(const Node&) override { return true; }
  bool request_contents(const Node&) override { return true; }
  bool keep_subtree(const Node&) override { return true; }

 private:
  /// A check may read the clock.
  void check() {
    constexpr std::uint64_t kLeavesPerCheck = 64;
    if (++leaves_ % kLeavesPerCheck == 0) threads_.check();
  }

  const ResidentTree& tree_;
  Threads& threads_;
  std::uint64_t leaves_ = 0;
  std::vector<Point> points_;
};

/// Puts the buckets' trees together under the planes. Empty buckets get no node.
class ResidentTree::Joiner {
 public:
  ResidentTree& tree;
  PlaneTree planes;
  std::span<const LocalTree> subtrees;
  std::span<const std::uint64_t> firsts;  ///< Of each bucket's points, and then their end.

  void join(Range buckets, std::uint64_t index) const {
    if (buckets.size() == 1) return graft(buckets.begin, index);
    const std::uint64_t middle = planes.middle(buckets);
    const Range below{buckets.begin, middle}, above{middle, buckets.end};
    if (firsts[middle] == firsts[buckets.end]) return join(below, index);
    if (firsts[middle] == firsts[buckets.begin]) return join(above, index);
    const std::uint64_t first = add_nodes(2), second = first + 1;
    join(below, first);
    join(above, second);
    std::vector<Node>& nodes = tree.nodes_;
    nodes[index] = join_nodes(nodes[first], nodes[second], first);
    if (const Summarizer* summarizer = tree.shape_.summarizer) {
      summarizer->of_parent(nodes[index], {nodes[first], summary(first)},
                            {nodes[second], summary(second)}, summary(index));
    }
  }

 private:
  std::byte* summary(std::uint64_t index) const {
    return tree.summaries_.data() + index * tree.shape_.summary_bytes();
  }

  std::uint64_t add_nodes(std::size_t count) const {
    tree.nodes_.resize(tree.nodes_.size() + count);
    tree.summaries_.resize(tree.nodes_.size() * tree.shape_.summary_bytes());
    return tree.nodes_.size() - count;
  }

  void graft(std::uint64_t bucket, std::uint64_t root) const {
    const LocalTree& subtree = subtrees[bucket];
    const std::size_t bytes = tree.shape_.summary_bytes();
    const std::uint64_t shift = add_nodes(subtree.nodes().size() - 1) - 1;
    for (std::size_t i = 0; i < subtree.nodes().size(); ++i) {
      const std::uint64_t index = i == 0 ? root : i + shift;
      Node& node = tree.nodes_[index] = subtree.nodes()[i];
      node.points = {node.points.begin + firsts[bucket], node.points.end + firsts[bucket]};
      if (!node.is_leaf()) node.children += shift;
      std::ranges::copy(subtree.summaries().subspan(i * bytes, bytes), summary(index));
    }
  }
};

ResidentTree::ResidentTree(Threads& threads, std::uint64_t rows, const ReadRows& read,
                           const Space& space, const TreeShape& shape)
    : rows_(rows), first_unusable_row_(rows), space_(space), shape_(shape) {
  const std::vector<Plane> planes = sample_planes(read);
  const std::uint64_t run_rows = std::max(kRunRows, ceil_div(rows, kMostRuns));
  const std::uint64_t runs = ceil_div(rows, run_rows);
  MemoryShuffle<Point> shuffle(rows, runs, planes.size());
  std::vector<std::vector<Point>> buffers(threads.count());
  const PlaneGrid grid(planes);
  threads.for_each(runs, [&](std::uint64_t run, int thread) {
    std::vector<Point>& points = buffers[thread];
    read_usable(read, {run * run_rows, std::min(rows, (run + 1) * run_rows)}, points);
    std::vector<std::uint32_t> buckets(points.size());
    grid.route(points, buckets);
    shuffle.add(run, points, buckets);
  });
  buffers.clear();

  sources_ = LargeBuffer<SourcePoint>(shuffle.size());
  states_ = LargeBuffer<PointState>(shuffle.size());
  std::vector<LocalTree> subtrees(planes.size());
  std::vector<std::uint64_t> firsts(planes.size() + 1, shuffle.size());
  const auto sort = [&](std::uint64_t bucket, std::uint64_t next, std::span<const Point> points) {
    firsts[bucket] = next;
    std::vector<std::uint64_t> workspace(LocalTree::kWorkspaceWords * points.size());
    subtrees[bucket].build(points, workspace, shape, [&](std::span<const Point> leaf) {
      std::ranges::transform(leaf, &sources_.span()[next], source_of);
      std::ranges::transform(leaf, &states_.span()[next], state_of);
      next += leaf.size();
    });
  };
  shuffle.for_each_bucket(threads, sort);
  nodes_.resize(1);
  summaries_.resize(shape.summary_bytes());
  Joiner{*this, PlaneTree(planes), subtrees, firsts}.join({0, planes.size()}, 0);
}

void ResidentTree::read_usable(const ReadRows& read, Range rows, std::vector<Point>& points) {
  points.resize(rows.size());
  read(rows.begin, points);
  const auto is_bad = [](const Point& point) { return !is_usable(point.position); };
  if (const auto bad = std::ranges::find_if(points, is_bad); bad != points.end()) {
    const std::uint64_t row = rows.begin + (bad - points.begin());
    std::uint64_t known = first_unusable_row_;
    while (row < known && !first_unusable_row_.compare_exchange_weak(known, row)) continue;
    std::erase_if(points, is_bad);
  }
  if (!space_.periodic()) return;
  for (Point& point : points) point.position = space_.wrap(point.position);
}

std::vector<Plane> ResidentTree::sample_planes(const ReadRows& read) {
  const auto buckets = std::clamp<std::uint64_t>(rows_ / kBucketPoints, 1, kMostBuckets);
  std::vector<SamplePoint> sample;
  std::vector<Point> picked;
  for (std::uint64_t i = 0; buckets > 1 && i < buckets * kSamplesPerBucket; ++i) {
    const std::uint64_t row = mix(i) % rows_;
    read_usable(read, {row, row + 1}, picked);
    for (const Point& point : picked) sample.push_back({point.position, point.id});
  }
  return choose_planes(sample, buckets);
}

void ResidentTree::get(std::uint64_t first, std::span<Point> into) const {
  const SourcePoint* sources = sources_.span().data() + first;
  const PointState* states = states_.span().data() + first;
  for (Point& point : into) point = join(*sources++, *states++);
}

std::vector<std::uint64_t> ResidentTree::cut(std::uint64_t most_points) const {
  std::vector<std::uint64_t> roots, stack(size() > 0 ? 1 : 0);
  while (!stack.empty()) {
    const Node& node = nodes_[stack.back()];
    if (node.is_leaf() || node.points.size() <= most_points) {
      roots.push_back(stack.back());
      stack.pop_back();
    } else {
      stack.back() = node.children + 1;
      stack.push_back(node.children);
    }
  }
  return roots;
}

void ResidentTree::for_each(Threads& threads, std::span<const std::uint64_t> roots,
                            const SubtreeBody& body) const {
  std::vector<Subtree> subtrees(threads.count());
  threads.for_each(roots.size(), [&](std::uint64_t index, int thread) {
    Subtree& subtree = subtrees[thread];
    const Range points = nodes_[roots[index]].points;
    subtree.first = points.begin;
    subtree.points.resize(points.size());
    get(points.begin, subtree.points);
    subtree.nodes.resize(1);
    copy_nodes(roots[index], 0, subtree);
    body(index, subtree, thread);
  });
}

void ResidentTree::copy_nodes(std::uint64_t from, std::uint64_t to, Subtree& subtree) const {
  Node node = nodes_[from];
  node.points = {node.points.begin - subtree.first, node.points.end - subtree.first};
  if (!node.is_leaf()) {
    const std::uint64_t children = std::exchange(node.children, subtree.nodes.size());
    subtree.nodes.resize(node.children + 2);
    copy_nodes(children, node.children, subtree);
    copy_nodes(children + 1, node.children + 1, subtree);
  }
  subtree.nodes[to] = node;
}

std::unique_ptr<TreeReader> ResidentTree::reader(Threads& threads) const {
  return std::make_unique<Reader>(*this, threads);
}

}  // namespace epocharray::trees
