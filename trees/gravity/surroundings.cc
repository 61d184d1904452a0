#include "trees/gravity/surroundings.h"

#include <deque>

#include "trees/gravity/leapfrog.h"
#include "trees/gravity/multipole.h"

namespace epocharray::trees::gravity {
namespace {

/// A walk keeps all that it opens, so this bounds its memory.
constexpr std::size_t kTargetsPerWalk = 1024;
constexpr std::size_t kFewTargets = 8;
/// A clump counts as one mass if neither its diagonal nor the targets' is above so many gaps,
constexpr double kWidestOverGap = 2;
/// or if it can't add more than this share of the targets' floor to their `core`.
constexpr double kShareOfFloor = 0.25;
/// A uniform medium has 82% of its `core` within so many softenings.
constexpr double kReachOfCore = 3;

struct Source {
  std::uint64_t id;
  Position position;
  double mass, softening;
};

/// A node of the tree, or a part of a leaf.
struct Clump {
  Box box;
  Position centre{};
  double mass = 0;
  std::uint64_t count = 0;
  std::optional<Node> node = std::nullopt;
  std::span<const Source> sources = {};  ///< Only without a node.
  std::array<Clump*, 2> parts{};         ///< Once it is opened. The second may be null.

  bool is_group() const { return !node && count <= kGroupPoints; }
};

/// `count` bodies in one place, with `mass` in all.
void add(Surroundings& sums, double mass, double count, double squared_distance, double softening) {
  const double core = softening * softening, inverse = 1 / std::sqrt(squared_distance + core);
  const double tide = mass * inverse * inverse * inverse;
  sums.core += tide * core * inverse * inverse;
  const double distance = std::sqrt(squared_distance);
  sums.pull =
      std::max(sums.pull, tide * distance * std::max(1 / (count * softening), kPeakPull * inverse));
}

/// What one target needs, or the most that any of several needs.
struct Needs {
  double floor = kInfinity;
  double softening = kInfinity;

  /// Whether that mass pulls less hard than the floor.
  bool is_faint(double mass, double squared_gap) const {
    return mass < floor * softening * (squared_gap + softening * softening);
  }
  bool can_ignore(double mass, double squared_gap) const {
    const double reach = kReachOfCore * softening;
    return squared_gap > reach * reach && is_faint(mass, squared_gap);
  }
};

class Walk {
 public:
  Walk(TreeReader& tree, const Settings& settings)
      : tree_(tree), space_(tree.space()), settings_(settings), kinds_(Kinds(settings).count()) {}

  void run(std::span<const Point> targets, std::span<const double> floors,
           std::span<Surroundings> found) {
    pending_ = {read(0)};
    descend(targets, floors, found, 0, {});
  }

 private:
  /// `far` has all sources but those in `pending_` from `first` on.
  void descend(std::span<const Point> targets, std::span<const double> floors,
               std::span<Surroundings> found, std::size_t first, Surroundings far) {
    const Box box = box_of(targets);
    Needs needs{.floor = std::ranges::min(floors)};
    for (const Point& point : targets) {
      needs.softening = std::min(needs.softening, softening_of(settings_, point.id));
    }
    const std::size_t end = pending_.size();
    for (std::size_t i = first; i < end; ++i) sort_out(*pending_[i], box, needs, far);
    const std::span near = std::span(pending_).subspan(end);
    if (near.empty() ||
        (targets.size() <= kFewTargets && std::ranges::all_of(near, &Clump::is_group))) {
      for (std::size_t i = 0; i < targets.size(); ++i)
        found[i] = sum_up(targets[i], floors[i], near, far);
    } else {
      const std::size_t half = targets.size() / 2;
      descend(targets.first(half), floors.first(half), found.first(half), end, far);
      descend(targets.subspan(half), floors.subspan(half), found.subspan(half), end, far);
    }
    pending_.resize(end);
  }

