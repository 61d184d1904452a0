#include "trees/stored/node_array.h"

#include "base/check.h"
#include "dataflow/passes/arrays.h"
#include "dataflow/passes/integers.h"
#include "trees/memory/local_tree.h"

namespace epocharray::trees {
namespace {

/// Each region starts at the start of an extent, unless an extent is more than this many times as
/// large as a region.
constexpr std::uint64_t kMostExtentsOverRegion = 4;
constexpr std::uint64_t kMostUnpaidTopBytes = 4 << 20;

/// Records of a NodeArray, in memory.
class Records {
 public:
  Records(std::size_t count, std::size_t summary_bytes)
      : record_bytes_(sizeof(Node) + summary_bytes), bytes_(count * record_bytes_) {}

  std::span<std::byte> bytes(Range range) {
    return std::span(bytes_).subspan(range.begin * record_bytes_, range.size() * record_bytes_);
  }
  std::byte* summary(std::size_t index) { return bytes({index, index + 1}).data() + sizeof(Node); }
  Node node(std::size_t index) const {
    Node node;
    std::memcpy(&node, &bytes_[index * record_bytes_], sizeof(Node));
    return node;
  }
  void set(std::size_t index, const Node& node) {
    std::memcpy(&bytes_[index * record_bytes_], &node, sizeof(Node));
  }

 private:
  std::size_t record_bytes_;
  std::vector<std::byte> bytes_;
};

/// A new order of a subtree's nodes: the root, the upper levels, and the rest as it was. Returns
/// the new index of each node.
std::vector<std::uint64_t> upper_first(std::span<const Node> nodes, std::size_t upper_nodes) {
  std::vector<const Node*> parents;
  for (const Node& node : nodes) {
    if (!node.is_leaf()) parents.push_back(&node);
  }
  const auto upper_end =
      parents.begin() + std::ptrdiff_t(std::min(upper_nodes / 2, parents.size()));
  std::ranges::nth_element(parents, upper_end, std::greater(),
                           [](const Node* parent) { return parent->box.squared_diagonal(); });
  std::ranges::sort(upper_end, parents.end(), {}, &Node::children);
  std::vector<std::uint64_t> places(nodes.size());
  for (std::uint64_t place = 1; const Node* parent : parents) {
    places[parent->children] = place++;
    places[parent->children + 1] = place++;
  }
  return places;
}

/// Makes the nodes above some buckets, or above the partitions, from their roots. Every traversal
/// needs the upper ones, so those come first, in a block or two that stay in every cache. The rest
/// lie depth first.
class Top {
 public:
  Top(const PlaneTree& planes, Records& roots, std::uint64_t first, const Summarizer* summarizer,
      std::size_t summary_bytes)
      : planes_(planes),
        first_(first),
        roots_(roots),
        summarizer_(summarizer),
        records_(2 * planes.leaves(), summary_bytes) {
    next_lower_ += 2 * count_upper({0, planes.leaves()});
    join({0, planes.leaves()}, 0);
  }
  std::span<const std::byte> bytes() { return records_.bytes({0, 2 * planes_.leaves()}); }

 private:
  static constexpr std::uint64_t kUpperParts = 256;

  bool is_upper(Range range) const {
    return range.size() > std::max<std::uint64_t>(1, planes_.leaves() / kUpperParts);
  }
  std::uint64_t count_upper(Range range) const {
    if (!is_upper(range)) return 0;
    const std::uint64_t middle = planes_.middle(range);
    return 1 + count_upper({range.begin, middle}) + count_upper({middle, range.end});
  }

  void copy(Records& from, std::uint64_t index, std::uint64_t to) {
    std::ranges::copy(from.bytes({index, index + 1}), records_.bytes({to, to + 1}).begin());
  }

