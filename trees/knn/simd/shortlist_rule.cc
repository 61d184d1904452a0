// The rule of the search's first pass. Compiled once for each instruction set.
#include <bit>
#include <cmath>
#include <cstring>
#include <functional>
#include <numeric>
#include <optional>
#include <utility>

#include "base/check.h"
#include "trees/knn/shortlist.h"
#include "trees/memory/leaf_cache.h"
#include "trees/space.h"
#include "trees/traversal.h"

#include "trees/simd/target_begin.h"

#include "trees/knn/simd/measured_lists.h"

namespace epocharray::trees {
namespace {

/// Bounds are tested from coarse to fine, as in rule.cc. A query leaf has its packs only from its
/// first pair to its last, and is then measured in float64, so they stay in the processor's cache.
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
    make_room();
    undecided_.clear();
    traversal_.run(nodes, sources, *this);
    for (const std::uint32_t query : unfinished_) measure(query);
    std::ranges::sort(undecided_);
  }

  std::span<const std::uint32_t> undecided() const override { return undecided_; }

  std::span<const Neighbour> neighbours(std::size_t point) override {
    return lists_.neighbours(lane_of_[point]);
  }
  Neighbourhood neighbourhood(std::size_t point) override {
    return lists_.neighbourhood(lane_of_[point]);
  }

  void begin_leaf(std::uint32_t query) {
    if (is_last_unfinished_) sources_.keep_copies();
    unfinished_.push_back(query);
    is_last_unfinished_ = true;
    make_packs(leaves_[query], nodes_[query]);
  }

  /// The next leaf gets this one's memory, which is still in the processor's cache.
  void end_leaf(std::uint32_t query) {
    measure(query);
    unfinished_.pop_back();
    is_last_unfinished_ = false;
    packs_.erase(packs_.begin() + leaves_[query].first_pack, packs_.end());
    sources_.release_copies();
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
    std::uint32_t packs[kMaxLeafPoints / kWidth];
    const std::size_t count = packs_near(leaf, seen_from(*origin, box), packs);
    if (count == 0) return;
    const Interaction interaction{sources_.get(source, points), points,
                                  relative(*origin, box.centre(), scale_)};
    const auto group_of = [&](std::uint32_t pack) {
      return (pack - leaf.first_pack) / kVectorsPerGroup;
    };
    for (const std::uint32_t pack : std::span(packs, count))
      leaf.offers_left -= search_leaf(packs_[pack], leaf.boxes[group_of(pack)], interaction);
    if (leaf.offers_left < 0) return give_up(leaf);
    for (const std::uint32_t pack : std::span(packs, count)) update_bound(leaf, group_of(pack));
    const float bound = std::ranges::max(std::span(group_bounds_of(leaf), leaf.boxes.size()));
    leaf.bound = bound < KeyPack::kEmpty ? bound / (scale_ * scale_) : kInfinity;
  }

  double priority(std::uint32_t query, const Source& source) const {
    return gap_between({leaves_[query].centre, leaves_[query].centre}, source.node.box);
  }

  /// Until a leaf has a finite bound it can prune nothing, so putting one source off would lead it
  /// to request all of them.
  bool can_wait(std::uint32_t query) const {
    return nodes_[query].is_leaf() && leaves_[query].bound < kInfinity;
  }

 private:
  struct Leaf {
    double bound;  // A squared distance, beyond which none of the queries has any interest.
    Position centre;
    double diagonal;  // This and the lengths below are scaled.
    float slack;
    int offers_left;  // Only ties use them up, because this pass can't prune them by id.
    std::uint32_t first_pack, end_pack;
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

  /// There is room for the packs of all leaves, but only those that wait for blocks touch it.
  void make_room() {
    std::size_t packs = 0;
    for (const Node& node : nodes_) {
      if (node.is_leaf()) packs += (node.points.size() + kWidth - 1) / kWidth;
    }
    packs_.clear();
    packs_.reserve(packs);
    unfinished_.clear();
    is_last_unfinished_ = false;
    keys_.make_room(packs * shape_.places);
    labelled_.make_room(packs * shape_.labels);
    group_bounds_.make_room(packs + kWidth);  // They are read a vector at a time.
    places_.make_room(packs * kWidth + kGroupPoints);
    lists_.start(packs * kWidth);
    lane_of_.resize(points_.size());
    if (leaves_.size() < nodes_.size()) leaves_.resize(nodes_.size());
  }

