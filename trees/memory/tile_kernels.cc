// The kernels of tiles.h. Compiled once for each instruction set.
#include <cstring>
#include <utility>

#include "trees/tiles.h"

#include "trees/simd/target_begin.h"

#include "trees/memory/compensated.h"
#include "trees/simd/metric.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kVectorsPerTile = Tile::kPoints / kLanes;
constexpr std::size_t kVectorsPerPair = Tile::kPoints * kVectorsPerTile;
constexpr int kFewPoints = 8;

Reals load(const double* from) {
  Reals values;
  std::memcpy(&values, from, sizeof values);
  return values;
}

auto total(auto lanes) {
  auto sum = lanes[0];
#pragma GCC unroll 8
  for (std::size_t lane = 1; lane < kLanes; ++lane) sum += lanes[lane];
  return sum;
}

/// From point `i` of `a` to the points of `b` in one of its vectors.
[[gnu::always_inline]] inline Reals distances(const auto& metric, const Tile& a, std::size_t i,
                                              const Tile& b, std::size_t vector) {
  const Reals x = metric.apart(load(b.position[0] + vector * kLanes) - a.position[0][i], 0);
  const Reals y = metric.apart(load(b.position[1] + vector * kLanes) - a.position[1][i], 1);
  const Reals z = metric.apart(load(b.position[2] + vector * kLanes) - a.position[2][i], 2);
  return x * x + y * y + z * z;
}

struct AxisBounds {
  Reals gap, span;
};

[[gnu::always_inline]] inline AxisBounds bounds_along(const auto& metric, Reals low, Reals high,
                                                      const Box& box, int axis) {
  const Reals least = greater(greater(low - box.high[axis], box.low[axis] - high), Reals{});
  const Reals greatest = greater(high - box.low[axis], box.high[axis] - low);
  return {metric.at_least(least, greatest, axis), metric.at_most(least, greatest, axis)};
}

class Kernels final : public TileKernels {
 public:
  explicit Kernels(const Space& space) : space_(space) {}

  TileSet tiles_near(const Box& box, const TiledLeaf& leaf, double limit) const override {
    return select(box, leaf, limit, [](std::size_t, Reals, Reals) {});
  }

  TileSet tiles_near(const Box& box, const TiledLeaf& leaf, double limit,
                     Bounds& bounds) const override {
    return select(box, leaf, limit, [&](std::size_t first, Reals gaps, Reals spans) {
      std::memcpy(bounds.gap + first, &gaps, sizeof gaps);
      std::memcpy(bounds.span + first, &spans, sizeof spans);
    });
  }

  PointMask points_near(const Tile& tile, const Box& box, double limit) const override {
    return with_metric(space_, tile.box, box, [&](const auto& metric) {
      unsigned near = 0;
      for (std::size_t first = 0; first < Tile::kPoints; first += kLanes) {
        Reals gaps{};
        for (int axis = 0; axis < 3; ++axis) {
          const Reals at = load(tile.position[axis] + first);
          const Reals gap = bounds_along(metric, at, at, box, axis).gap;
          gaps += gap * gap;
        }
        near |= bits_of(at_most(gaps, broadcast(limit))) << first;
      }
      return static_cast<PointMask>(near & ((1u << tile.size) - 1));
    });
  }

  Masks points_near(const Tile& a, const Tile& b, double limit) const override {
    return with_metric(space_, a.box, b.box, [&](const auto& metric) {
      Masks masks{};
      // Most pairs of tiles only touch, so that few points of `a` are near the box of `b` at all.
      if (const PointMask near = points_near(a, b.box, limit); std::popcount(near) <= kFewPoints) {
        for (unsigned left = near; left != 0; left &= left - 1) {
          const int i = std::countr_zero(left);
#pragma GCC unroll 8
          for (std::size_t vector = 0; vector < kVectorsPerTile; ++vector) {
            masks[i] |= bits_of(at_most(distances(metric, a, i, b, vector), broadcast(limit)))
                        << vector * kLanes;
          }
        }
        return masks;
      }
      // A lane is a point of `a`, and collects a bit for each point of `b`.
#pragma GCC unroll 2
      for (std::size_t vector = 0; vector < kVectorsPerTile; ++vector) {
        Words bits{};
#pragma GCC unroll 16
        for (std::size_t j = 0; j < Tile::kPoints; ++j) {
          const Mask near = at_most(distances(metric, b, j, a, vector), broadcast(limit));
          bits = with_bits(bits, near, 1 << j);
        }
        using Narrow = PointMask __attribute__((vector_size(kLanes * sizeof(PointMask))));
        const Narrow narrow = __builtin_convertvector(bits, Narrow);
        std::memcpy(&masks[vector * kLanes], &narrow, sizeof narrow);
      }
      return masks;
    });
  }

