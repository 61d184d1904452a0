#include "trees/sweep.h"

#include <absl/cleanup/cleanup.h>

#include "trees/memory/local_tree.h"
#include "trees/stored/batch_pass.h"

namespace epocharray::trees {
namespace {

bool is_in_one_block(const RawArray& array, Range range) {
  const std::uint64_t block = array.records_per_block();
  return range.begin % block + range.size() <= block;
}

bool is_cached(const RawArray& array, Range range) {
  return array.cached(range.begin) &&
         (is_in_one_block(array, range) || array.cached(range.end - 1));
}

/// Uses the cached blocks of a short range, so that they stay until a traversal reads them.
void touch(const RawArray& array, Range range) {
  array.read({range.begin, range.begin + 1});
  if (!is_in_one_block(array, range)) array.read({range.end - 1, range.end});
}

/// How far a thread reads ahead, and how many bytes of memory it must have for each such point.
constexpr std::uint64_t kMostPointsAhead = 1 << 16, kMemoryPerPointAhead = 512;
/// Sources are read further ahead, in long requests. Otherwise traversals would ask for many of
/// them first, as halo, a block at a time.
constexpr std::uint64_t kMostSourcesAhead = 1 << 18, kMemoryPerSourceAhead = 256;
/// For both, where little cache is left. What is read ahead takes the room of the halo in use.
constexpr std::uint64_t kScarceMemoryPerPointAhead = 1024;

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

/// The next `points` that a thread expects to work on.
std::array<Range, 2> upcoming(std::uint64_t points, Range rest_of_item, Range next_item) {
  const std::uint64_t here = std::min(rest_of_item.size(), points);
  const std::uint64_t there = std::min(next_item.size(), points - here);
  return {Range{rest_of_item.begin, rest_of_item.begin + here},
          Range{next_item.begin, next_item.begin + there}};
}

}  // namespace

StoredTreeReader::StoredTreeReader(const Tree& tree, bool with_summaries)
    : tree_(tree), summary_bytes_(with_summaries ? tree.nodes.summary_bytes() : 0) {}

void StoredTreeReader::read_nodes(std::uint64_t first, std::span<Node> nodes,
                                  std::byte* summaries) {
  tree_.nodes.get(first, nodes, summary_bytes_ > 0 ? summaries : nullptr);
}

std::span<const SourcePoint> StoredTreeReader::read_sources(const Node& leaf) {
  const Array<SourcePoint>& sources = tree_.points.sources();
  if (is_in_one_block(sources, leaf.points)) {
    leaf_ = sources.read(leaf.points);
    return leaf_.span();
  }
  straddling_leaf_.resize(leaf.points.size());
  sources.get(leaf.points.begin, straddling_leaf_);
  return straddling_leaf_;
}

std::span<const Point> StoredTreeReader::read_points(const Node& leaf) {
  reads_states_ = true;
  whole_points_.resize(leaf.points.size());
  tree_.get(leaf.points.begin, whole_points_);
  return whole_points_;
}

bool StoredTreeReader::all_contents(const Node& node, auto test) const {
  if (!node.is_leaf()) return test(tree_.nodes.array(), {node.children, node.children + 2});
  const bool has_sources = test(tree_.points.sources(), node.points);
  if (!reads_states_) return has_sources;
  const bool has_states = test(tree_.points.states(), node.points);
  const bool has_results = !tree_.neighbourhoods || test(*tree_.neighbourhoods, node.points);
  return has_sources && has_states && has_results;
}

bool StoredTreeReader::has_contents(const Node& node) { return all_contents(node, is_cached); }

bool StoredTreeReader::request_contents(const Node& node) {
  return all_contents(node, [this](const RawArray& array, Range range) {
    if (!is_cached(array, range)) {
      // A traversal will want the blocks' other nodes and leaves too.
      const Range blocks{array.block_of(range.begin).begin, array.block_of(range.end - 1).end};
      const bool is_held = held_requests_ && &array == &tree_.points.sources();
      is_held ? held_requests_->push_back(blocks) : array.prefetch(blocks);
      return false;
    }
    touch(array, range);
    return true;
  });
}

bool StoredTreeReader::keep_subtree(const Node& node) {
  const std::optional<Range> nodes = tree_.nodes.likely_records_below(tree_.buckets, node);
  if (!nodes || !is_cached(tree_.nodes.array(), *nodes)) return false;
  touch(tree_.nodes.array(), *nodes);
  const Array<SourcePoint>& sources = tree_.points.sources();
  const std::uint64_t per_block = sources.records_per_block();
  for (std::uint64_t block = node.points.begin / per_block; block * per_block < node.points.end;
       ++block) {
    std::uint64_t& kept = kept_blocks_[block % kept_blocks_.size()];
    if (kept == block + 1) continue;
    if (!sources.cached(block * per_block)) return false;
    touch(sources, {block * per_block, block * per_block + 1});
    kept = block + 1;
  }
  return true;
}

void StoredTreeReader::request_together(const std::function<void()>& explore) {
  kept_blocks_ = {};
  std::vector<Range>& requests = held_requests_.emplace();
  const absl::Cleanup stop_holding = [this] { held_requests_.reset(); };
  explore();
  if (requests.empty()) return;
  std::ranges::sort(requests, {}, &Range::begin);
  std::vector<Range> merged{requests.front()};
  for (const Range request : requests) {
    if (request.begin > merged.back().end) merged.push_back(request);
    merged.back().end = std::max(merged.back().end, request.end);
  }
  tree_.points.sources().prefetch(merged);
}

PassResults sweep(Job& job, const std::string& name, const Tree& tree, const BatchBody& body,
                  std::uint64_t batch_points) {
  return sweep_items(
      job, name, tree, [&](const SweepItem& item) { item.for_each_batch(body); }, batch_points);
}

PassResults sweep_items(Job& job, const std::string& name, const Tree& tree,
                        const std::function<void(const SweepItem& item)>& body,
                        std::uint64_t batch_points) {
  const Layout& layout = tree.layout;
  BatchPass batches(job, tree, std::bind_front(&Layout::item, &layout), BatchPass::CacheLeft::most,
                    batch_points);
  const Schedule schedule = Schedule::even(layout.items(), layout.shards, 1).backwards();
  return run_pass(job, batches.pass(name, schedule, [&](Phase& phase, std::uint64_t item) {
    body({phase, item, [&](const BatchBody& each) { batches.for_each_batch(phase, item, each); }});
  }));
}

BatchPass::BatchPass(Job& job, const Tree& tree, Cut cut, CacheLeft cache_left,
                     std::uint64_t batch_points)
    : job_(job),
      tree_(tree),
      cut_(std::move(cut)),
      cache_left_(cache_left),
      batch_points_(batch_points),
      expected_(job.threads()) {}

/// A worker that takes consecutive items finds much of each halo in its own cache. The many workers
/// of a larger machine gain more from working side by side, as they did when they wrote the points.
int BatchPass::home_of(std::uint64_t item, const Schedule& schedule) const {
  constexpr std::uint64_t kMostWorkersWithStretches = 8;
  constexpr std::uint64_t kItemsPerTurn = 2;  // For each thread.
  const Range range = cut_(item);
  const int owner = range.empty() ? -1 : tree_.points.home_of(range.begin + range.size() / 2);
  if (owner < 0 || schedule.phases() > 1) return owner;
  const Range ranks = job_.ranks_on(job_.machine_of(owner));
  // After a change of the workers, a machine's items no longer make up one shard.
  const bool has_shard = ranks.size() * schedule.shards() == std::uint64_t(job_.size());
  const Layout& layout = tree_.layout;
  const bool takes_turns = cache_left_ == CacheLeft::little && layout.exceeds_caches(sizeof(Point));
  if (!has_shard || (!takes_turns && ranks.size() > kMostWorkersWithStretches)) return owner;
  const std::uint64_t turn_items =
      takes_turns ? kItemsPerTurn * ceil_div(layout.threads(), layout.workers) : UINT64_MAX;
  return static_cast<int>(ranks.begin + schedule.worker_of(item, ranks.size(), turn_items));
}

Pass BatchPass::pass(std::string name, Schedule schedule, ItemBody body) {
  const auto home = [this, schedule](std::uint64_t item) { return home_of(item, schedule); };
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
  const auto affordable = [&](std::uint64_t bytes_per_point) {
    return tree_.layout.thread_bytes /
           (cache_left_ == CacheLeft::little ? kScarceMemoryPerPointAhead : bytes_per_point);
  };
  const std::uint64_t points_ahead =
      std::clamp(affordable(kMemoryPerPointAhead), Batch::kMaxPoints, kMostPointsAhead);
  const std::uint64_t sources_ahead =
      std::min(affordable(kMemoryPerSourceAhead), kMostSourcesAhead);
  std::vector<Point> points;
  std::vector<Node> nodes;
  for (std::uint64_t first = range.begin; first < range.end; first += points.size()) {
    Phase::safepoint();
    const std::uint64_t end = std::min(first + batch_points_, range.end);
    const std::array<Range, 2> later = upcoming(points_ahead, {end, range.end}, next);
    tree_.prefetch({first, later[0].end});
    tree_.prefetch(later[1]);
    tree_.points.sources().prefetch(upcoming(sources_ahead, {end, range.end}, next));
    points.resize(end - first);
    tree_.get(first, points);
    if (tree_.layout.exceeds_caches(sizeof(Point))) tree_.points.states().evict_first({first, end});
    nodes.assign(1, Node{});
    const Node root = Clipper{tree_, {first, end}, points, nodes}.clip(tree_.nodes.get(0));
    nodes[0] = root;
    body({phase, first, points, nodes, later});
  }
}

}  // namespace epocharray::trees
