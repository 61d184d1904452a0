#include "trees/fof/links.h"

#include <unordered_map>

#include "trees/memory/disjoint_sets.h"
#include "trees/tiles.h"
#include "trees/traversal.h"

namespace epocharray::trees::fof {
namespace {

constexpr std::uint64_t kSeveral = ~std::uint64_t{0};

/// Collects the links of one part's fragments, except those that follow from earlier ones.
class Forest {
 public:
  explicit Forest(Range own) : own_(own) { sets_.reset(own.size()); }

  bool are_joined(std::uint64_t a, std::uint64_t b) {
    return a != kSeveral && b != kSeveral && sets_.are_joined(member(a), member(b));
  }
  void join(std::uint64_t a, std::uint64_t b) {
    if (sets_.join(member(a), member(b))) links_.push_back({a, b});
  }
  std::vector<Components::Edge>& links() { return links_; }

 private:
  std::uint32_t member(std::uint64_t fragment) {
    if (fragment >= own_.begin && fragment < own_.end) return fragment - own_.begin;
    if (fragment != latest_.first) {
      const auto [entry, is_new] = others_.try_emplace(fragment);
      if (is_new) entry->second = sets_.add();
      latest_ = *entry;
    }
    return latest_.second;
  }

  const Range own_;
  DisjointSets sets_;
  std::unordered_map<std::uint64_t, std::uint32_t> others_;
  std::pair<std::uint64_t, std::uint32_t> latest_{kSeveral, 0};  // Of `others_`.
  std::vector<Components::Edge> links_;
};

/// The fragments of a leaf's points.
class LeafFragments {
 public:
  void assign(const Labels& labels, std::uint64_t first, std::span<const std::uint16_t> of_points) {
    size_ = of_points.size();
    for (std::size_t i = 0; i < size_; ++i) {
      fragments_[i] = labels.start_of_part(first + i) + of_points[i];
    }
  }

  std::uint64_t of_point(std::uint32_t tile, std::uint32_t lane) const {
    return fragments_[tile * Tile::kPoints + lane];
  }
  /// The fragment that has all of them, or kSeveral.
  std::uint64_t of_tile(std::uint32_t tile) const {
    return sole(tile * Tile::kPoints, Tile::kPoints);
  }
  std::uint64_t of_all() const { return sole(0, size_); }

 private:
  std::uint64_t sole(std::size_t first, std::size_t count) const {
    std::uint64_t differences = 0;
    for (std::size_t i = first; i < std::min(first + count, size_); ++i) {
      differences |= fragments_[i] ^ fragments_[first];
    }
    return differences == 0 ? fragments_[first] : kSeveral;
  }

  std::size_t size_ = 0;
  std::array<std::uint64_t, kMaxLeafPoints> fragments_;
};

class LinkRule {
 public:
  LinkRule(const Batch& batch, const Tree& tree, const Labels& labels, double link)
      : batch_(batch),
        space_(tree.space),
        own_reader_(tree),
        kernels_(TileKernels::make(space_)),
        labels_(labels),
        limit_(link * link),
        own_(batch.range()),
        own_labels_(own_.size()),
        sole_fragments_(batch.nodes.size()),
        forest_(own_) {
    labels.array.get(own_.begin, own_labels_);
    find_sole_fragment(0);
  }

  // The points of a source that is narrower than the link are all friends. Each of them is joined
  // to the first when its own part has its turn, so one link to that point stands for all.
  Verdict judge(std::uint32_t query, const Source& source) {
    const Node &a = batch_.nodes[query], &b = source.node;
    if (b.points.begin >= own_.end) return Verdict::done;
    if (b.points.begin >= own_.begin && !space_.may_wrap(a.box, b.box)) return Verdict::done;
    if (space_.squared_gap(a.box, b.box) > limit_) return Verdict::done;
    if (sole_fragments_[query] == kSeveral || b.box.squared_diagonal() > limit_) {
      return open_the_larger(a, b);
    }
    const std::uint64_t first =
        labels_.start_of_part(b.points.begin) + labels_.array.get(b.points.begin);
    if (forest_.are_joined(sole_fragments_[query], first)) return Verdict::done;
    if (space_.squared_span(a.box, b.box) > limit_) return open_the_larger(a, b);
    forest_.join(sole_fragments_[query], first);
    return Verdict::done;
  }

  void meet(std::uint32_t query, const Source& source, std::span<const SourcePoint> sources) {
    const Range range = batch_.nodes[query].points;
    source_labels_.resize(sources.size());
    labels_.array.get(source.node.points.begin, source_labels_);
    theirs_.assign(labels_, source.node.points.begin, source_labels_);
    if (forest_.are_joined(sole_fragments_[query], theirs_.of_all())) return;
    ours_.assign(labels_, own_.begin + range.begin, labels_of(range));

    const TiledLeaf& a = query_tiles_.get(query, [&](TiledLeaf& leaf) {
      leaf.assign(own_reader_.read_sources(batch_, batch_.nodes[query]));
    });
    const TiledLeaf& b =
        source_tiles_.get(source.index, [&](TiledLeaf& leaf) { leaf.assign(sources); });
    kernels_->for_each_near(a, b, limit_, [&](std::uint32_t i, std::uint32_t j) {
      if (forest_.are_joined(ours_.of_tile(i), theirs_.of_tile(j))) return;
      const TileKernels::Masks friends = kernels_->points_near(a[i], b[j], limit_);
      for_each_bit(points_with_any(friends), [&](std::uint32_t lane) {
        for_each_bit(friends[lane], [&](std::uint32_t other) {
          forest_.join(ours_.of_point(i, lane), theirs_.of_point(j, other));
        });
      });
    });
  }

  std::vector<Components::Edge>& links() { return forest_.links(); }

 private:
  std::span<const std::uint16_t> labels_of(Range places) const {
    return std::span(own_labels_).subspan(places.begin, places.size());
  }

  std::uint64_t find_sole_fragment(std::uint64_t index) {
    const Node& node = batch_.nodes[index];
    if (node.is_leaf()) {
      ours_.assign(labels_, own_.begin + node.points.begin, labels_of(node.points));
      return sole_fragments_[index] = ours_.of_all();
    }
    const std::uint64_t first = find_sole_fragment(node.children);
    const std::uint64_t second = find_sole_fragment(node.children + 1);
    return sole_fragments_[index] = first == second ? first : kSeveral;
  }

  const Batch& batch_;
  const Space& space_;
  StoredTreeReader own_reader_;
  const std::unique_ptr<const TileKernels> kernels_;
  const Labels& labels_;
  const double limit_;
  const Range own_;
  std::vector<std::uint16_t> own_labels_, source_labels_;
  std::vector<std::uint64_t> sole_fragments_;  // For each query node, as LeafFragments::of_all.
  LeafFragments ours_, theirs_;
  TileCache query_tiles_, source_tiles_;
  Forest forest_;
};

}  // namespace

std::vector<Components::Edge> find_links(const Batch& batch, const Tree& tree, const Labels& labels,
                                         double link) {
  StoredTreeReader sources(tree, /*with_summaries=*/false);
  LinkRule rule(batch, tree, labels, link);
  Traversal().run(batch.nodes, sources, rule);
  return std::move(rule.links());
}

}  // namespace epocharray::trees::fof
