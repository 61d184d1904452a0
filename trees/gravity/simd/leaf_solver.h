// The lower half of the walk: from one leaf through its groups to its points.
#pragma once

#include "trees/gravity/reference.h"
#include "trees/gravity/simd/group_sum.h"
#include "trees/gravity/simd/opening_test.h"

namespace epocharray::trees::gravity {
namespace {

class LeafSolver {
 public:
  LeafSolver(CellCache& cells, SeriesSum& series_sum)
      : series_sum_(series_sum), group_opening_test_(cells), point_opening_test_(cells) {}

  /// Stores the forces on the leaf's points, and unpins what was pinned briefly. If `may_wait` is
  /// false and some sources are not cached, it only requests them, and returns false.
  bool solve(Evaluation& evaluation, const Target& leaf, Interactions sources, bool may_wait) {
    evaluation_ = &evaluation;
    leaf_ = leaf.cell;
    is_beside_heap_ = is_beside_heap();
    group_opening_test_.set_may_wait(may_wait);
    point_opening_test_.set_may_wait(may_wait);
    const Outcome outcome = solve_groups(leaf, sources, {0, kLanes});
    if (outcome != Outcome::too_wide || !may_wait) return outcome == Outcome::solved;
    ++evaluation.work.wide_leaves;
    solve_in_halves(leaf, sources, {0, groups_.size()});
    return true;
  }

  /// Where pulls nearly cancel, errors that suit the neighbours are too large. Such points would
  /// dominate the rms error, so they are redone from the root. That waits for the end of the call,
  /// since a run may be discarded and repeated.
  void forget_weak_points() { weak_.clear(); }
  void redo_weak_points() {
    if (weak_.empty()) return;
    Evaluation& evaluation = *evaluation_;
    // Consecutive bodies share their walks, and the order of the leaves depends on the cache.
    std::ranges::sort(weak_, {}, [](const WeakPoint& point) {
      return point.leaf->node->points.begin + point.place;
    });
    std::vector<Reference::Body> bodies;
    std::vector<Force*> forces;
    for (const auto& [leaf, place] : weak_) {
      leaf_ = leaf;
      if (Force* force = force_at(place))
        bodies.emplace_back(body_at(place)).force = *forces.emplace_back(force);
    }
    if (bodies.empty()) return;
    const double accuracy = tuning::accuracy_for_weak(
        evaluation.accuracy, double(bodies.size()) / evaluation.forces.size());
    Reference(evaluation.cells, evaluation.roots, accuracy, &walk_points<EA_VECTOR_BITS>)
        .refine(bodies);
    for (std::size_t i = 0; i < bodies.size(); ++i) *forces[i] = bodies[i].force;
    evaluation.work.weak_points += weak_.size();
  }

 private:
  struct WeakPoint {
    const Cell* leaf;
    int place;
  };

  enum class Outcome { solved, incomplete, too_wide };

  /// The vector kernels take a heap's centre as it is rounded, which shows nearby unless softening
  /// hides it. Only a tiny leaf takes a multipole from so near.
  bool is_beside_heap() const {
    const double reach = tuning::kRoundingOfCells * leaf_->coarseness() / evaluation_->accuracy;
    if (leaf_->radius > reach || evaluation_->softening.own() >= reach) return false;
    for (const Position& shift : evaluation_->cells.shifts()) {
      for (const Cell& root : evaluation_->roots) {
        if (has_heap_within(reach + leaf_->radius, root, shift)) return true;
      }
    }
    return false;
  }

  bool has_heap_within(double reach, const Cell& cell, const Position& shift) const {
    Position toward;
    for (int i = 0; i < 3; ++i)
      toward[i] = toward_image(leaf_->centre[i], cell.centre[i], shift[i]);
    if (squared_distance(toward, {}) > power<2>(reach + kRimMargin * cell.radius)) return false;
    if (cell.is_heap || cell.is_leaf() || cell.radius == 0) return cell.is_heap;
    bool found = false;
    evaluation_->cells.for_each_child(
        cell, [&](const Cell& child) { found = found || has_heap_within(reach, child, shift); });
    return found;
  }

