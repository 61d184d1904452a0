// Compiled once for each instruction set.
#include "trees/memory/leaf_order.h"

#include <bit>
#include <cstring>

#include "trees/simd/target_begin.h"

#include "trees/simd/box_in_lanes.h"
#include "trees/simd/compress.h"
#include "trees/simd/fold.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kPrefetchesAtOnce = 12;
constexpr int kWidth = EA_VECTOR_BITS / 32;

/// A point has a *key* for each axis: its coordinate on a grid over the leaf, followed by its
/// index. So no two keys of an axis are equal. The grid is precise enough, since the order only
/// serves speed.
constexpr int kIndexBits = 10;
constexpr double kGridCells = 1 << 20;
static_assert(kMaxLeafPoints <= 1 << kIndexBits);

/// Rows have room for a whole vector after their last key.
struct Keys {
  alignas(Integers) std::int32_t along[3][kMaxLeafPoints + kGroupPoints];
};

Integers load(const std::int32_t* from) {
  Integers keys;
  std::memcpy(&keys, from, sizeof keys);
  return keys;
}

/// One bit for each lane whose key is below `limit`.
unsigned below(Integers keys, std::int32_t limit) {
#if EA_VECTOR_BITS == 512
  return _mm512_cmplt_epi32_mask(__m512i(keys), _mm512_set1_epi32(limit));
#elif EA_VECTOR_BITS == 256
  return _mm256_movemask_ps(__m256(keys < limit));
#else
  const Integers bits = (keys < limit) & Integers{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
#endif
}

/// Plain code has no instruction for this, so it looks its four lanes up.
int count_of(unsigned lanes) {
  return kWidth > 4 ? std::popcount(lanes) : 0x4332'3221'3221'2110 >> 4 * lanes & 15;
}

/// Some consecutive points, from `first` on, which is a multiple of kGroupPoints.
struct Part {
  int first, count;
  int side;  ///< Which of two sets of Keys holds them.

  /// Calls `visit(place, inside)` for each vector of keys. `inside` tells which lanes are the
  /// part's.
  [[gnu::always_inline]] void for_each_vector(auto visit) const {
    int at = first;
    for (; at + kWidth <= first + count; at += kWidth) visit(at, Integers{} == 0);
    if (at < first + count) visit(at, lane_numbers() < first + count - at);
  }
};

struct Span {
  int axis = 0;
  std::int32_t low = 0, high = -1;
};

Span widest_span(const Keys& keys, const Part& part) {
  Span widest;
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    Integers low = load(&keys.along[axis][part.first]), high = low;
    part.for_each_vector([&](int at, Integers inside) {
      const Integers some = inside ? load(&keys.along[axis][at]) : low;
      low = some < low ? some : low;
      high = some > high ? some : high;
    });
    const Span span{axis, fold(low, [](auto a, auto b) { return a < b ? a : b; }),
                    fold(high, [](auto a, auto b) { return a > b ? a : b; })};
    const bool is_wider = span.high - span.low > widest.high - widest.low;
    widest = {is_wider ? axis : widest.axis, is_wider ? span.low : widest.low,
              is_wider ? span.high : widest.high};
  }
  return widest;
}

/// A limit below which exactly `count` of the part's keys lie. It is found by bisection, which has
/// no branch but its end.
std::int32_t limit_for(const std::int32_t* keys, const Part& part, Span span, int count) {
  while (true) {
    const std::int32_t limit = span.high - (span.high - span.low) / 2;
    Integers counts{};
    part.for_each_vector(
        [&](int at, Integers inside) { counts -= inside & (load(keys + at) < limit); });
    const int found = fold(counts, [](auto a, auto b) { return a + b; });
    if (found == count) return limit;
    const std::int32_t is_too_low = -(found < count);
    span.low += (limit - span.low) & is_too_low;
    span.high += (limit - span.high) & ~is_too_low;
  }
}

/// Copies the part's keys so that the `count` lowest points on its widest axis come first. For two
/// groups, one row is enough: only their indices are needed.
template <int kRows>
void select_lowest(const Keys& keys, const Part& part, int count, Keys& into) {
  const Span span = widest_span(keys, part);
  const std::int32_t limit = limit_for(keys.along[span.axis], part, span, count);
  int place = part.first;
  // The lower half goes first, since its last vector runs into the upper half.
  for (const unsigned flip : {0u, (1u << kWidth) - 1}) {
    part.for_each_vector([&](int at, Integers inside) {
      const unsigned lanes =
          (below(load(&keys.along[span.axis][at]), limit) ^ flip) & below(inside, 0);
#pragma GCC unroll 3
      for (int row = 0; row < kRows; ++row) {
        store_compressed(lanes, load(&keys.along[row][at]), &into.along[row][place]);
      }
      place += count_of(lanes);
    });
  }
}

