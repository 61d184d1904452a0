// Fetches what the walk is likely to need for points that will be asked for later.
#pragma once

#include "trees/gravity/simd/pack.h"

namespace epocharray::trees::gravity {
namespace {

/// A walk by geometry alone, which never waits. Where nodes have not arrived it asks for them and
/// turns back, and the next call gets further. A wrong guess costs only time.
class Prefetcher {
 public:
  explicit Prefetcher(CellCache& cells) : cells_(cells) {}

  void explore(std::span<const Cell> roots, Range points) {
    roots_ = roots;
    points_ = points;
    if (points.empty()) return;
    for (const Cell& root : roots) explore_regions(root);
  }

  /// For scattered targets it explores around their groups, since their leaves are too thin and
  /// wide to be a good guide. Returns whether it finished.
  bool explore(std::span<const Cell> roots, std::span<const Cell> groups) {
    roots_ = roots;
    points_ = {};
    leaves_.clear();
    for (const Cell& group : groups) leaves_.push_back(&group);
    return explore_around_leaves();
  }

 private:
  void explore_regions(const Cell& cell) {
    const Range range = cell.node->points;
    if (cell.neighbours_requested || range.end <= points_.begin || range.begin >= points_.end)
      return;
    if (range.size() <= kRegionPoints || cell.is_leaf()) {
      leaves_.clear();
      cell.neighbours_requested = collect_leaves(cell) && explore_around_leaves();
    } else if (const Cell* children = cells_.open_if_resident(cell)) {
      explore_regions(children[0]);
      explore_regions(children[1]);
    }
  }

  /// These two return whether they finished, without turning back at a missing node.
  bool collect_leaves(const Cell& cell) {
    if (cell.is_leaf()) {
      leaves_.push_back(&cell);
      return true;
    }
    const Cell* children = cells_.open_if_resident(cell);
    return children != nullptr && collect_leaves(children[0]) && collect_leaves(children[1]);
  }

  bool explore_around_leaves() {
    bool finished = true;
    for (std::size_t first = 0; first < leaves_.size(); first += kLanes) {
      const std::size_t count = std::min<std::size_t>(kLanes, leaves_.size() - first);
      origin_ = leaves_[first];
      view_.softening_squared = 0.0f;
      radius_ = view_.place({&leaves_[first], count}, *origin_);
      // Distant sources are much the same for neighbouring regions, and are most of the work. So
      // only some walks look for them.
      const bool looks_far = walks_++ % tuning::kPrefetchFarPeriod == 0;
      large_reach_ = looks_far ? tuning::kPrefetchFarReach : tuning::kPrefetchLargeReach;
      finished &= explore_sources() || looks_far;
    }
    return finished;
  }

  bool explore_sources() {
    bool finished = true;
    generation_.clear();
    for (const Cell& root : roots_) generation_.push_back(&root);
    for (; !generation_.empty(); generation_.swap(children_)) {
      likely_.resize(generation_.size());
      for (std::size_t i = 0; i < likely_.size(); ++i) likely_[i] = likely_opened(*generation_[i]);
      std::size_t kept = 0;
      // Without branches.
      for (std::size_t i = 0; i < generation_.size(); ++i) {
        generation_[kept] = generation_[i];
        kept += likely_[i] != 0;
      }
      children_.clear();
      generation_.resize(kept);
      // So that the misses in the processor's cache overlap.
      for (const Cell* source : generation_) prefetch<1>(&source->node->points);
      for (const Cell* source : generation_) finished &= open(*source);
    }
    return finished;
  }

  EA_INLINE bool open(const Cell& source) {
    const Range range = source.node->points;
    // The pass itself fetches the points that it will ask for.
    if (!source.divisible || (points_.begin <= range.begin && range.end <= points_.end))
      return true;
    if (source.is_leaf()) {
      cells_.request(source);
      return true;
    }
    if (range.size() <= tuning::kPrefetchWholePoints && cells_.is_all_resident(source)) return true;
    const Cell* children = cells_.open_if_resident(source);
    if (children == nullptr) return false;
    prefetch<1>(children);
    prefetch<1>(children + 1);
    children_.push_back(children);
    children_.push_back(children + 1);
    return true;
  }

  /// Sources much smaller than a leaf are left out: a sparse leaf may surround a dense clump,
  /// whose inside it never looks at.
  EA_INLINE Mask likely_opened(const Cell& source) const {
    Lanes away[3];
    const Lanes squared = view_.separate(nearest_image_of(source), away);
    const Lanes radius = source.radius;
    const Mask large = at_most(radius_ * tuning::kPrefetchLarge, radius);
    const Lanes reach = radius_ * tuning::kPrefetchOwnReach +
                        radius * select(large, large_reach_, tuning::kPrefetchReach);
    return at_most(squared, reach * reach) & at_most(radius_ * tuning::kPrefetchSmallest, radius);
  }

  EA_INLINE Interaction nearest_image_of(const Cell& source) const {
    Interaction interaction = Interaction::of(source, *origin_, kAllLanes);
    if (images_ == nullptr) return interaction;
    for (int axis = 0; axis < 3; ++axis) {
      const float length = images_->lattice().lengths[axis], offset = interaction.offset[axis];
      if (std::abs(offset) > length / 2) interaction.offset[axis] -= std::copysign(length, offset);
    }
    return interaction;
  }

  CellCache& cells_;
  const Images* images_ = cells_.images();
  std::span<const Cell> roots_;
  Range points_;
  std::uint64_t walks_ = 0;
  std::vector<const Cell*> leaves_, generation_, children_;
  std::vector<Mask> likely_;

  // The leaves whose surroundings are being explored.
  const Cell* origin_ = nullptr;
  Viewpoints view_;
  Lanes radius_;
  float large_reach_ = 0;
};

}  // namespace
}  // namespace epocharray::trees::gravity