  /// `which` are places among the leaf's groups.
  Outcome solve_groups(const Target& leaf, Interactions sources, Range which) {
    Evaluation& evaluation = *evaluation_;
    evaluation.cells.pin_briefly();
    groups_.clear();
    collect_groups(*leaf_);
    const auto groups = std::span(groups_).subspan(
        which.begin, std::min<std::size_t>(which.end, groups_.size()) - which.begin);

    Pack pack(groups, leaf, *leaf_, evaluation.softening);
    sources_.assign_from(sources, *leaf_, pack.size(), evaluation.cells.shifts());
    const float share = tuning::kGroupShare * (which.size() < kLanes ? tuning::kWideShare : 1);
    pack.set_tolerance(sources_.all(), share, evaluation);
    if (!classify(pack, groups)) {
      if (which.size() == 1) leave_to_lone_walks(pack.target(0));
      return Outcome::too_wide;
    }
    if (!group_opening_test_.is_complete() || !point_opening_test_.is_complete())
      return Outcome::incomplete;

    evaluation.work.near_interactions += pack.add_fields(group_opening_test_.far(), series_sum_);
    for (int lane = 0; lane < pack.size(); ++lane) solve_group(pack.target(lane), lane);
    return Outcome::solved;
  }

  /// Returns false if the groups need more sources than may be open at once.
  bool classify(const Pack& pack, std::span<const Cell* const> groups) {
    group_opening_test_.set_limits(evaluation_->lower_limits);
    group_opening_test_.classify<true>(pack, sources_.all());
    if (group_opening_test_.is_too_wide()) return false;
    point_opening_test_.set_limits(evaluation_->lower_limits);
    point_opening_test_.classify(GroupBoxes(pack, groups), group_opening_test_.close());
    return !point_opening_test_.is_too_wide();
  }

  void solve_in_halves(const Target& leaf, Interactions sources, Range which) {
    const std::uint64_t middle = which.begin + which.size() / 2;
    for (const Range half : {Range{which.begin, middle}, Range{middle, which.end}}) {
      if (half.empty() || solve_groups(leaf, sources, half) == Outcome::solved) continue;
      if (half.size() > 1) solve_in_halves(leaf, sources, half);
    }
  }

  /// Queues the group's points for walk_points, which keeps no source open once they have passed
  /// it.
  void leave_to_lone_walks(const Target& target) {
    const Group& group = *target.cell->group;
    for (int i = 0; i < target.cell->leaf_points; ++i) {
      store(group.first_place + i, {0, target.strength, 0, 0}, 0);  // For the first tolerance.
      weak_.push_back({leaf_, group.first_place + i});
    }
  }

  void collect_groups(const Cell& cell) {
    if (cell.group == nullptr) {
      const Cell* children = evaluation_->cells.open(cell);
      collect_groups(children[0]);
      collect_groups(children[1]);
    } else if (cell.leaf_points > 0) {
      groups_.push_back(&cell);
    }
  }

  /// Where a group's points lie in the tree, if the group is not one of the tree's own.
  std::span<const std::uint64_t> scattered_indices(const Cell& group) const {
    if (evaluation_->scattered == nullptr) return {};
    return evaluation_->scattered->indices.subspan(
        leaf_->node->points.begin + group.group->first_place, group.leaf_points);
  }

  Reference::Body body_at(int place) const {
    const std::uint64_t at = leaf_->node->points.begin + place;
    const int kind = evaluation_->softening.kind;
    if (const Targets* targets = evaluation_->scattered) {
      return {targets->indices[at], targets->points[at].position, targets->points[at].mass, kind};
    }
    const SourcePoint& point = evaluation_->cells.leaf_points(*leaf_)[place];
    return {at, point.where(), point.mass, kind};
  }

