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

  /// Queries that are few probably lie far apart, and then each meets more points in vain.
  ListShape(const SearchSettings& settings, bool few_queries)
      : wanted(settings.k + settings.exclude_self),
        places((wanted / kStretch + 1) * kStretch),
        labels(std::clamp<std::size_t>(
            std::bit_ceil((wanted + 1) * kWidth * (few_queries ? 12 : 3)), 256, 4096)),
        seeds(1 + wanted * 2 / kGroupPoints) {}

  std::uint32_t label_mask() const { return labels - 1; }

  std::size_t wanted;    ///< The neighbours, and the query itself if it is among the sources.
  std::size_t places;    ///< At least one more than `wanted`, to detect near ties.
  std::uint32_t labels;  ///< How many source points a pack can tell apart.
  std::size_t seeds;     ///< How many groups give a pack its first bounds.
};

class KeyPack {
 public:
  /// Beyond any distance that the search deals with.
  static constexpr float kEmpty = 0x1p120f;

  /// Takes one vector of the group's points, of which the first `count` are queries. The arrays
  /// have the sizes of `shape`.
  KeyPack(const FloatGroup& group, std::size_t vector, std::size_t count, const ListShape& shape,
          Floats* keys, SourceLeaves::PointNumber* labelled)
      : keys_(keys), labelled_(labelled) {
    for (int axis = 0; axis < 3; ++axis)
      position_.at[axis] = FloatGroup::vector(group.position[axis], vector);
    std::fill_n(keys, shape.places, splat(kEmpty));
    bound_ = lane_numbers() < static_cast<int>(count) ? splat(kEmpty) : Floats{};
  }

  /// The queries as seen from the centre of their own leaf, or of a source leaf.
  struct View {
    [[gnu::always_inline]] Floats squared_gaps(const FloatBox& box) const {
      const auto gap = [&](int axis) {
        return lesser(greater(at[axis], splat(box.low[axis])), splat(box.high[axis])) - at[axis];
      };
      const Floats x = gap(0);
      return square_plus(gap(2), square_plus(gap(1), x * x));
    }

    Floats at[3];
  };
  View view(const Triple& offset) const {
    const auto& [x, y, z] = position_.at;
    return {{x + offset[0], y + offset[1], z + offset[2]}};
  }

  /// For each lane, the squared distance at and beyond which no point can matter.
  Floats bound() const { return bound_; }
  /// Whether a lane may find a nearer point in the box, as seen from the pack's own leaf.
  bool wants(const FloatBox& box) const { return below(position_.squared_gaps(box), bound_) != 0; }

  /// One bit for each point of a group that is within the bound of one of these lanes. They are
  /// mostly one or two, so the points are in the lanes here.
  [[gnu::always_inline]] std::uint32_t within_bounds(const View& view, std::uint32_t lanes,
                                                     const FloatGroup& group) const {
    Floats least[kVectorsPerGroup] = {};  // Of the squared distances, less the bounds.
    do {
      const int lane = __builtin_ctz(lanes);
#pragma GCC unroll 4
      for (std::size_t i = 0; i < kVectorsPerGroup; ++i) {
        const auto away = [&](int axis) {
          return word_of(&view.at[axis], lane) - FloatGroup::vector(group.position[axis], i);
        };
        least[i] =
            lesser(least[i], squared_length(away(0), away(1), away(2)) - word_of(&bound_, lane));
      }
    } while ((lanes &= lanes - 1) != 0);
    std::uint32_t points = 0;
    for (std::size_t i = 0; i < kVectorsPerGroup; ++i)
      points |= below(least[i], Floats{}) << i * kWidth;
    return points;
  }

  /// Gives all lanes some `points` of a group, whose copies start at `first`.
  [[gnu::always_inline]] void offer(const View& view, const FloatGroup& group, std::uint32_t points,
                                    SourceLeaves::PointNumber first, const ListShape& shape) {
    if (used_labels_ + kGroupPoints > shape.labels) return give_up();
    SourceLeaves::PointNumber* labelled = labelled_ + used_labels_;
    Bits label = Bits{} + used_labels_;
    used_labels_ += std::popcount(points);
    const std::uint32_t kept = ~shape.label_mask();
    const auto key_of = [&](std::size_t i) {
      const auto away = [&](int axis) { return view.at[axis] - group.position[axis][i]; };
      *labelled++ = first + i;
      const Floats squared = squared_length(away(0), away(1), away(2));
      const Bits key = (Bits(squared) & kept) | label;
      label += 1;
      return Floats(key);
    };
    Floats pushed_off[kGroupPoints];
    if (shape.places == kLongStretch) {
      insert<kLongStretch>(keys_, points, key_of, nullptr);
    } else {
      const auto pushed_key = [&](std::size_t i) { return pushed_off[i]; };
      insert(0, shape, points, key_of, pushed_off);
      for (std::size_t place = kLongStretch; place < shape.places; place += kLongStretch)
        insert(place, shape, points, pushed_key, pushed_off);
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
      return leaves.copy_of(labelled_[key & shape.label_mask()]);
    });
  }

 private:
  /// How far past the last wanted point a list looks, to see that no other is as close.
  static constexpr float kLookBeyond = 1 + 0x1p-6f;
  /// Is added to each squared distance. A processor may be set to take subnormal keys for 0.
  static constexpr float kLeastKey = 0x1p-120f;

  static constexpr std::size_t kLongStretch = 2 * ListShape::kStretch;

  static Floats squared_length(Floats x, Floats y, Floats z) {
    return square_plus(z, square_plus(y, square_plus(x, splat(kLeastKey))));
  }

  /// Inserts the keys of some `points` into the one or two stretches that begin at `place`, and
  /// notes the key that each pushes off their end.
  [[gnu::always_inline]] void insert(std::size_t place, const ListShape& shape,
                                     std::uint32_t points, auto key_of, Floats* pushed_off) {
    if (place + kLongStretch <= shape.places) {
      insert<kLongStretch>(keys_ + place, points, key_of, pushed_off);
    } else {
      insert<ListShape::kStretch>(keys_ + place, points, key_of, pushed_off);
    }
  }

  template <std::size_t kPlaces>
  [[gnu::always_inline]] static void insert(Floats* stretch, std::uint32_t points, auto key_of,
                                            auto pushed_off) {
    Floats places[kPlaces];
#pragma GCC unroll 10
    for (std::size_t i = 0; i < kPlaces; ++i) places[i] = stretch[i];
    for (; points != 0; points &= points - 1) {
      const std::size_t i = static_cast<unsigned>(__builtin_ctz(points));
      const Floats key = key_of(i);
      if constexpr (!std::is_null_pointer_v<decltype(pushed_off)>)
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
  Floats bound_;
  Floats* keys_;
  SourceLeaves::PointNumber* labelled_;  // The copy that each label refers to.
  std::uint32_t used_labels_ = 0;
};

}  // namespace
}  // namespace epocharray::trees
