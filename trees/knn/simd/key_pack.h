// As many queries as a vector has lanes of float32, each with a sorted list of keys.
//
// A key is a squared distance whose lowest bits are replaced by a label, which identifies the
// source point. So an entry of a list is one number, and an insertion costs one minimum and one
// maximum for each entry.
#pragma once

#include "trees/knn/simd/float_leaf.h"

namespace epocharray::trees {
namespace {

/// What the packs of a search have in common.
struct ListShape {
  /// A list's length is a multiple of this. Two stretches of this length fit in the registers.
  static constexpr std::size_t kStretch = 5;

  /// Queries that are few probably lie far apart, and then each has its own groups of sources.
  ListShape(const SearchSettings& settings, bool few_queries)
      : wanted(settings.k + settings.exclude_self),
        places((wanted / kStretch + 1) * kStretch),
        groups(few_queries        ? 256
               : settings.k <= 16 ? 64
                                  : 128) {}

  std::uint32_t label_mask() const { return groups * kGroupPoints - 1; }

  std::size_t wanted;    ///< The neighbours, and the query itself if it is among the sources.
  std::size_t places;    ///< At least one more than `wanted`, to detect near ties.
  std::uint32_t groups;  ///< How many groups of sources a pack can tell apart.
};

class KeyPack {
 public:
  /// Beyond any distance that the search deals with.
  static constexpr float kEmpty = 0x1p120f;

  /// Lanes beyond `positions` repeat the last of them. The arrays have the sizes of `shape`.
  KeyPack(std::span<const Triple> positions, const ListShape& shape, Floats* keys,
          SourceLeaves::GroupNumber* groups)
      : keys_(keys), groups_(groups) {
    for (std::size_t lane = 0; lane < kWidth; ++lane) {
      const Triple& position = positions[std::min(lane, positions.size() - 1)];
      for (int axis = 0; axis < 3; ++axis) position_[axis][lane] = position[axis];
    }
    std::fill_n(keys, shape.places, bound_);
  }

  /// The queries as seen from the centre of a source leaf.
  struct View {
    Floats at[3];
  };
  View view(Triple offset) const {
    return {{position_[0] + offset[0], position_[1] + offset[1], position_[2] + offset[2]}};
  }

  /// For each lane, the squared distance at and beyond which no point can matter.
  Floats bound() const { return bound_; }
  bool wants(const View& view, const FloatBox& box) const {
    Floats sum{};
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const Floats nearest =
          kLesser(kGreater(view.at[axis], splat(box.low[axis])), splat(box.high[axis]));
      sum = square_plus(nearest - view.at[axis], sum);
    }
    return below(sum, bound_) != 0;
  }
  /// The groups in which some lane may find a nearer point. Testing all groups before offering any
  /// saves branch mispredictions.
  GroupSet wanted(const View& view, const FloatBoxes& boxes, GroupSet groups) const {
    GroupSet chosen = 0;
    for (; groups != 0; groups &= groups - 1) {
      const int group = std::countr_zero(groups);
      chosen |= GroupSet{wants(view, boxes[group])} << group;
    }
    return chosen;
  }

  /// Offers a group of candidates. If any is of use, `keep()` must give the number of their copy.
  void offer(const View& view, const Triple* candidates, const ListShape& shape, auto keep) {
    Floats distances[kGroupPoints];
    const std::uint32_t useful = measure(view, candidates, distances);
    if (useful == 0) return;
    const SourceLeaves::GroupNumber copy = keep();
    if (copy == SourceLeaves::kNoCopy || used_groups_ == shape.groups) return give_up();
    const std::uint32_t first_label = used_groups_ * kGroupPoints;
    groups_[used_groups_++] = copy;

    constexpr std::size_t kStretch = ListShape::kStretch;
    std::uint32_t mask = shape.label_mask();
    for (std::size_t place = 0; place < shape.places; place += 2 * kStretch, mask = 0) {
      if (place + kStretch < shape.places) {
        insert<2 * kStretch>(keys_ + place, distances, useful, mask, first_label);
      } else {
        insert<kStretch>(keys_ + place, distances, useful, mask, first_label);
      }
    }
    bound_ = kLesser(keys_[shape.wanted], keys_[shape.wanted - 1] * kLookBeyond);
  }

  void give_up() { bound_ = Floats{}; }

  /// The lanes whose first `shape.wanted` entries are certain to be the nearest points. That
  /// assumes that no distance is wrong by more than `slack` plus the rounding of its last few bits.
  std::uint32_t decided(const ListShape& shape, float slack) const {
    const Floats inside = Floats(Bits(keys_[shape.wanted - 1]) | shape.label_mask());
    const Floats outside = Floats(Bits(bound_) & ~shape.label_mask());
    Floats distance;
    for (std::size_t lane = 0; lane < kWidth; ++lane) distance[lane] = std::sqrt(outside[lane]);
    return below(inside + 4 * slack * distance, outside * (1 - 0x1p-17f));
  }

  /// The point at a place of one lane's list.
  const SourcePoint& point(std::size_t lane, std::size_t place, const ListShape& shape,
                           const SourceLeaves& leaves) const {
    const std::uint32_t label =
        std::bit_cast<std::uint32_t>(keys_[place][lane]) & shape.label_mask();
    return leaves.point(groups_[label / kGroupPoints], label % kGroupPoints);
  }

 private:
  /// How far past the last wanted point a list looks, to see that no other is as close.
  static constexpr float kLookBeyond = 1 + 0x1p-6f;
  /// Is added to each squared distance. A processor may be set to take subnormal keys for 0.
  static constexpr float kLeastKey = 0x1p-120f;

  /// Returns the candidates that are within some lane's bound. Marking them first costs one
  /// misprediction, and not one for each.
  std::uint32_t measure(const View& view, const Triple* candidates, Floats* distances) const {
    Bits marks{};
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kGroupPoints; ++i) {
      Floats sum = splat(kLeastKey);
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis)
        sum = square_plus(view.at[axis] - candidates[i][axis], sum);
      distances[i] = sum;
      marks = marked(marks, sum, bound_, 1u << i);
    }
    return fold(marks, [](auto a, auto b) { return a | b; });
  }

  /// Inserts the `useful` keys into one stretch of the lists. Each is replaced in `keys` by the key
  /// that it pushes off the end of the stretch. First, the bits of `mask` in each key are replaced
  /// by its label.
  template <std::size_t kPlaces>
  static void insert(Floats* stretch, Floats* keys, std::uint32_t useful, std::uint32_t mask,
                     std::uint32_t first_label) {
    Floats places[kPlaces];
#pragma GCC unroll 10
    for (std::size_t i = 0; i < kPlaces; ++i) places[i] = stretch[i];
    for (; useful != 0; useful &= useful - 1) {
      const std::uint32_t i = std::countr_zero(useful);
      const Floats key = Floats((Bits(keys[i]) & ~mask) | ((first_label + i) & mask));
      keys[i] = kGreater(places[kPlaces - 1], key);
#pragma GCC unroll 10
      for (std::size_t place = kPlaces - 1; place > 0; --place) {
        places[place] = kLesser(places[place], kGreater(places[place - 1], key));
      }
      places[0] = kLesser(places[0], key);
    }
#pragma GCC unroll 10
    for (std::size_t i = 0; i < kPlaces; ++i) stretch[i] = places[i];
  }

  Floats position_[3];
  Floats bound_ = splat(kEmpty);
  Floats* keys_;
  SourceLeaves::GroupNumber* groups_;  // The copies that labels refer to.
  std::uint32_t used_groups_ = 0;
};

}  // namespace
}  // namespace epocharray::trees
