// The points of a leaf in a form for vector instructions, so that a rule can compare sixteen points
// with sixteen others in one call. pairs/ and fof/ are written with these.
#pragma once

#include <bit>
#include <memory>
#include <optional>
#include <vector>

#include "trees/memory/leaf_cache.h"
#include "trees/node.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees {

/// A point's weight in a count of pairs is a float64 in its `user` field.
inline double weight_of(const Point& point) { return std::bit_cast<double>(point.user); }

/// A sum of weights, with the error of its rounding. That makes a total independent of the order in
/// which a tree adds it up.
struct WeightSum {
  double high = 0, low = 0;
};

/// Consecutive points of a leaf, which lie close together: one of the groups of node.h.
struct alignas(64) Tile {
  static constexpr std::uint32_t kPoints = kGroupPoints;

  double position[3][kPoints];  ///< Padded with NaN, which fails every distance test.
  double weight[kPoints];       ///< Only after TiledLeaf::add_weights.
  Box box;
  std::uint32_t size;
  WeightSum total_weight;
};

inline constexpr std::size_t kMaxTiles = kMaxLeafPoints / Tile::kPoints;
/// One bit for each tile of a leaf, and one for each point of a tile.
using TileSet = std::uint64_t;
using PointMask = std::uint16_t;
static_assert(kMaxTiles <= 64 && Tile::kPoints == 16);

/// Calls `visit` with the index of each bit that is set.
inline void for_each_bit(std::uint64_t bits, auto visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<std::uint32_t>(std::countr_zero(bits)));
}

/// A leaf's points as tiles: point i of the leaf is point i % 16 of tile i / 16. `assign` reuses
/// the object's memory.
class TiledLeaf {
 public:
  /// The boxes of some tiles, side by side.
  struct alignas(64) Boxes {
    static constexpr std::size_t kTiles = 8;
    double low[3][kTiles], high[3][kTiles];
  };

  void assign(std::span<const Point> points);
  void assign(std::span<const SourcePoint> points);
  /// `points` must be those that `assign` was given.
  void add_weights(std::span<const Point> points);

  std::size_t size() const { return size_; }
  std::size_t points() const { return points_; }
  const Tile& operator[](std::size_t tile) const { return tiles_[tile]; }
  const Box& box() const { return box_; }
  const Boxes* boxes() const { return boxes_.data(); }

 private:
  void assign_positions(auto points);

  std::size_t size_ = 0, points_ = 0;
  std::vector<Tile> tiles_;
  std::vector<Boxes> boxes_;
  Box box_;
};

/// The leaves that a rule has used recently, by their index in one tree. Not thread-safe.
using TileCache = LeafCache<TiledLeaf, 61>;

/// Distance tests on tiles. All distances are squared, and equal exactly those that the given Space
/// computes. Thread-safe.
class TileKernels {
 public:
  /// Space::squared_gap and Space::squared_span from one box to each tile of a leaf.
  struct alignas(64) Bounds {
    double gap[kMaxTiles], span[kMaxTiles];
  };
  /// For each point of one tile, some points of another.
  using Masks = std::array<PointMask, Tile::kPoints>;
  struct Sum {
    std::int64_t pairs = 0;
    double weight = 0;      ///< The sum over pairs of the product of their weights.
    double weight_low = 0;  ///< As in WeightSum.
  };

  static std::unique_ptr<const TileKernels> make(const Space& space,
                                                 InstructionSet set = instruction_sets().back());
  virtual ~TileKernels() = default;

  /// The tiles that may have a point within `limit` of one in `box`.
  virtual TileSet tiles_near(const Box& box, const TiledLeaf& leaf, double limit) const = 0;
  /// The same, and also stores the bounds of every tile in `bounds`.
  virtual TileSet tiles_near(const Box& box, const TiledLeaf& leaf, double limit,
                             Bounds& bounds) const = 0;
  /// The points that are at most `limit` from the box.
  virtual PointMask points_near(const Tile& tile, const Box& box, double limit) const = 0;
  /// For each point of `a`, those of `b` that are at most `limit` away.
  virtual Masks points_near(const Tile& a, const Tile& b, double limit) const = 0;
  /// For each limit, counts the pairs that are at most that far apart.
  virtual void count_within(const Tile& a, const Tile& b, std::span<const double> limits,
                            Sum* sums) const = 0;
  /// For each limit but the last, counts and weighs the pairs that are farther apart, but at most
  /// as far as the next limit.
  virtual void weigh_between(const Tile& a, const Tile& b, std::span<const double> limits,
                             Sum* sums) const = 0;

  /// Calls `visit(i, j)` for each tile i of `a` and j of `b` that may have points within `limit`.
  void for_each_near(const TiledLeaf& a, const TiledLeaf& b, double limit, auto visit) const {
    for_each_bit(tiles_near(b.box(), a, limit), [&](std::uint32_t i) {
      for_each_bit(tiles_near(a[i].box, b, limit), [&](std::uint32_t j) { visit(i, j); });
    });
  }

 private:
  template <InstructionSet Set>
  static std::unique_ptr<const TileKernels> make_for(const Space& space);
};

/// The points that have anything in their mask.
inline PointMask points_with_any(const TileKernels::Masks& masks) {
  constexpr std::uint64_t kLow = 0x7fff'7fff'7fff'7fff, kGather = 0x0000'2000'4000'8001;
  unsigned any = 0;
  // Four masks at a time: set the top bit of each mask that is not 0, and then gather those four
  // bits with one multiplication.
  for (int shift = 0; const auto four : std::bit_cast<std::array<std::uint64_t, 4>>(masks)) {
    any |= ((((four & kLow) + kLow) | four) & ~kLow) * kGather >> 60 << shift;
    shift += 4;
  }
  return static_cast<PointMask>(any);
}

}  // namespace epocharray::trees