  [[gnu::noinline]] void solve_group(const Target& target, int group_lane) {
    if (is_beside_heap_) return leave_to_lone_walks(target);
    const Cell& cell = *target.cell;
    GroupSum sum(target, *leaf_, scattered_indices(cell), evaluation_->softening);
    const Sources far = point_opening_test_.far().of(group_lane, far_);
    const Sources close = point_opening_test_.close().of(group_lane, close_);
    sum.add(far, close, rounding_allowed(tuning::kOneSourceShare * target.strength),
            rough_pull(target), [&](Mask lanes, std::span<const CellImage> sources) {
              return walk(target, lanes, sources);
            });
    if (evaluation_->far_images) add_far_images_to(sum, target);
    evaluation_->work.point_interactions += far.size();
    evaluation_->work.group_pairs += close.size();

    Lanes total[4];
    for (int i = 0; i < 4; ++i) total[i] = sum.far()[i] + sum.near()[i];
    store_group(cell, total, sum.met_itself());
    Lanes strength = max(evaluation_->least_strength, rough_length(total + 1));
    const Mask present = first_lanes(cell.leaf_points);
    if (const Mask unresolved = present & sum.unresolved(rounding_allowed(strength)))
      resolve(target, group_lane, unresolved, sum, strength);
    check_strength(target, strength, present);
    const Mask unsure = at_most(strength, max(total[0] * blur_of_centres(), tuning::kFaintest));
    for (Mask left = present & unsure; left != 0; left &= left - 1)
      weak_.push_back({leaf_, cell.group->first_place + __builtin_ctz(left)});
    // A point that is alone in its leaf sees that leaf as a multipole, and its own potential is
    // subtracted later. If its own potential is most of the sum, rounding has spoiled the rest, so
    // the point is redone.
    if (leaf_->leaf_points > 1 && evaluation_->scattered == nullptr) return;
    for (Mask left = present & ~sum.met_itself(); left != 0; left &= left - 1) {
      const int lane = __builtin_ctz(left);
      const float mass = cell.group->mass[lane];
      if (mass > 0.9 * total[0][lane] * evaluation_->softening.own()) {
        weak_.push_back({leaf_, cell.group->first_place + lane});
      }
    }
  }

  /// Within the softening a pull grows with the distance, so in a tiny heap the rounding of its
  /// cells' centres shows. That may spoil accelerations below the potential times this.
  float blur_of_centres() const {
    const double softening = evaluation_->softening.own();
    if (leaf_->radius >= softening) return 0;
    return tuning::kRoundingOfCells * leaf_->coarseness() /
           (evaluation_->accuracy * softening * softening);
  }

  /// Across a small group, the field of the far images is as good as uniform.
  void add_far_images_to(GroupSum& sum, const Target& group) const {
    const float change = tuning::kFarTide * evaluation_->mean_density * group.cell->radius;
    if (change <= tuning::kUniformFarShare * evaluation_->accuracy * group.weakest) {
      sum.add_uniform(group.far_images);
    } else {
      sum.add(*evaluation_->far_images);
    }
  }

  /// The error that float32 may leave in an acceleration of that `strength`.
  template <class T>
  EA_INLINE T rounding_allowed(const T& strength) const {
    return strength * (evaluation_->accuracy * tuning::kRoundingShare) +
           tuning::kMeanTide * evaluation_->mean_density * leaf_->radius * 0x1p-23f;
  }

  /// The strongest pull of one point that may go without a refined square root.
  float rough_pull(const Target& group) const {
    if (evaluation_->roots[0].node->points.size() < tuning::kLeastPointsForRoughRoots) return 0;
    const Softening& softening = evaluation_->softening;
    if (softening.kernel == Kernel::spline &&
        spline_reach(softening.own()) > tuning::kMostRoughReach * group.cell->radius)
      return 0;
    const float share =
        tuning::kRoughRootShare / kRootError * evaluation_->accuracy * group.discount;
    if (share < tuning::kLeastRoughPull) return 0;
    return std::min(share, tuning::kMostRoughPull) * group.strength;
  }

  /// The field of `sources` in float64, for each of some `lanes` of a group.
  [[gnu::noinline]] std::vector<Probe> walk(const Target& target, Mask lanes,
                                            std::span<const CellImage> sources) const {
    const float tolerance = std::min(target.strength, target.most_strength) * target.discount *
                            evaluation_->tolerance * tuning::kLonePointShare;
    const double allowed = tuning::kRoundingShare * evaluation_->accuracy * target.strength;
    std::vector<Probe> probes;
    probes.reserve(kLanes);
    for (; lanes != 0; lanes &= lanes - 1) {
      const Reference::Body body = body_at(target.cell->group->first_place + __builtin_ctz(lanes));
      probes.push_back({body.index, body.position, tolerance, allowed / tuning::kRoundingOfCells});
    }
    walk_points<EA_VECTOR_BITS>(evaluation_->cells, evaluation_->softening, sources, nullptr,
                                probes);
    evaluation_->work.close_points += probes.size();
    return probes;
  }

