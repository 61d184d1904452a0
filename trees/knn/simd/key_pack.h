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

  /// Takes one vector of the group's points. The arrays have the sizes of `shape`.
  KeyPack(const FloatGroup& group, std::size_t vector, const ListShape& shape, Floats* keys,
          SourceLeaves::GroupNumber* groups)
      : keys_(keys), groups_(groups) {
    for (int axis = 0; axis < 3; ++axis) {
      position_.at[axis].set(FloatGroup::vector(group.position[axis], vector));
    }
    std::fill_n(keys, shape.places, bound_);
  }

  /// The queries as seen from the centre of their own leaf, or of a source leaf.
  struct View {
    StoredFloats at[3];
  };
  const View& own_view() const { return position_; }
  View view(const Triple& offset) const {
    View view;
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      view.at[axis].set(position_.at[axis].get() + offset[axis]);
    }
    return view;
  }

  /// For each lane, the squared distance at and beyond which no point can matter.
  Floats bound() const { return bound_; }
  bool wants(const View& view, const FloatBox& box) const {
    Floats sum{};
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const Floats at = view.at[axis].get();
      const Floats nearest = lesser(greater(at, splat(box.low[axis])), splat(box.high[axis]));
      sum = square_plus(nearest - at, sum);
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
  void offer(const View& view, const FloatGroup& candidates, const ListShape& shape, auto keep) {
    const std::uint32_t useful = within_bounds(view, candidates);
    if (useful == 0) return;
    const SourceLeaves::GroupNumber copy = keep();
    if (copy == SourceLeaves::kNoCopy || used_groups_ == shape.groups) return give_up();
    const std::uint32_t first_label = used_groups_ * kGroupPoints, mask = shape.label_mask();
    groups_[used_groups_++] = copy;

    const auto key_of = [&](std::uint32_t i) {
      Floats sum = splat(kLeastKey);
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        sum = square_plus(view.at[axis].get() - candidates.position[axis][i], sum);
      }
      return Floats((Bits(sum) & ~mask) | (first_label + i));
    };
    Floats pushed_off[kGroupPoints];
    const auto pushed_key = [&](std::uint32_t i) { return pushed_off[i]; };
    insert(0, shape, useful, key_of, pushed_off);
    for (std::size_t place = kLongStretch; place < shape.places; place += kLongStretch) {
      insert(place, shape, useful, pushed_key, pushed_off);
    }
    bound_ = lesser(bound_, lesser(keys_[shape.wanted], keys_[shape.wanted - 1] * kLookBeyond));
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

  /// The points at one place of the lists of kLanes lanes. Only for decided lanes do they mean
  /// anything.
  [[gnu::always_inline]] PointsInLanes points(std::size_t first_lane, std::size_t place,
                                              const ListShape& shape,
                                              const SourceLeaves& leaves) const {
    const auto* keys = reinterpret_cast<const char*>(&keys_[place]) + first_lane * sizeof(float);
    return load_points([&](std::size_t lane) {
      std::uint32_t key;
      std::memcpy(&key, keys + lane * sizeof key, sizeof key);
      const std::size_t label = key & shape.label_mask();
      return leaves.points_of(groups_[label / kGroupPoints]) + label % kGroupPoints;
    });
  }

 private:
  /// How far past the last wanted point a list looks, to see that no other is as close.
  static constexpr float kLookBeyond = 1 + 0x1p-6f;
  /// Is added to each squared distance. A processor may be set to take subnormal keys for 0.
  static constexpr float kLeastKey = 0x1p-120f;

  static constexpr std::size_t kLongStretch = 2 * ListShape::kStretch;

  /// All candidates that are within some lane's bound, and rarely some more. Only a quarter
  /// of the candidates are, so this test must be cheap: |q - c|^2 < bound is taken as
  /// c^2 / 2 + (q^2 - bound) / 2 - q.c < 0, with the candidates in the lanes.
  std::uint32_t within_bounds(const View& view, const FloatGroup& candidates) const {
    Floats square{};
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) square = square_plus(view.at[axis].get(), square);
    StoredFloats excess;
    excess.set(square * ((1 - kDotRounding) / 2) - bound_ * ((1 + kDotRounding) / 2));
    // Memory can broadcast a lane for free. The compiler would rather shuffle registers.
    __asm__("" : "+m"(excess) : "r"(&view) : "memory");

    Bits signs[kVectorsPerGroup] = {};
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < kWidth; ++lane) {
#pragma GCC unroll 4
      for (std::size_t i = 0; i < kVectorsPerGroup; ++i) {
        Floats sum = FloatGroup::vector(candidates.half_square, i) + excess.lanes[lane];
#pragma GCC unroll 3
        for (int axis = 0; axis < 3; ++axis) {
          sum = less_product(sum, FloatGroup::vector(candidates.position[axis], i),
                             splat(view.at[axis].lanes[lane]));
        }
        signs[i] |= Bits(sum);
      }
    }
    std::uint32_t useful = 0;
    for (std::size_t i = 0; i < kVectorsPerGroup; ++i) useful |= signs_of(signs[i]) << i * kWidth;
    return useful;
  }

  /// Inserts the key of each `useful` candidate into the one or two stretches that begin at
  /// `place`, and notes the key that it pushes off their end.
  [[gnu::always_inline]] void insert(std::size_t place, const ListShape& shape,
                                     std::uint32_t useful, auto key_of, Floats* pushed_off) {
    if (place + kLongStretch <= shape.places) {
      insert<kLongStretch>(keys_ + place, useful, key_of, pushed_off);
    } else {
      insert<ListShape::kStretch>(keys_ + place, useful, key_of, pushed_off);
    }
  }

  template <std::size_t kPlaces>
  [[gnu::always_inline]] static void insert(Floats* stretch, std::uint32_t useful, auto key_of,
                                            Floats* pushed_off) {
    Floats places[kPlaces];
#pragma GCC unroll 10
    for (std::size_t i = 0; i < kPlaces; ++i) places[i] = stretch[i];
    for (; useful != 0; useful &= useful - 1) {
      const std::uint32_t i = std::countr_zero(useful);
      const Floats key = key_of(i);
      pushed_off[i] = greater(places[kPlaces - 1], key);
#pragma GCC unroll 10
      for (std::size_t place = kPlaces - 1; place > 0; --place) {
        places[place] = lesser(places[place], greater(places[place - 1], key));
      }
      places[0] = lesser(places[0], key);
    }
#pragma GCC unroll 10
    for (std::size_t i = 0; i < kPlaces; ++i) stretch[i] = places[i];
  }

  View position_;
  Floats bound_ = splat(kEmpty);
  Floats* keys_;
  SourceLeaves::GroupNumber* groups_;  // The copies that labels refer to.
  std::uint32_t used_groups_ = 0;
};

}  // namespace
}  // namespace epocharray::trees
