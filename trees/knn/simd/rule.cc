// The rule of the search for neighbours. Compiled once for each instruction set.
#include <bit>
#include <cstring>
#include <optional>

#include "trees/knn/search.h"
#include "trees/memory/leaf_cache.h"
#include "trees/traversal.h"

#include "trees/simd/target_begin.h"

#include "trees/knn/simd/leaf_groups.h"
#include "trees/knn/simd/pack.h"

namespace epocharray::trees {
namespace {

/// Bounds are tested from coarse to fine: a query leaf's, a group's, and then each query's own. The
/// last matters: without it, one isolated query would make its whole group search a distant
/// cluster.
class NeighbourRule final : public NeighbourSearch {
 public:
  explicit NeighbourRule(const SearchSettings& settings) : settings_(settings) {}

  void run(std::span<const Node> nodes, std::span<const Point> points,
           TreeReader& sources) override {
    nodes_ = nodes;
    space_ = sources.space();
    make_packs(points);
    leaf_groups_.clear();
    traversal_.run(nodes, sources, *this);
  }

  std::span<const Neighbour> neighbours(std::size_t point) override {
    packs_[lane_of_[point] / kLanes].read(lane_of_[point] % kLanes, found_.data());
    return {found_.data(), static_cast<std::size_t>(settings_.k)};
  }

  Verdict score(std::uint32_t query, const Source& source) const {
    const Node& node = nodes_[query];
    const double gap = gap_between(node.box, source.node.box);
    if (!node.is_leaf()) {
      // Nothing can be pruned before the leaves have found something.
      const bool larger = source.node.box.squared_diagonal() > node.box.squared_diagonal();
      return gap == 0 && larger && !source.node.is_leaf() ? Verdict::open_source
                                                          : Verdict::open_query;
    }
    const Leaf& leaf = leaves_[query];
    if (gap > leaf.bound) return Verdict::done;
    return with_metric(space_, node.box, source.node.box, [&](const auto& metric) {
      for (GroupSet near = groups_near(metric, leaf, source.node); near != 0; near &= near - 1) {
        if (wants(metric, leaf, std::countr_zero(near), source.node)) return Verdict::open_source;
      }
      return Verdict::done;
    });
  }

  void base_case(std::uint32_t query, const Source& source, std::span<const SourcePoint> points) {
    const GroupBoxes& boxes = leaf_groups_.boxes(source, points);
    Leaf& leaf = leaves_[query];
    with_metric(space_, nodes_[query].box, source.node.box, [&](const auto& metric) {
      for (GroupSet near = groups_near(metric, leaf, source.node); near != 0; near &= near - 1) {
        search_leaf(metric, leaf, std::countr_zero(near), source.node, points, boxes);
      }
    });
    const auto bounds = std::span(group_bounds_).subspan(leaf.first_group, leaf.boxes.size());
    leaf.bound = std::ranges::max(bounds);
  }

  double priority(std::uint32_t query, const Source& source) const {
    const Position centre = nodes_[query].box.centre();
    return gap_between({centre, centre}, source.node.box);
  }

  /// Until a leaf has a finite bound it can prune nothing, so putting one source off would lead it
  /// to request all of them.
  bool can_wait(std::uint32_t query) const { return leaves_[query].bound < kInfinity; }

 private:
  // Bounds are squared distances, beyond which none of the queries has any interest.
  struct Leaf {
    double bound;
    std::uint32_t first_group, first_pack, end_pack;
    GroupBoxes boxes;
  };

  double gap_between(const Box& a, const Box& b) const {
    return space_.periodic() ? space_.squared_gap(a, b) : squared_gap(a, b);
  }

  void make_packs(std::span<const Point> points) {
    std::size_t packs = 0;
    for (const Node& node : nodes_) {
      if (node.is_leaf()) packs += (node.points.size() + kLanes - 1) / kLanes;
    }
    packs_.clear();
    group_bounds_.clear();
    if (places_.size() < packs * places_per_pack_) {
      places_ = std::vector<Candidate>();  // Free the old memory before allocating the new.
      places_.resize(packs * places_per_pack_ * 17 / 16);
    }
    lane_of_.resize(points.size());
    if (leaves_.size() < nodes_.size()) leaves_.resize(nodes_.size());
    for (std::size_t i = 0; i < nodes_.size(); ++i) {
      leaves_[i].bound = kInfinity;
      const Range range = nodes_[i].points;
      if (!nodes_[i].is_leaf()) continue;
      start_leaf(leaves_[i], points.subspan(range.begin, range.size()), range.begin);
    }
    group_bounds_.resize(group_bounds_.size() + kLanes);  // They are read a vector at a time.
  }