  void make_packs(Leaf& leaf, const Node& node) {
    const std::span points = points_.subspan(node.points.begin, node.points.size());
    leaf.bound = kInfinity;
    leaf.centre = node.box.centre();
    leaf.diagonal = diagonal_of(node.box);
    leaf.slack = 0;
    leaf.boxes.assign(points, leaf.centre, scale_, query_groups_.data());
    leaf.first_pack = packs_.size();
    std::fill_n(group_bounds_of(leaf), leaf.boxes.size() + kWidth, KeyPack::kEmpty);
    for (std::size_t first = 0; first < points.size(); first += kGroupPoints) {
      const std::size_t group = first / kGroupPoints;
      const std::size_t count = std::min<std::size_t>(kGroupPoints, points.size() - first);
      const FloatGroup sorted =
          query_groups_[group].sorted(count, leaf.boxes[group], &places_[packs_.size() * kWidth]);
      for (std::size_t i = 0; i < count; i += kWidth) {
        const std::size_t pack = packs_.size();
        packs_.emplace_back(sorted, i / kWidth, count - i, shape_,
                            &keys_[pack * shape_.places].lanes, &labelled_[pack * shape_.labels]);
      }
    }
    leaf.end_pack = packs_.size();
    leaf.offers_left = (leaf.end_pack - leaf.first_pack) * shape_.labels / 2;
  }

