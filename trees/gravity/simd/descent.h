// The dual-tree walk. Targets go down their tree about four levels at a time, 16 cells side by
// side: regions, then leaves, then groups, then points. Each target takes over from its parent the
// field so far and the sources that are still too close. Only targets are written to, so each
// result has one writer.
//
// This is the upper half, which needs no points. It runs for all leaves before the lower half
// runs for any, so that any points that were not prefetched earlier can be fetched together.
#pragma once

#include "trees/gravity/simd/expander.h"
#include "trees/gravity/simd/leaf_solver.h"
#include "trees/gravity/simd/prefetcher.h"

namespace epocharray::trees::gravity {
namespace {

/// At the default accuracy a call pins no more than the cache has room for, whatever the points.
/// Most of the main job's calls need a third of these limits.
constexpr CellCounts kLowerLimits{2000, CellCache::kRoom.leaves};
constexpr std::size_t kMostUpperNodes = CellCache::kRoom.nodes - kLowerLimits.nodes;
/// A call with more points than a batch may pin one more node for every kPointsPerUpperNode extra
/// points.
constexpr std::size_t kUsualCallPoints = 1 << 14;
constexpr std::size_t kPointsPerUpperNode = 8;
/// The planned leaves are solved once their lists have so many sources.
constexpr std::size_t kMostPlannedSources = 1 << 15;

class Descent final : public Kernels {
 public:
  Descent(TreeReader& tree, const Settings& settings, std::span<std::byte> memory)
      : accuracy_(settings.accuracy),
        room_(std::max(1.0, tuning::room_for(settings.accuracy))),
        tolerance_(tuning::tolerance_for(settings.accuracy)),
        cells_(tree, settings, &Expander::expand, memory) {}

  void expect(Range points) override {
    const std::span<const Cell> roots = cells_.start();
    prefetcher_.explore(roots, points);
    if (!points.empty() && roots.size() == 1 && !cells_.images()) rehearse(roots, points);
  }
  void expect(const Targets& targets) override {
    if (targets.indices.empty()) return;
    // A wrong match costs only time.
    const std::array key{targets.indices.front(), targets.indices.back(), targets.indices.size()};
    if (std::ranges::find(explored_, key) != explored_.end()) return;
    if (prefetcher_.explore(cells_.start(), target_cells_.outline(targets, cells_.units())))
      explored_ = {key, explored_[0]};
  }

  void evaluate(Range points, int kind, float share, std::span<Force> forces, Work& work) override {
    solve({cells_.start()[kind], nullptr, kind, share, work}, points, forces);
  }

  void evaluate(const Targets& targets, int kind, float share, std::span<Force> forces,
                Work& work) override {
    expect(targets);
    solve({target_cells_.build(targets, cells_.units()), &targets, kind, share, work},
          {0, forces.size()}, forces);
  }

  CellCache& cells() override { return cells_; }

 private:
  struct PlannedLeaf {
    Target target;
    Range sources;                                       // In leaf_sources_.
    std::optional<double> overestimates = std::nullopt;  // Once it is solved.
  };

  /// The regions of a call, or the leaves of a region. Its lists are kept to reuse their memory.
  struct Level {
    std::uint64_t most_points;  // Of a target that is not a leaf.
    float share;                // Of the tolerance.
    OpeningTest opening_test;
    std::vector<const Cell*> targets = {};
    InteractionList sources = {}, first_cut = {};
    std::vector<std::uint32_t> places = {};
  };

  /// What stays the same if a call is split.
  struct Call {
    const Cell& target_root;
    const Targets* scattered;
    int kind;
    float share;  // A factor on the tolerance.
    Work& work;
  };

  Evaluation evaluation_of(std::span<const Cell> roots, const Call& call, Range wanted,
                           std::span<Force> forces) {
    const double points = roots[0].node->points.size();
    const double share =
        cells_.images() ? tuning::periodic_share_among(points) : tuning::share_among(points);
    const auto scaled = [&](std::size_t limit) { return static_cast<std::size_t>(limit * room_); };
    const std::size_t more_points = std::max(forces.size(), kUsualCallPoints) - kUsualCallPoints;
    return {cells_,
            roots,
            call.target_root,
            call.scattered,
            wanted,
            forces,
            cells_.softening_for(call.kind),
            accuracy_,
            static_cast<float>(share * call.share * tolerance_),
            call.work,
            {.nodes = scaled(kMostUpperNodes + more_points / kPointsPerUpperNode)},
            {scaled(kLowerLimits.nodes), scaled(kLowerLimits.leaves)}};
  }