  void start_leaf(Leaf& leaf, std::span<const Point> points, std::size_t first_point) {
    leaf.boxes.assign(points);
    leaf.first_group = group_bounds_.size();
    group_bounds_.resize(leaf.first_group + leaf.boxes.size(), kInfinity);
    leaf.first_pack = packs_.size();
    for (std::size_t i = 0; i < points.size(); ++i) {
      lane_of_[first_point + i] = leaf.first_pack * kLanes + i;
    }
    for (std::size_t i = 0; i < points.size(); i += kLanes) {
      const auto places =
          std::span(places_).subspan(packs_.size() * places_per_pack_, places_per_pack_);
      packs_.emplace_back().start(points.subspan(i), places, settings_.k, settings_.exclude_self);
    }
    leaf.end_pack = packs_.size();
  }

  static Range packs_of(const Leaf& leaf, std::size_t group) {
    constexpr std::size_t kPacks = kGroupPoints / kLanes;
    const std::size_t first = leaf.first_pack + group * kPacks;
    return {first, std::min<std::size_t>(first + kPacks, leaf.end_pack)};
  }

  GroupSet groups_near(const auto& metric, const Leaf& leaf, const Node& source) const {
    return leaf.boxes.select(metric, source.box, [&](std::size_t first, Reals gaps) {
      Reals bounds;
      std::memcpy(&bounds, &group_bounds_[leaf.first_group + first], sizeof bounds);
      return at_most(gaps, bounds);
    });
  }

  bool wants(const auto& metric, const Leaf& leaf, std::size_t group, const Node& source) const {
    const Range packs = packs_of(leaf, group);
    for (std::size_t i = packs.begin; i < packs.end; ++i) {
      if (packs_[i].wants(metric, source.box, source.min_id)) return true;
    }
    return false;
  }

  /// Takes the source's groups nearest first, since each tightens the bounds and so saves
  /// insertions for the next.
  void search_leaf(const auto& metric, const Leaf& leaf, std::size_t group, const Node& source,
                   std::span<const SourcePoint> points, const GroupBoxes& boxes) {
    double& bound = group_bounds_[leaf.first_group + group];
    const Range packs = packs_of(leaf, group);
    double gaps[kMaxGroups];
    const auto within_bound = [&] {
      return boxes.select(metric, leaf.boxes[group], [&](std::size_t first, Reals some) {
        std::memcpy(gaps + first, &some, sizeof some);
        return at_most(some, broadcast(bound));
      });
    };
    for (GroupSet near = within_bound(); near != 0;) {
      const int nearest = least_among(near, gaps);
      near ^= GroupSet{1} << nearest;
      const Box box = boxes[nearest];
      for (std::size_t i = packs.begin; i < packs.end; ++i) {
        if (packs_[i].wants(metric, box, source.min_id))
          packs_[i].offer(metric, group_of(points, nearest));
      }
      if (bound == kInfinity && (bound = bound_of(packs)) < kInfinity) near &= within_bound();
    }
    bound = bound_of(packs);
  }

  /// The group with about the least gap. The last bits of each gap are replaced by its index, so
  /// that one minimum finds the group without a branch.
  static int least_among(GroupSet groups, const double* gaps) {
    std::uint64_t least = ~std::uint64_t{0};
    for (; groups != 0; groups &= groups - 1) {
      const unsigned group = std::countr_zero(groups);
      least = std::min(least,
                       std::bit_cast<std::uint64_t>(gaps[group]) / kMaxGroups * kMaxGroups + group);
    }
    return least % kMaxGroups;
  }

  double bound_of(Range packs) const {
    double bound = 0;
    for (std::size_t i = packs.begin; i < packs.end; ++i) {
      bound = std::max(bound, packs_[i].bound());
    }
    return bound;
  }

  SearchSettings settings_;
  std::size_t places_per_pack_ = Pack::places_for(settings_.k);
  Space space_;
  Traversal traversal_;
  LeafGroups leaf_groups_;
  std::span<const Node> nodes_;
  std::vector<Leaf> leaves_;  // Indexed like `nodes_`.
  std::vector<double> group_bounds_;
  std::vector<Pack> packs_;
  std::vector<Candidate> places_;
  std::vector<std::uint32_t> lane_of_;  // Each point's lane, counted through all packs.
  std::array<Neighbour, kMaxNeighbours> found_;
};

}  // namespace
}  // namespace epocharray::trees

#include "trees/simd/target_end.h"

namespace epocharray::trees {

template <>
std::unique_ptr<NeighbourSearch> NeighbourSearch::make_for<InstructionSet{EA_VECTOR_BITS}>(
    const SearchSettings& settings) {
  return std::make_unique<NeighbourRule>(settings);
}

}  // namespace epocharray::trees