  /// Sums the near field of some `lanes` again, in float64, and sets their `strength`.
  void resolve(const Target& target, int group_lane, Mask lanes, const GroupSum& sum,
               Lanes& strength) {
    const Group& group = *target.cell->group;
    std::vector<CellImage> sources;
    for (const Interaction& interaction : group_opening_test_.close().of(group_lane, close_))
      sources.push_back({interaction.source, interaction.image});
    std::vector<Probe> probes = walk(target, lanes, sources);
    for (Probe& probe : probes) {
      const int lane = __builtin_ctz(std::exchange(lanes, lanes & (lanes - 1)));
      Field& field = probe.field;
      for (int i = 0; i < 4; ++i) field[i] += sum.far()[i][lane];
      store(group.first_place + lane, field, probe.met_itself ? 0 : group.mass[lane]);
      strength.set(lane, std::clamp<double>(std::hypot(field[1], field[2], field[3]),
                                            evaluation_->least_strength, 1e37));
    }
  }

  /// Compares the accelerations found with the one that the tolerances assumed.
  void check_strength(const Target& target, const Lanes& strength, Mask lanes) {
    if (target.assumed == 0) return;
    const Lanes share = max(strength * (1 / target.assumed), 1 / tuning::kMostOverestimate);
    const Lanes root = inverse_root(share);
    evaluation_->overestimates += fold(select(lanes, power<4>(root), 0.0f), kAdd);
    for (Mask weak = lanes & at_most(strength, target.weakest); weak != 0; weak &= weak - 1) {
      weak_.push_back({leaf_, target.cell->group->first_place + __builtin_ctz(weak)});
    }
  }

  /// Null if the call does not want that point of the leaf.
  EA_INLINE Force* force_at(int place) const {
    const std::uint64_t index = leaf_->node->points.begin + place - evaluation_->wanted.begin;
    return index < evaluation_->forces.size() ? &evaluation_->forces[index] : nullptr;
  }

  /// What `store` does, for a whole group.
  EA_INLINE void store_group(const Cell& cell, const Lanes (&field)[4], Mask met_itself) {
    const Units& units = evaluation_->cells.units();
    const double per_potential = units.length * units.per_mass;
    const FourDoubles lengths{units.length, units.length, units.length, -1};
    const int first = cell.group->first_place, count = cell.leaf_points;
    Rows rows[kRegisters];
    unroll<0, kRegisters>([&](auto i) EA_INLINE {
      const Register columns[] = {field[1].part[i], field[2].part[i], field[3].part[i],
                                  field[0].part[i]};
      rows[i] = Rows(columns);
    });
    const std::span<Force> forces = evaluation_->forces;
    const std::uint64_t start = leaf_->node->points.begin + first - evaluation_->wanted.begin;
    for (int lane = 0; lane < count; ++lane) {
      if (start + lane >= forces.size()) continue;
      const FourDoubles row =
          __builtin_convertvector(rows[lane / kWidth].of(lane % kWidth), FourDoubles);
      forces[start + lane] =
          std::bit_cast<Force>(__builtin_convertvector(row * per_potential * lengths, FourFloats));
    }
    for (Mask left = first_lanes(count) & ~met_itself; left != 0; left &= left - 1) {
      const int lane = __builtin_ctz(left);
      store(first + lane, {field[0][lane], field[1][lane], field[2][lane], field[3][lane]},
            cell.group->mass[lane]);
    }
  }

  EA_INLINE void store(int place, const Field& field, float own_mass) {
    if (Force* force = force_at(place))
      *force = force_of(field, own_mass, evaluation_->softening, evaluation_->cells.units());
  }

  SeriesSum& series_sum_;
  Evaluation* evaluation_ = nullptr;
  const Cell* leaf_ = nullptr;
  bool is_beside_heap_ = false;

  // Scratch space, kept to reuse its memory.
  std::vector<const Cell*> groups_;
  std::vector<WeakPoint> weak_;
  InteractionList sources_;
  OpeningTest group_opening_test_, point_opening_test_;
  std::vector<std::uint32_t> far_, close_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