using Positions = Reals[kMaxLeafPoints / kLanes][3];

/// Lanes beyond the last point repeat it. Returns a node with the points' `box` and `min_id`.
Node load_positions(const ScatteredLeaf leaf, Positions& positions) {
  BoxInLanes box;
  std::uint64_t min_id = Node().min_id;
  const std::size_t last = leaf.indices.size() - 1;
  for (std::size_t first = 0; first < leaf.indices.size(); first += kLanes) {
    const PointsInLanes some = load_points([&](std::size_t lane) {
      const Point* point = leaf.points + leaf.indices[std::min(first + lane, last)];
      min_id = std::min(min_id, point->id);
      return point;
    });
    box.include(some);
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) positions[first / kLanes][axis] = some.position[axis];
  }
  return {.box = box.result(), .min_id = min_id};
}

void make_keys(const Positions& positions, std::size_t count, const Box box, Keys& keys) {
  using Halves = std::int32_t __attribute__((vector_size(EA_VECTOR_BITS / 16)));
  const double finest = kGridCells / box.width(box.widest_axis());
  const double scale = finest < kInfinity ? finest : 0;
  Halves index;
  for (std::size_t lane = 0; lane < kLanes; ++lane) index[lane] = lane;
  for (std::size_t first = 0; first < count; first += kLanes, index += int{kLanes}) {
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const Reals offset = positions[first / kLanes][axis] - box.low[axis];
      const Halves key = __builtin_convertvector(offset * scale, Halves) << kIndexBits | index;
      std::memcpy(&keys.along[axis][first], &key, sizeof key);
    }
  }
}

/// Asks for about as many of the upcoming points as a core can wait for without stalling.
[[gnu::always_inline]] inline void prefetch_some(ScatteredLeaf& leaf) {
  const std::size_t count = std::min<std::size_t>(leaf.upcoming.size(), kPrefetchesAtOnce);
  for (const std::uint32_t index : leaf.upcoming.first(count)) {
    __builtin_prefetch(leaf.points + index, 0, 2);
  }
  leaf.upcoming = leaf.upcoming.subspan(count);
}

/// An assignment would be compiled to moves of 16 bytes.
[[gnu::always_inline]] inline void copy_point(const Point& from, Point& to) {
#pragma GCC unroll 4
  for (std::size_t at = 0; at < sizeof(Point); at += sizeof(Integers)) {
    Integers words;
    __builtin_memcpy(&words, reinterpret_cast<const char*>(&from) + at, sizeof words);
    __builtin_memcpy(reinterpret_cast<char*>(&to) + at, &words, sizeof words);
  }
}

/// A part's stores may run into the next part. So all parts of one level are split from left to
/// right, and a group is copied out before the next level begins.
void split_into_groups(ScatteredLeaf leaf, Keys (&keys)[2], Point* into) {
  Part parts[2 * kMaxLeafPoints / kGroupPoints] = {{0, static_cast<int>(leaf.indices.size()), 0}};
  for (std::size_t next = 0, end = 1; next < end; ++next) {
    const Part part = parts[next];
    const auto copy_out = [&](const Keys& from) {
      prefetch_some(leaf);
      for (int i = part.first; i < part.first + part.count; ++i) {
        copy_point(leaf.points[leaf.indices[from.along[0][i] & ((1 << kIndexBits) - 1)]], into[i]);
      }
    };
    prefetch_some(leaf);
    const int half = first_half(part.count);
    if (part.count <= int{kGroupPoints}) {
      copy_out(keys[part.side]);
    } else if (half == kGroupPoints) {
      select_lowest<1>(keys[part.side], part, half, keys[!part.side]);
      copy_out(keys[!part.side]);
    } else {
      select_lowest<3>(keys[part.side], part, half, keys[!part.side]);
      parts[end++] = {part.first, half, !part.side};
      parts[end++] = {part.first + half, part.count - half, !part.side};
    }
  }
  while (!leaf.upcoming.empty()) prefetch_some(leaf);
}

Node order(const ScatteredLeaf& leaf, Point* into) {
  Positions positions;
  const Node node = load_positions(leaf, positions);
  Keys keys[2];
  make_keys(positions, leaf.indices.size(), node.box, keys[0]);
  split_into_groups(leaf, keys, into);
  return node;
}

}  // namespace
}  // namespace epocharray::trees

#include "trees/simd/target_end.h"

namespace epocharray::trees {

template <InstructionSet Set>
Node order_leaf_with(const ScatteredLeaf& leaf, Point* into) {
  return order(leaf, into);
}
template Node order_leaf_with<InstructionSet{EA_VECTOR_BITS}>(const ScatteredLeaf&, Point*);

}  // namespace epocharray::trees