  void join(Range range, std::uint64_t parent) {
    if (range.size() == 1) return copy(roots_, range.begin, parent);
    std::uint64_t& next = is_upper(range) ? next_upper_ : next_lower_;
    const std::uint64_t children = std::exchange(next, next + 2), middle = planes_.middle(range);
    join({range.begin, middle}, children);
    join({middle, range.end}, children + 1);
    const Node first = records_.node(children), second = records_.node(children + 1);
    if (first.points.empty()) return copy(records_, children + 1, parent);
    if (second.points.empty()) return copy(records_, children, parent);
    const Node joined = join_nodes(first, second, first_ + children);
    records_.set(parent, joined);
    if (summarizer_ == nullptr) return;
    summarizer_->of_parent(joined, {first, records_.summary(children)},
                           {second, records_.summary(children + 1)}, records_.summary(parent));
  }

  const PlaneTree& planes_;
  std::uint64_t first_;  // Where these nodes will lie in the array.
  Records& roots_;
  const Summarizer* summarizer_;
  Records records_;
  std::uint64_t next_upper_ = 2;
  std::uint64_t next_lower_ = 2;
};

}  // namespace

NodeArray::NodeArray(RawArray array, const TreeShape& shape)
    : array_(std::move(array)), safe_leaf_points_(shape.leaf_points / 4) {}

NodeArray::NodeArray(Job& job, const std::string& name, const Buckets& buckets,
                     const TreeShape& shape)
    : NodeArray({}, shape) {
  const std::size_t bytes = sizeof(Node) + shape.summary_bytes();
  // An extent has one backup, which should lie on a machine that reads the extent's nodes. That
  // works best if an extent holds the nodes of only one bucket.
  const std::uint64_t extent = job.block_bytes() / bytes * kExtentBlocks;
  if (2 * buckets.most_points() / safe_leaf_points_ >= extent / kMostExtentsOverRegion)
    region_alignment_ = std::max<std::uint64_t>(extent, 1);
  array_ = fresh_array(job, {name, region(buckets, buckets.count()), std::uint32_t(bytes)});
}

std::uint64_t NodeArray::partition_top(const Buckets& buckets, std::uint64_t partition) {
  return (buckets.partitions() > 1 ? 2 * buckets.partitions() : 0) +
         2 * partition * buckets.per_partition();
}

std::uint64_t NodeArray::upper(const Buckets& buckets, std::uint64_t bucket) {
  return partition_top(buckets, buckets.partitions()) + bucket * (1 + kUpperNodes);
}

std::uint64_t NodeArray::region(const Buckets& buckets, std::uint64_t bucket) const {
  const std::uint64_t earliest = upper(buckets, buckets.count()) +
                                 2 * (buckets.offset(bucket) / safe_leaf_points_) +
                                 bucket * (region_alignment_ - 1);
  return ceil_div(earliest, region_alignment_) * region_alignment_;
}

void NodeArray::get(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) const {
  constexpr std::size_t kLineBytes = 64;
  const std::size_t record_bytes = array_.info().record_bytes;
  while (!nodes.empty()) {
    const Range part{first, std::min(first + nodes.size(), array_.block_of(first).end)};
    const Checkout<const std::byte> records = array_.read(part);
    // Usually another core has just written these bytes. Without prefetching, the processor's cache
    // misses would come one after another.
    for (std::size_t at = 0; at < records.size(); at += kLineBytes)
      __builtin_prefetch(&records[at]);
    for (const std::byte* record = records.data(); Node & node : nodes.first(part.size())) {
      std::memcpy(&node, record, sizeof(Node));
      if (summaries != nullptr) {
        summaries = std::copy(record + sizeof(Node), record + record_bytes, summaries);
      }
      record += record_bytes;
    }
    nodes = nodes.subspan(part.size());
    first = part.end;
  }
}

Node NodeArray::get(std::uint64_t index) const {
  Node node;
  get(index, {&node, 1}, nullptr);
  return node;
}

bool NodeArray::fits(const Buckets& buckets, std::uint64_t bucket, const LocalTree& subtree) const {
  return subtree.nodes().size() <=
         1 + kUpperNodes + region(buckets, bucket + 1) - region(buckets, bucket);
}

/// The region allows for leaves that are a quarter full, and they are mostly two thirds full.
Range NodeArray::likely_records(const Buckets& buckets, std::uint64_t bucket) const {
  const std::uint64_t start = region(buckets, bucket);
  return {start, start + buckets.points_of(bucket).size() / safe_leaf_points_ * 4 / 5};
}

std::optional<Range> NodeArray::likely_records_below(const Buckets& buckets,
                                                     const Node& node) const {
  if (node.children < upper(buckets, buckets.count())) return std::nullopt;
  const std::uint64_t count = 2 + node.points.size() / safe_leaf_points_ * 4 / 5;
  return Range{node.children, std::min(node.children + count, array_.size())};
}

void NodeArray::expect_subtree(const Buckets& buckets, std::uint64_t bucket) const {
  const Range places[] = {{upper(buckets, bucket), upper(buckets, bucket + 1)},
                          likely_records(buckets, bucket)};
  array_.prefetch(places, Intent::overwrite);
}

void NodeArray::put_subtree(const Buckets& buckets, std::uint64_t bucket,
                            const LocalTree& subtree) const {
  EA_CHECK(fits(buckets, bucket, subtree));
  const std::uint64_t root = upper(buckets, bucket);
  const std::uint64_t first_point = buckets.offset(bucket);
  const std::vector<std::uint64_t> places = upper_first(subtree.nodes(), kUpperNodes);
  const auto index_of = [&](std::uint64_t place) {
    return place <= kUpperNodes ? root + place : region(buckets, bucket) + place - 1 - kUpperNodes;
  };

  const std::size_t count = std::max<std::size_t>(places.size(), 1 + kUpperNodes);
  Records records(count, summary_bytes());
  for (std::size_t i = 0; i < places.size(); ++i) {
    Node node = subtree.nodes()[i];
    node.points = {node.points.begin + first_point, node.points.end + first_point};
    if (!node.is_leaf()) node.children = index_of(places[node.children]);
    records.set(places[i], node);
    std::copy_n(subtree.summaries().data() + i * summary_bytes(), summary_bytes(),
                records.summary(places[i]));
  }
  array_.put(root, records.bytes({0, 1 + kUpperNodes}));
  array_.put(region(buckets, bucket), records.bytes({1 + kUpperNodes, count}));
}

void NodeArray::join(const PlaneTree& planes, std::span<const Range> places, std::uint64_t first,
                     const Summarizer* summarizer) const {
  array_.prefetch({first, first + 2 * places.size()}, Intent::overwrite);
  Records roots(places.size(), summary_bytes());
  array_.get_scattered(places, roots.bytes({0, places.size()}));
  array_.put(first, Top(planes, roots, first, summarizer, summary_bytes()).bytes());
}

void NodeArray::put_top(Job& job, const Buckets& buckets, const Summarizer* summarizer) const {
  const auto single_nodes = [](std::uint64_t count, auto index_of) {
    std::vector<Range> places;
    for (std::uint64_t i = 0; i < count; ++i) places.push_back({index_of(i), index_of(i) + 1});
    return places;
  };
  job.phase("join the buckets of " + array_.name(), [&](Phase& phase) {
    phase.for_each(
        {.count = buckets.partitions(), .by_machine = true}, [&](std::uint64_t partition) {
          const std::uint64_t count = buckets.per_partition();
          const auto root_of = [&](std::uint64_t i) {
            return upper(buckets, partition * count + i);
          };
          join(PlaneTree(buckets.planes_of(partition).span()), single_nodes(count, root_of),
               partition_top(buckets, partition), summarizer);
        });
  });
  if (buckets.partitions() == 1) return;
  job.phase("join the partitions of " + array_.name(), [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) {
      // The cache pays for the roots and the nodes above them, which take the place of this memory.
      const std::uint64_t bytes = 3 * buckets.partitions() * array_.info().record_bytes;
      const Scratch unused = job.scratch(bytes - std::min(bytes, kMostUnpaidTopBytes));
      const auto root_of = [&](std::uint64_t partition) {
        return partition_top(buckets, partition);
      };
      join(buckets.top(), single_nodes(buckets.partitions(), root_of), 0, summarizer);
    });
  });
}

}  // namespace epocharray::trees