  float* group_bounds_of(const Leaf& leaf) const { return &group_bounds_[leaf.first_pack]; }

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
      std::memcpy(&bounds, group_bounds_of(leaf) + first, sizeof bounds);
      return bounds;
    });
  }

  bool wants(const Leaf& leaf, const FloatBox& box) const {
    for (GroupSet near = groups_near(leaf, box); near != 0; near &= near - 1) {
      const Range packs = packs_of(leaf, std::countr_zero(near));
      for (std::size_t i = packs.begin; i < packs.end; ++i) {
        if (packs_[i].wants(box)) return true;
      }
    }
    return false;
  }

  /// Lists the leaf's packs that may find a nearer point in the box, and returns their number.
  std::size_t packs_near(const Leaf& leaf, const FloatBox& box, std::uint32_t* list) const {
    std::size_t count = 0;
    for (GroupSet near = groups_near(leaf, box); near != 0; near &= near - 1) {
      const Range packs = packs_of(leaf, std::countr_zero(near));
      for (std::size_t i = packs.begin; i < packs.end; ++i) {
        list[count] = i;
        count += packs_[i].wants(box);
      }
    }
    return count;
  }

  /// `box` holds the pack's queries. Returns how many groups it has looked into.
  [[gnu::always_inline]] std::size_t search_leaf(KeyPack& pack, FloatBox box,
                                                 const Interaction& interaction) {
    const KeyPack::View view = pack.view(interaction.offset);
    const FloatBoxes& boxes = interaction.source.boxes;
    const GroupSet seeded = below(pack.bound(), splat(KeyPack::kEmpty)) == (1 << kWidth) - 1
                                ? 0
                                : seed(pack, view, interaction);
    for (int axis = 0; axis < 3; ++axis) {
      box.low[axis] += interaction.offset[axis];
      box.high[axis] += interaction.offset[axis];
    }
    const Floats bounds = pack.bound(), most = splat(fold(bounds, kGreater));
    // Testing all groups before offering any saves branch mispredictions.
    struct {
      std::uint32_t group, lanes;
    } wanted[kMaxGroups], *end = wanted;
    for (GroupSet left = boxes.near(box, [&](std::size_t) { return most; }) & ~seeded; left != 0;
         left &= left - 1) {
      const std::uint32_t group = __builtin_ctzll(left);
      const std::uint32_t lanes = below(view.squared_gaps(boxes[group]), bounds);
      *end = {group, lanes};
      end += lanes != 0;
    }
    for (const auto [group, lanes] : std::span(wanted, end)) {
      if (const std::uint32_t points =
              pack.within_bounds(view, lanes, interaction.source.groups[group]))
        offer(pack, view, group, points, interaction);
    }
    return end - wanted;
  }

  /// Gives a pack without bounds all points of the groups nearest to its middle, and returns those.
  [[gnu::noinline]] GroupSet seed(KeyPack& pack, const KeyPack::View& view,
                                  const Interaction& interaction) {
    Triple middle;
    for (int axis = 0; axis < 3; ++axis)
      middle[axis] = fold(view.at[axis], [](auto a, auto b) { return a + b; }) / kWidth;
    const GroupSet groups = interaction.source.boxes.nearest(middle, shape_.seeds);
    for (GroupSet left = groups; left != 0; left &= left - 1) {
      const std::size_t group = __builtin_ctzll(left),
                        rest = interaction.points.size() - group * kGroupPoints;
      offer(pack, view, group, (1u << std::min<std::size_t>(kGroupPoints, rest)) - 1, interaction);
    }
    return groups;
  }

  [[gnu::always_inline]] void offer(KeyPack& pack, const KeyPack::View& view, std::size_t group,
                                    std::uint32_t points, const Interaction& interaction) {
    const auto first = sources_.copy(interaction.source, group, interaction.points);
    if (!first) return pack.give_up();
    pack.offer(view, interaction.source.groups[group], points, *first, shape_);
  }

  void update_bound(const Leaf& leaf, std::size_t group) {
    const Range packs = packs_of(leaf, group);
    Floats bound{};
    for (std::size_t i = 0; i < kVectorsPerGroup; ++i)
      bound = greater(bound, packs_[std::min(packs.begin + i, packs.end - 1)].bound());
    group_bounds_of(leaf)[group] = fold(bound, kGreater);
  }

  /// Measures the neighbours of a leaf's queries in float64, and lists the undecided queries.
  [[gnu::noinline]] void measure(std::uint32_t query) {
    const Leaf& leaf = leaves_[query];
    const Range range = nodes_[query].points;
    const std::size_t first_lane = lists_.size();
    const std::uint8_t* places = &places_[leaf.first_pack * kWidth];
    const auto point_in = [&](std::size_t lane) {
      return range.begin + lane / kGroupPoints * kGroupPoints + places[lane];
    };
    for (std::size_t lane = 0; lane < range.size(); ++lane)
      lane_of_[point_in(lane)] = first_lane + lane;
    const KeyPack* pack = &packs_[leaf.first_pack];
    for (std::size_t first = 0; first < range.size(); first += kWidth, ++pack) {
      const std::size_t count = std::min<std::size_t>(kWidth, range.size() - first);
      const std::uint32_t used = (1u << count) - 1,
                          decided = used & pack->decided(shape_, leaf.slack);
      for (std::uint32_t left = used & ~decided; left != 0; left &= left - 1)
        undecided_.push_back(point_in(first + std::countr_zero(left)));
      for (std::size_t lane = 0; lane < count; lane += kLanes) {
        const PointsInLanes own =
            load_points([&](std::size_t i) { return &points_[point_in(first + lane + i)]; });
        const auto chosen = [pack, lane, shape = shape_, this](std::size_t place) {
          return pack->points(lane, place, shape, sources_);
        };
        if (space_.periodic()) {
          lists_.add(own, decided >> lane, PeriodicMetric{space_.lengths()}, chosen);
        } else {
          lists_.add(own, decided >> lane, OpenMetric{}, chosen);
        }
      }
    }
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
  std::vector<Leaf> leaves_;               // Indexed like `nodes_`.
  std::vector<std::uint32_t> unfinished_;  // The leaves that have begun, and not ended.
  bool is_last_unfinished_ = false;
  std::vector<KeyPack> packs_;  // Of those leaves.
  Room<float> group_bounds_;
  Room<Keys> keys_;
  Room<std::uint8_t> places_;  // Of each lane's query in its group.
  Room<SourceLeaves::PointNumber> labelled_;
  std::vector<std::uint32_t> lane_of_;  // Each point's place in `lists_`.
  std::vector<std::uint32_t> undecided_;
  std::array<FloatGroup, kMaxGroups> query_groups_;
  std::vector<std::byte> summary_;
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