  /// Adds the clump to `far`, opens it, or leaves it to the parts of the targets.
  void sort_out(Clump& clump, const Box& box, const Needs& needs, Surroundings& far) {
    const double gap = space_.squared_gap(box, clump.box);
    if (needs.can_ignore(clump.mass, gap)) return;
    const double own = clump.box.squared_diagonal(), theirs = box.squared_diagonal();
    const double core = needs.softening * needs.softening;
    const double weight = std::max(1.0, kPeakPull / kShareOfFloor * core / (gap + core));
    const bool may_be_only_the_target = gap == 0 && clump.count <= kGroupPoints;
    const bool is_compact = !may_be_only_the_target &&
                            std::max(own, theirs) <= kWidestOverGap * kWidestOverGap * gap + core;
    if (is_compact || needs.is_faint(weight * clump.mass, gap)) {
      Position middle{};
      for (int axis = 0; axis < 3; ++axis) middle[axis] = (box.low[axis] + box.high[axis]) / 2;
      add(far, clump.mass, static_cast<double>(clump.count),
          space_.squared_distance(middle, clump.centre), needs.softening);
    } else if (clump.is_group() || own < theirs) {
      pending_.push_back(&clump);
    } else {
      if (clump.parts[0] == nullptr) clump.parts = parts_of(clump);
      for (Clump* part : clump.parts) {
        if (part != nullptr) sort_out(*part, box, needs, far);
      }
    }
  }

  Surroundings sum_up(const Point& target, double floor, std::span<Clump* const> groups,
                      Surroundings sums) const {
    const Needs needs{floor, softening_of(settings_, target.id)};
    const Box place{target.position, target.position};
    for (const Clump* group : groups) {
      if (needs.can_ignore(group->mass, space_.squared_gap(place, group->box))) continue;
      for (const Source& source : group->sources) {
        const double squared = space_.squared_distance(target.position, source.position);
        if (source.id == target.id || needs.can_ignore(source.mass, squared)) continue;
        add(sums, source.mass, 1, squared, std::max(needs.softening, source.softening));
      }
    }
    return sums;
  }

  std::array<Clump*, 2> parts_of(const Clump& clump) {
    if (!clump.node) {
      const std::size_t half = first_half(clump.count);
      return {gather(clump.sources.first(half)), gather(clump.sources.subspan(half))};
    }
    if (!clump.node->is_leaf()) return {read(clump.node->children), read(clump.node->children + 1)};
    std::vector<Source>& sources = leaves_.emplace_back();
    sources.reserve(clump.count);
    for (const SourcePoint& point : tree_.read_sources(*clump.node))
      sources.push_back({point.id, point.where(), point.mass, softening_of(settings_, point.id)});
    return {gather(sources), nullptr};
  }

  Clump* read(std::uint64_t index) {
    Node node;
    Clump clump;
    for (int kind = 0; kind < kinds_; ++kind) {
      Part part;
      read_parts(tree_, kind, index, {&node, 1}, &part);
      weigh(clump, part.multipole.centre, part.multipole.mass);
    }
    clump.box = node.box;
    clump.count = node.points.size();
    clump.node = node;
    return keep(clump);
  }

  Clump* gather(std::span<const Source> sources) {
    Clump clump{.box = {}, .count = sources.size(), .sources = sources};
    for (const Source& source : sources) {
      clump.box.include(source.position);
      weigh(clump, source.position, source.mass);
    }
    return keep(clump);
  }

  /// Until `keep`, the centre is multiplied by the mass.
  static void weigh(Clump& clump, const Position& position, double mass) {
    clump.mass += mass;
    for (int axis = 0; axis < 3; ++axis) clump.centre[axis] += mass * position[axis];
  }

  Clump* keep(Clump clump) {
    for (int axis = 0; axis < 3; ++axis)
      clump.centre[axis] = clump.mass > 0 ? clump.centre[axis] / clump.mass : clump.box.low[axis];
    return &clumps_.emplace_back(clump);
  }

  TreeReader& tree_;
  const Space space_;
  const Settings& settings_;
  const int kinds_;
  std::deque<Clump> clumps_;
  std::deque<std::vector<Source>> leaves_;
  std::vector<Clump*> pending_;  // A stack of lists, one for each level of `descend`.
};

}  // namespace

std::vector<Surroundings> surroundings_of(std::span<const Point> points,
                                          std::span<const double> floors, TreeReader& tree,
                                          const Settings& settings) {
  std::vector<Surroundings> found(points.size());
  for (std::size_t first = 0; first < points.size(); first += kTargetsPerWalk) {
    const std::size_t count = std::min(kTargetsPerWalk, points.size() - first);
    Walk(tree, settings)
        .run(points.subspan(first, count), floors.subspan(first, count),
             std::span(found).subspan(first, count));
  }
  return found;
}

}  // namespace epocharray::trees::gravity
