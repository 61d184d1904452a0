// The rule of the search's first pass. Compiled once for each instruction set.
#include <bit>
#include <cmath>
#include <cstring>
#include <functional>
#include <optional>

#include "trees/knn/shortlist.h"
#include "trees/memory/leaf_cache.h"
#include "trees/space.h"
#include "trees/traversal.h"

#include "trees/simd/target_begin.h"

#include "trees/knn/simd/measured_lists.h"

namespace epocharray::trees {
namespace {

/// Bounds are tested from coarse to fine, as in rule.cc.
///
/// A query and a source are each rounded relative to their leaf's centre, and the offset between
/// the two centres is rounded too. Together that changes a distance by less than 2^-23 of the sum
/// of the two leaves' diagonals, plus a few units in the distance's last place. A query leaf's
/// `slack` is twice the first term, for the largest source leaf that it has visited. Gaps to boxes
/// are rounded no worse.
class ShortlistRule final : public Shortlist {
 public:
  explicit ShortlistRule(const SearchSettings& settings) : settings_(settings) {}

  void run(std::span<const Node> nodes, std::span<const Point> points,
           TreeReader& sources) override {
    nodes_ = nodes;
    points_ = points;
    shape_ = {settings_, points.size() <= kFewQueries};
    space_ = sources.space();
    scale_ = scale_for(sources);
    sources_.start(scale_);
    measured_ = {};
    make_packs();
    traversal_.run(nodes, sources, *this);
    list_undecided();
  }

  std::span<const std::uint32_t> undecided() const override { return undecided_; }

  std::span<const Neighbour> neighbours(std::size_t point) override {
    return lists_.neighbours(measured_lane(point));
  }
  Neighbourhood neighbourhood(std::size_t point) override {
    return lists_.neighbourhood(measured_lane(point));
  }

  Verdict score(std::uint32_t query, const Source& source) const {
    const Node& node = nodes_[query];
    const Box& box = source.node.box;
    const double gap = gap_between(node.box, box);
    if (!node.is_leaf()) {
      // Nothing can be pruned before the leaves have found something.
      const bool larger = box.squared_diagonal() > node.box.squared_diagonal();
      return gap == 0 && larger && !source.node.is_leaf() ? Verdict::open_source
                                                          : Verdict::open_query;
    }
    const Leaf& leaf = leaves_[query];
    if (gap > leaf.bound) return Verdict::done;
    const std::optional<Position> origin = image_near(query, box);
    return !origin || wants(leaf, seen_from(*origin, box)) ? Verdict::open_source : Verdict::done;
  }

  void base_case(std::uint32_t query, const Source& source, std::span<const SourcePoint> points) {
    Leaf& leaf = leaves_[query];
    const Box& box = source.node.box;
    const std::optional<Position> origin = image_near(query, box);
    const bool has_ties = box.low == box.high && points.size() > shape_.wanted;
    if (has_ties || !origin || !make_allowance(leaf, *origin, box)) return give_up(leaf);
    const GroupSet groups = groups_near(leaf, seen_from(*origin, box));
    if (groups == 0) return;
    const Interaction interaction{sources_.get(source, points), points,
                                  relative(*origin, box.centre(), scale_)};
    for (GroupSet left = groups; left != 0; left &= left - 1) {
      search_leaf(leaf, std::countr_zero(left), interaction);
    }
    if (leaf.offers_left < 0) return give_up(leaf);
    const float bound =
        std::ranges::max(std::span(group_bounds_).subspan(leaf.first_group, leaf.boxes.size()));
    leaf.bound = bound < KeyPack::kEmpty ? bound / (scale_ * scale_) : kInfinity;
  }

  double priority(std::uint32_t query, const Source& source) const {
    return gap_between({leaves_[query].centre, leaves_[query].centre}, source.node.box);
  }

  /// Until a leaf has a finite bound it can prune nothing, so putting one source off would lead it
  /// to request all of them.
  bool can_wait(std::uint32_t query) const { return leaves_[query].bound < kInfinity; }