  void count_within(const Tile& a, const Tile& b, std::span<const double> limits,
                    Sum* sums) const override {
    Reals all[kVectorsPerPair];
    measure(a, b, all);
    for (const double limit : limits) *sums++ = {count(all, limit)};
  }

  void weigh_between(const Tile& a, const Tile& b, std::span<const double> limits,
                     Sum* sums) const override {
    Reals all[kVectorsPerPair];
    measure(a, b, all);
    std::int64_t nearer = count(all, limits[0]);
    for (std::size_t bin = 0; bin + 1 < limits.size(); ++bin) {
      const std::int64_t within = count(all, limits[bin + 1]);
      sums[bin] = within == nearer ? Sum{} : weigh(a, b, all, limits[bin], limits[bin + 1]);
      sums[bin].pairs = within - std::exchange(nearer, within);
    }
  }

 private:
  /// Also gives `note` the gaps and spans of a vector's worth of tiles at a time.
  TileSet select(const Box& box, const TiledLeaf& leaf, double limit, auto note) const {
    return with_metric(space_, box, leaf.box(), [&](const auto& metric) {
      TileSet near = 0;
      for (std::size_t first = 0; first < leaf.size(); first += kLanes) {
        const TiledLeaf::Boxes& boxes = leaf.boxes()[first / TiledLeaf::Boxes::kTiles];
        const std::size_t lane = first % TiledLeaf::Boxes::kTiles;
        Reals gaps{}, spans{};
#pragma GCC unroll 3
        for (int axis = 0; axis < 3; ++axis) {
          const auto [gap, span] = bounds_along(metric, load(boxes.low[axis] + lane),
                                                load(boxes.high[axis] + lane), box, axis);
          gaps += gap * gap;
          spans += span * span;
        }
        note(first, gaps, spans);
        near |= TileSet{bits_of(at_most(gaps, broadcast(limit)))} << first;
      }
      return leaf.size() == kMaxTiles ? near : near & ((TileSet{1} << leaf.size()) - 1);
    });
  }

  void measure(const Tile& a, const Tile& b, Reals* __restrict all) const {
    with_metric(space_, a.box, b.box, [&](const auto& metric) {
#pragma GCC unroll 2
      for (std::size_t vector = 0; vector < kVectorsPerTile; ++vector) {
#pragma GCC unroll 16
        for (std::size_t i = 0; i < Tile::kPoints; ++i) {
          all[i * kVectorsPerTile + vector] = distances(metric, a, i, b, vector);
        }
      }
    });
  }

  static std::int64_t count(const Reals* all, double limit) {
    Words counts{};
#pragma GCC unroll 32
    for (std::size_t i = 0; i < kVectorsPerPair; ++i) {
      counts = plus_one(counts, at_most(all[i], broadcast(limit)));
    }
    return total(counts);
  }

  /// Each bin is summed by itself. As a difference of two sums, it would get the rounding errors of
  /// heavier pairs in other bins.
  static Sum weigh(const Tile& a, const Tile& b, const Reals* all, double above, double limit) {
    Reals high{}, low{};
#pragma GCC unroll 2
    for (std::size_t vector = 0; vector < kVectorsPerTile; ++vector) {
      Reals partners{}, partners_low{};
#pragma GCC unroll 16
      for (std::size_t i = 0; i < Tile::kPoints; ++i) {
        const Reals squared = all[i * kVectorsPerTile + vector];
        const Mask inside =
            at_most(squared, broadcast(limit)) & ~at_most(squared, broadcast(above));
        add_term(partners, partners_low, pick(inside, broadcast(a.weight[i]), Reals{}));
      }
      add_product(high, low, partners, partners_low, load(b.weight + vector * kLanes));
    }
    Sum sum;
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      add_term<double>(sum.weight, sum.weight_low, high[lane], low[lane]);
    return sum;
  }

  const Space space_;
};

}  // namespace
}  // namespace epocharray::trees

#include "trees/simd/target_end.h"

namespace epocharray::trees {

template <>
std::unique_ptr<const TileKernels> TileKernels::make_for<InstructionSet{EA_VECTOR_BITS}>(
    const Space& space) {
  return std::make_unique<Kernels>(space);
}

}  // namespace epocharray::trees
