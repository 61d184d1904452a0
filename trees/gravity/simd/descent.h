// The dual-tree walk. Targets go down their tree about four levels at a time, 16 cells abreast:
// regions, then patches, then bunches, then points. Each takes from its parent the field so far and
// the sources that are still too close. Only targets are written to, so each result has one writer.
//
// This is the upper half, which needs no points. It runs for all patches before the lower half
// runs for any, so that any points that were not prefetched earlier can be fetched together.
#pragma once

#include "trees/gravity/simd/expander.h"
#include "trees/gravity/simd/patch_solver.h"
#include "trees/gravity/simd/scout.h"

namespace epocharray::trees::gravity {
namespace {

template <bool kRefined>
class Descent final : public Kernels {
 public:
  Descent(TreeReader& tree, const Settings& settings, std::span<std::byte> memory)
      : accuracy_(settings.accuracy),
        tolerance_(tuning::tolerance_for(settings.accuracy)),
        cells_(tree, settings.softening, &Expander::expand, memory),
        softening_(settings.softening * cells_.units().length) {}

  void expect(Range points) override { scout_.explore(cells_.start(), points); }
  void expect(const Targets& targets) override {
    scout_.explore(cells_.start(), target_cells_.outline(targets, cells_.units()));
  }

  void evaluate(Range points, std::span<Force> forces, Work& work) override {
    const Cell& root = cells_.start();
    solve({cells_, root, root, nullptr, points, forces, softening_, accuracy_, tolerance_, work});
  }

  void evaluate(const Targets& targets, std::span<Force> forces, Work& work) override {
    expect(targets);
    solve({cells_,
           cells_.start(),
           target_cells_.build(targets, cells_.units()),
           &targets,
           {0, forces.size()},
           forces,
           softening_,
           accuracy_,
           tolerance_,
           work});
  }

 private:
  struct PlannedPatch {
    Target target;
    Range sources;  // In patch_sources_.
  };

  void solve(Evaluation evaluation) {
    const double overestimate = run(evaluation);
    if (overestimate <= tuning::kOverestimate) return;
    // Most pulls cancel here, as they do on a line, or well within the softening length.
    evaluation.tolerance /= power<3>(overestimate);
    run(evaluation);
    evaluation.work.repeated_points += evaluation.wanted.size();
  }

  /// Returns by what factor the accelerations were overestimated, as an rms.
  double run(Evaluation evaluation) {
    patches_.clear();
    patch_sources_.clear();
    const Meeting everything{&evaluation.root};
    const auto plan_region = [&](const Target& region, Meetings sources) {
      descend(evaluation, region, sources, 0, tuning::kPatchShare,
              [&](const Target& patch, Meetings closer) { plan(patch, closer); });
    };
    descend(evaluation, Target{&evaluation.target_root}, {&everything, 1}, kRegionPoints,
            tuning::kRegionShare, plan_region);

    // Unless it has been there already.
    if (evaluation.scattered == nullptr) scout_.explore(evaluation.root, evaluation.wanted);
    std::uint64_t solved = 0;
    for (const auto& [target, sources] : patches_) {
      patch_solver_.solve(evaluation, target,
                          patch_sources_.all().subspan(sources.begin, sources.size()));
      solved += target.cell->patch_points;
    }
    return std::sqrt(evaluation.overestimates / solved);
  }

  /// Splits `parent` into wanted cells that are patches or have at most `most_points`, and calls
  /// `visit` for each, with the sources that it has to deal with further down.
  void descend(const Evaluation& evaluation, const Target& parent, Meetings sources,
               std::uint64_t most_points, float share, const auto& visit) {
    std::vector<const Cell*> parts;
    collect(*parent.cell, evaluation.wanted, most_points, parts);
    MeetingList seen, kept;
    for (std::size_t first = 0; first < parts.size(); first += kLanes) {
      const std::size_t count = std::min<std::size_t>(kLanes, parts.size() - first);
      Pack pack({&parts[first], count}, parent, *parts[first], softening_);
      seen.assign_from(sources, pack.origin());
      // A first cut by geometry alone is fine enough to estimate the accelerations from.
      sifter_.sift<false>(pack, seen.all());
      kept.assign(sifter_.far());
      kept.append(sifter_.close());
      pack.set_tolerance(kept.all(), evaluation.tolerance * share);

      sifter_.sift<false>(pack, seen.all());
      pack.add_fields<true>(sifter_.far());
      evaluation.work.far_interactions += sifter_.far().size();
      kept.assign(sifter_.close());
      for (int lane = 0; lane < pack.size(); ++lane) {
        seen.assign_lane(kept.all(), lane);
        visit(pack.target(lane), seen.all());
      }
    }
  }

  void collect(const Cell& cell, Range wanted, std::uint64_t most_points,
               std::vector<const Cell*>& parts) {
    const Range points = cell.node->points;
    if (points.end <= wanted.begin || points.begin >= wanted.end) return;
    if (cell.is_patch() || points.size() <= most_points) return parts.push_back(&cell);
    const Cell* children = cells_.open(cell);
    collect(children[0], wanted, most_points, parts);
    collect(children[1], wanted, most_points, parts);
  }

  void plan(const Target& patch, Meetings sources) {
    const std::size_t first = patch_sources_.size();
    patch_sources_.append(sources);
    patches_.push_back({patch, {first, patch_sources_.size()}});
  }

  const float accuracy_;
  const float tolerance_;
  CellCache cells_;
  const double softening_;  // In the solver's units.
  TargetCells target_cells_{&Expander::expand};
  Scout scout_{cells_};
  Sifter sifter_{cells_};
  PatchSolver<kRefined> patch_solver_{cells_};
  std::vector<PlannedPatch> patches_;
  MeetingList patch_sources_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