 private:
  /// A leaf gives up after this many times `ListShape::groups` offers for each pack. Only ties need
  /// so many, because this pass can't prune them by id.
  static constexpr int kOffersPerPack = 2;
  /// A group that has no bound yet first searches the sources at its centre, and then those near
  /// it. These are the two squared radii, as shares of the group's squared diagonal.
  static constexpr float kFirstReaches[] = {0x1p-20f, 0.1f};

  struct Leaf {
    double bound;  // A squared distance, beyond which none of the queries has any interest.
    Position centre;
    double diagonal;  // This and the lengths below are scaled.
    float slack;
    int offers_left;
    std::uint32_t first_group, first_pack, end_pack;
    FloatBoxes boxes;
  };

  struct Interaction {
    SourceLeaves::Leaf& source;
    std::span<const SourcePoint> points;
    Triple offset;  // Of the queries' centre from the source's.
  };

  double gap_between(const Box& a, const Box& b) const {
    return space_.periodic() ? space_.squared_gap(a, b) : squared_gap(a, b);
  }

  /// A power of two, so that scaling rounds nothing. Its limits keep squares within float64.
  double scale_for(TreeReader& sources) {
    Node root;
    summary_.resize(sources.summary_bytes());
    sources.read_nodes(0, {&root, 1}, summary_.data());
    const double width = std::clamp(root.box.width(root.box.widest_axis()), 0x1p-250, 0x1p500);
    return std::ldexp(kTreeSize, -std::ilogb(width));
  }

  void make_packs() {
    std::size_t packs = 0;
    for (const Node& node : nodes_) {
      if (node.is_leaf()) packs += (node.points.size() + kWidth - 1) / kWidth;
    }
    packs_.clear();
    group_bounds_.clear();
    if (keys_.size() < packs * shape_.places) {
      keys_ = std::vector<Keys>();  // Free the old memory before allocating the new.
      keys_.resize(packs * shape_.places * 17 / 16);
    }
    labelled_groups_.resize(std::max(labelled_groups_.size(), packs * shape_.groups));
    lane_of_.resize(points_.size());
    if (leaves_.size() < nodes_.size()) leaves_.resize(nodes_.size());
    for (std::size_t i = 0; i < nodes_.size(); ++i) {
      leaves_[i].bound = kInfinity;
      if (nodes_[i].is_leaf()) start_leaf(leaves_[i], nodes_[i]);
    }
    group_bounds_.resize(group_bounds_.size() + kWidth);  // They are read a vector at a time.
  }

  void start_leaf(Leaf& leaf, const Node& node) {
    const std::span points = points_.subspan(node.points.begin, node.points.size());
    leaf.centre = node.box.centre();
    leaf.diagonal = diagonal_of(node.box);
    leaf.slack = 0;
    leaf.boxes.assign(points, leaf.centre, scale_, query_groups_.data());
    leaf.first_group = group_bounds_.size();
    group_bounds_.resize(leaf.first_group + leaf.boxes.size(), KeyPack::kEmpty);
    leaf.first_pack = packs_.size();
    for (std::size_t i = 0; i < points.size(); ++i) {
      lane_of_[node.points.begin + i] = leaf.first_pack * kWidth + i;
    }
    for (std::size_t i = 0; i < points.size(); i += kWidth) {
      const std::size_t pack = packs_.size();
      packs_.emplace_back(query_groups_[i / kGroupPoints], i % kGroupPoints / kWidth, shape_,
                          &keys_[pack * shape_.places].lanes,
                          &labelled_groups_[pack * shape_.groups]);
    }
    leaf.end_pack = packs_.size();
    leaf.offers_left = (leaf.end_pack - leaf.first_pack) * shape_.groups * kOffersPerPack;
  }

  /// An upper bound of the scaled diagonal.
  double diagonal_of(const Box& box) const {
    return (box.width(0) + box.width(1) + box.width(2)) * scale_;
  }