  void solve(const Call& call, Range wanted, std::span<Force> forces) {
    Evaluation evaluation = evaluation_of(cells_.start(), call, wanted, forces);
    cells_.images() ? solve_periodic(evaluation, *cells_.images()) : solve_open(evaluation);
    if (evaluation.must_be_split) {
      ++call.work.split_calls;
      const std::uint64_t half = wanted.size() / 2;
      solve(call, {wanted.begin, wanted.begin + half}, forces.first(half));
      solve(call, {wanted.begin + half, wanted.end}, forces.subspan(half));
      return;
    }
    leaf_solver_.redo_weak_points();
    call.work.overflow_bytes = cells_.overflow_bytes();
  }

  /// Classifies the sources for the first regions among `points`, only to start fetching the
  /// distant nodes that this needs. Which nodes those are depends on the tolerances, which the
  /// prefetcher knows nothing of.
  void rehearse(std::span<const Cell> roots, Range points) {
    std::vector<const Cell*> regions;
    cells_.pin_for_call();
    collect(roots[0], points, kRegionPoints, /*may_wait=*/false, regions);
    if (regions.empty()) return;
    regions.resize(std::min<std::size_t>(regions.size(), kLanes));
    Work unused;
    const Evaluation evaluation =
        evaluation_of(roots, {roots[0], nullptr, 0, 1, unused}, points, {});
    Pack pack(regions, Target{&roots[0]}, *regions[0], evaluation.softening);
    const Interaction root{.source = &roots[0]};
    regions_.opening_test.set_may_wait(false);
    classify_upper(evaluation, regions_, pack, Interactions(&root, 1));
  }

  /// Leaves the results in the level's `opening_test`.
  void classify_upper(const Evaluation& evaluation, Level& level, Pack& pack, const auto& sources) {
    OpeningTest& test = level.opening_test;
    level.sources.assign_from(sources, pack.origin(), pack.size(), cells_.shifts());
    test.set_limits(evaluation.upper_limits);
    // A first cut by geometry alone is fine enough to estimate the accelerations from.
    test.classify<false>(pack, level.sources.all());
    if (!test.is_complete()) return;
    level.first_cut.clear();
    test.far().append_to(level.first_cut);
    test.close().append_to(level.first_cut);
    pack.set_tolerance(level.first_cut.all(), level.share, evaluation);
    test.classify<false>(pack, level.sources.all());
  }

  void solve_open(Evaluation& evaluation) {
    const double overestimate = run(evaluation);
    if (overestimate <= tuning::kOverestimate) return;
    // Most pulls cancel here, as they do on a line, or well within the softening length.
    evaluation.tolerance /= power<3>(overestimate);
    run(evaluation);
    evaluation.work.repeated_points += evaluation.wanted.size();
  }

  /// In a box that is nearly uniform, no estimate comes close. The first run then costs a small
  /// part of the second, and gives it the accelerations to set its tolerances by.
  void solve_periodic(Evaluation& evaluation, Images& images) {
    const Softening& softening = evaluation.softening;
    evaluation.far_images = &images.coarse(softening);
    evaluation.least_strength = images.least_acceleration();
    evaluation.mean_density = images.mean_density();
    if (run(evaluation) <= tuning::kOverestimate) return;
    evaluation.tolerance *= tuning::kRepeatShare;
    weaknesses_.assign(evaluation.forces.size(), 0);
    evaluation.weaknesses = weaknesses_;
    // The accelerations that a run found may have been mostly error, so repeat until they stop
    // falling.
    for (int repeats = 0; repeats < tuning::kMostRepeats; ++repeats) {
      if (evaluation.must_be_split || !note_weaknesses(evaluation)) return;
      evaluation.far_images =
          &images.fit_for(evaluation.found_strength(evaluation.target_root), softening);
      run(evaluation);
      evaluation.work.repeated_points += evaluation.wanted.size();
    }
  }

  /// Returns whether the accelerations are much weaker than those that were noted before.
  bool note_weaknesses(const Evaluation& evaluation) {
    const Units& units = cells_.units();
    const double least = evaluation.least_strength * power<2>(units.length) * units.per_mass;
    double squared_ratios = 0;
    for (std::size_t i = 0; i < weaknesses_.size(); ++i) {
      const auto [x, y, z] = evaluation.forces[i].acceleration;
      const double size = std::hypot(double{x}, y, z);
      const float weakness = size > least ? power<2>(least / size) : 1;
      squared_ratios += weakness / (std::exchange(weaknesses_[i], weakness) + 1e-37);
    }
    return squared_ratios > power<2>(tuning::kOverestimate) * weaknesses_.size();
  }