  /// The periodic image of a query leaf's centre that is nearest to the box. Returns nothing if
  /// some pair of their points could be nearer through another image.
  std::optional<Position> image_near(std::uint32_t query, const Box& box) const {
    Position centre = leaves_[query].centre;
    if (!space_.periodic()) return centre;
    for (int axis = 0; axis < 3; ++axis) {
      const double length = space_.length(axis), apart = box.centre()[axis] - centre[axis];
      const double shift = apart > length / 2 ? length : apart < -length / 2 ? -length : 0;
      const double widths = box.width(axis) + nodes_[query].box.width(axis);
      if (std::abs(apart - shift) + widths / 2 > length / 2) return std::nullopt;
      centre[axis] += shift;
    }
    return centre;
  }

  FloatBox seen_from(const Position& origin, const Box& box) const {
    return {relative(box.low, origin, scale_), relative(box.high, origin, scale_)};
  }

  /// Raises the leaf's slack for an interaction with that box. False if float32 can't hold the
  /// interaction.
  bool make_allowance(Leaf& leaf, const Position& origin, const Box& box) const {
    const double sizes = leaf.diagonal + diagonal_of(box);
    double reach = sizes;
    for (int axis = 0; axis < 3; ++axis) reach += std::abs(origin[axis] - box.low[axis]) * scale_;
    // Across a face of a periodic box, even float64 is only exact to the last bit of the box's
    // length.
    const double lengths = space_.periodic() ? diagonal_of({{}, space_.lengths()}) : 0;
    leaf.slack = std::max<float>(leaf.slack, 0x1p-22 * sizes + 0x1p-50 * lengths + 0x1p-58);
    return reach < kLongestLength;
  }

  void give_up(Leaf& leaf) {
    leaf.bound = -1;
    for (std::size_t i = leaf.first_pack; i < leaf.end_pack; ++i) packs_[i].give_up();
  }

  static Range packs_of(const Leaf& leaf, std::size_t group) {
    const std::size_t first = leaf.first_pack + group * kVectorsPerGroup;
    return {first, std::min<std::size_t>(first + kVectorsPerGroup, leaf.end_pack)};
  }

  GroupSet groups_near(const Leaf& leaf, const FloatBox& box) const {
    return leaf.boxes.near(box, [&](std::size_t first) {
      Floats bounds;
      std::memcpy(&bounds, &group_bounds_[leaf.first_group + first], sizeof bounds);
      return bounds;
    });
  }

  bool wants(const Leaf& leaf, const FloatBox& box) const {
    for (GroupSet near = groups_near(leaf, box); near != 0; near &= near - 1) {
      const Range packs = packs_of(leaf, std::countr_zero(near));
      for (std::size_t i = packs.begin; i < packs.end; ++i) {
        if (packs_[i].wants(packs_[i].own_view(), box)) return true;
      }
    }
    return false;
  }

  /// Takes the source's nearest groups first, since each tightens the bounds and so saves
  /// insertions for the next.
  void search_leaf(Leaf& leaf, std::size_t group, const Interaction& interaction) {
    const FloatBoxes& boxes = interaction.source.boxes;
    FloatBox own = leaf.boxes[group];
    for (int axis = 0; axis < 3; ++axis) {
      own.low[axis] += interaction.offset[axis];
      own.high[axis] += interaction.offset[axis];
    }
    const auto within = [&](const FloatBox& box, float bound) {
      return boxes.near(box, [&](std::size_t) { return splat(bound); });
    };
    float& bound = group_bounds_[leaf.first_group + group];
    GroupSet done = 0;
    if (bound == KeyPack::kEmpty) {
      Triple centre;
      float squared_diagonal = 0;
      for (int axis = 0; axis < 3; ++axis) {
        centre[axis] = (own.low[axis] + own.high[axis]) / 2;
        squared_diagonal += (own.high[axis] - own.low[axis]) * (own.high[axis] - own.low[axis]);
      }
      for (const float share : kFirstReaches) {
        const GroupSet next = within({centre, centre}, share * squared_diagonal) & ~done;
        bound = offer(leaf, group, next, interaction);
        done |= next;
      }
    }
    bound = offer(leaf, group, within(own, bound) & ~done, interaction);
  }