  /// Returns by what factor the accelerations were overestimated, as an rms; or 0 if the call must
  /// be split.
  double run(Evaluation& evaluation) {
    evaluation.softening.newtonian = tuning::newtonian_for(evaluation.tolerance);
    leaves_.clear();
    leaf_sources_.clear();
    leaf_solver_.forget_weak_points();
    everything_.clear();
    for (std::uint16_t image = 0; image < cells_.shifts().size(); ++image) {
      for (const Cell& root : evaluation.roots)
        everything_.push_back({.source = &root, .image = image});
    }
    const auto plan_region = [&](const Target& region, Sources sources) {
      descend(evaluation, region_leaves_, region, sources,
              [&](const Target& leaf, Sources closer) { plan(evaluation, leaf, closer); });
    };
    cells_.pin_for_call();
    descend(evaluation, regions_, Target{&evaluation.target_root}, everything_, plan_region);
    if (evaluation.must_be_split) return 0;

    // The prefetcher skips the regions that it has explored already.
    cells_.pin_briefly();
    if (evaluation.scattered == nullptr) prefetcher_.explore(evaluation.roots, evaluation.wanted);
    solve_leaves(evaluation);
    double overestimates = 0, points = 0;
    for (const PlannedLeaf& leaf : leaves_) {
      overestimates += *leaf.overestimates;
      points += leaf.target.cell->leaf_points;
    }
    return std::sqrt(overestimates / points);
  }

  /// A leaf whose sources have not all arrived is put off, so that a call's misses overlap with
  /// each other and with its work. No result depends on that order.
  void solve_leaves(Evaluation& evaluation) {
    for (const bool may_wait : {false, true}) {
      for (auto& [target, sources, overestimates] : leaves_) {
        if (overestimates) continue;
        evaluation.overestimates = 0;
        const Interactions interactions =
            leaf_sources_.all().subspan(sources.begin, sources.size());
        if (leaf_solver_.solve(evaluation, target, interactions, may_wait)) {
          overestimates = evaluation.overestimates;
        }
      }
    }
    leaf_sources_.clear();
  }

  /// Splits `parent` into the wanted cells of that level, and calls `visit` for each, with the
  /// sources that it has to deal with further down.
  void descend(Evaluation& evaluation, Level& level, const Target& parent, const auto& sources,
               const auto& visit) {
    std::vector<const Cell*>& parts = level.targets;
    parts.clear();
    collect(*parent.cell, evaluation.wanted, level.most_points, /*may_wait=*/true, parts);
    OpeningTest& test = level.opening_test;
    test.set_may_wait(true);
    for (std::size_t first = 0; first < parts.size(); first += kLanes) {
      const std::size_t count = std::min<std::size_t>(kLanes, parts.size() - first);
      Pack pack({&parts[first], count}, parent, *parts[first], evaluation.softening);
      classify_upper(evaluation, level, pack, sources);
      if (test.is_too_wide() && evaluation.wanted.size() > kLeafPoints)
        evaluation.must_be_split = true;
      if (evaluation.must_be_split) return;
      evaluation.work.far_interactions += pack.add_fields(test.far(), series_sum_);
      for (int lane = 0; lane < pack.size() && !evaluation.must_be_split; ++lane)
        visit(pack.target(lane), test.close().of(lane, level.places));
    }
  }

  void collect(const Cell& cell, Range wanted, std::uint64_t most_points, bool may_wait,
               std::vector<const Cell*>& parts) {
    const Range points = cell.node->points;
    if (points.end <= wanted.begin || points.begin >= wanted.end) return;
    if (cell.is_leaf() || points.size() <= most_points) return parts.push_back(&cell);
    const Cell* children = may_wait ? cells_.open(cell) : cells_.open_if_resident(cell);
    if (children == nullptr) return;
    collect(children[0], wanted, most_points, may_wait, parts);
    collect(children[1], wanted, most_points, may_wait, parts);
  }

  void plan(Evaluation& evaluation, const Target& leaf, Sources sources) {
    if (leaf_sources_.size() + sources.size() > kMostPlannedSources) {
      solve_leaves(evaluation);
      cells_.pin_for_call();
    }
    const std::size_t first = leaf_sources_.size();
    leaf_sources_.append(sources);
    leaves_.push_back({leaf, {first, leaf_sources_.size()}});
  }

  const float accuracy_;
  const double room_;  // A factor on the limits.
  const float tolerance_;
  CellCache cells_;
  TargetCells target_cells_{&Expander::expand};
  Prefetcher prefetcher_{cells_};
  Level regions_{kRegionPoints, tuning::kRegionShare, OpeningTest(cells_)};
  Level region_leaves_{0, tuning::kLeafShare, OpeningTest(cells_)};
  SeriesSum series_sum_;
  LeafSolver leaf_solver_{cells_, series_sum_};
  std::vector<PlannedLeaf> leaves_;
  InteractionList leaf_sources_;
  std::vector<Interaction> everything_;  // The roots, and their near images.
  std::vector<float> weaknesses_;
  /// The last scattered targets whose surroundings have all been requested: those of this call and
  /// of the next.
  std::array<std::array<std::uint64_t, 3>, 2> explored_{};
};

}  // namespace
}  // namespace epocharray::trees::gravity