  /// Returns the bound of the queries' group afterwards.
  float offer(Leaf& leaf, std::size_t group, GroupSet sources, const Interaction& interaction) {
    Floats bound{};
    const Range packs = packs_of(leaf, group);
    for (KeyPack& pack : std::span(packs_).subspan(packs.begin, packs.size())) {
      const KeyPack::View view = pack.view(interaction.offset);
      GroupSet left = pack.wanted(view, interaction.source.boxes, sources);
      for (; left != 0; left &= left - 1) {
        const std::size_t source = std::countr_zero(left);
        --leaf.offers_left;
        pack.offer(view, interaction.source.groups[source], shape_,
                   [&] { return sources_.copy(interaction.source, source, interaction.points); });
      }
      bound = greater(bound, pack.bound());
    }
    return fold(bound, kGreater);
  }

  void list_undecided() {
    undecided_.clear();
    for (std::size_t i = 0; i < nodes_.size(); ++i) {
      if (!nodes_[i].is_leaf()) continue;
      const Leaf& leaf = leaves_[i];
      const Range points = nodes_[i].points;
      for (std::uint64_t first = points.begin; first < points.end; first += kWidth) {
        const std::uint32_t lanes = (1u << std::min<std::uint64_t>(kWidth, points.end - first)) - 1;
        std::uint32_t left = lanes & ~packs_[lane_of_[first] / kWidth].decided(shape_, leaf.slack);
        for (; left != 0; left &= left - 1) undecided_.push_back(first + std::countr_zero(left));
      }
    }
    std::ranges::sort(undecided_);
  }

  std::size_t measured_lane(std::size_t point) {
    if (point - measured_.begin >= measured_.size()) measure_around(point);
    return point - measured_.begin;
  }

  /// Measures in float64 for `point` and for the other queries in its half of a pack.
  void measure_around(std::size_t point) {
    const std::size_t lane = lane_of_[point], first = point - lane % kLanes;
    std::size_t count = std::min(kLanes, points_.size() - first);
    while (lane_of_[first + count - 1] != lane_of_[first] + count - 1) --count;  // A leaf ends.
    measured_ = {first, first + count};
    const auto chosen = [&pack = packs_[lane / kWidth], first_lane = lane_of_[first] % kWidth,
                         shape = shape_, this](std::size_t place) {
      return pack.points(first_lane, place, shape, sources_);
    };
    const std::span queries = points_.subspan(first, count);
    if (!space_.periodic()) return lists_.measure(queries, OpenMetric{}, chosen);
    lists_.measure(queries, PeriodicMetric{space_.lengths()}, chosen);
  }

  struct Keys {
    Floats lanes;
  };

  const SearchSettings settings_;
  ListShape shape_{settings_, false};
  Traversal traversal_;
  SourceLeaves sources_;
  Space space_;
  double scale_ = 1;
  std::span<const Node> nodes_;
  std::span<const Point> points_;
  std::vector<Leaf> leaves_;  // Indexed like `nodes_`.
  std::vector<float> group_bounds_;
  std::vector<KeyPack> packs_;
  std::vector<Keys> keys_;
  std::vector<SourceLeaves::GroupNumber> labelled_groups_;
  std::vector<std::uint32_t> lane_of_;  // Each point's lane, counted through all packs.
  std::vector<std::uint32_t> undecided_;
  std::array<FloatGroup, kMaxGroups> query_groups_;
  std::vector<std::byte> summary_;
  Range measured_;  // The points that are in `lists_`.
  MeasuredLists lists_{settings_};
};

}  // namespace
}  // namespace epocharray::trees

#include "trees/simd/target_end.h"

namespace epocharray::trees {

template <>
std::unique_ptr<Shortlist> make_shortlist<InstructionSet{EA_VECTOR_BITS}>(
    const SearchSettings& settings) {
  return std::make_unique<ShortlistRule>(settings);
}

}  // namespace epocharray::trees
