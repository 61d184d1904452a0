#include "trees/tiles.h"

#include "dataflow/passes/integers.h"
#include "trees/memory/compensated.h"

namespace epocharray::trees {
namespace {

template <class P>
void fill(Tile& tile, std::span<const P> points) {
  // (x, y) and (y, z), each in one load.
  using Pair = double __attribute__((vector_size(16)));
  Pair low[2] = {{kInfinity, kInfinity}, {kInfinity, kInfinity}}, high[2] = {-low[0], -low[0]};
  for (std::size_t i = 0; i < points.size(); ++i) {
    __builtin_prefetch(points.data() + i + Tile::kPoints);
    for (int axis = 0; axis < 3; ++axis) tile.position[axis][i] = points[i].position[axis];
    for (int half = 0; half < 2; ++half) {
      const Pair at{points[i].position[half], points[i].position[half + 1]};
      low[half] = at < low[half] ? at : low[half];
      high[half] = at > high[half] ? at : high[half];
    }
  }
  for (std::size_t i = points.size(); i < Tile::kPoints; ++i) {
    for (int axis = 0; axis < 3; ++axis) tile.position[axis][i] = NAN;
  }
  tile.box = {{low[0][0], low[0][1], low[1][1]}, {high[0][0], high[0][1], high[1][1]}};
  tile.size = points.size();
}

}  // namespace

void TiledLeaf::assign_positions(auto points) {
  points_ = points.size();
  size_ = ceil_div(points.size(), Tile::kPoints);
  if (tiles_.size() < size_) {
    tiles_.resize(size_);
    boxes_.resize(ceil_div(size_, Boxes::kTiles));
  }
  box_ = {};
  for (std::size_t i = 0; i < size_; ++i) {
    const auto rest = points.subspan(i * Tile::kPoints);
    fill(tiles_[i], rest.first(std::min<std::size_t>(rest.size(), Tile::kPoints)));
    const Box& box = tiles_[i].box;
    box_.include(box);
    for (int axis = 0; axis < 3; ++axis) {
      boxes_[i / Boxes::kTiles].low[axis][i % Boxes::kTiles] = box.low[axis];
      boxes_[i / Boxes::kTiles].high[axis][i % Boxes::kTiles] = box.high[axis];
    }
  }
}

void TiledLeaf::assign(std::span<const Point> points) { assign_positions(points); }
void TiledLeaf::assign(std::span<const SourcePoint> points) { assign_positions(points); }

void TiledLeaf::add_weights(std::span<const Point> points) {
  for (std::size_t first = 0; first < points.size(); first += Tile::kPoints) {
    Tile& tile = tiles_[first / Tile::kPoints];
    tile.total_weight = {};
    for (std::size_t i = 0; i < Tile::kPoints; ++i) {
      tile.weight[i] = i < tile.size ? weight_of(points[first + i]) : 0;
      add_term(tile.total_weight.high, tile.total_weight.low, tile.weight[i]);
    }
  }
}

std::unique_ptr<const TileKernels> TileKernels::make(const Space& space,
                                                     [[maybe_unused]] InstructionSet set) {
#ifdef __x86_64__
  if (set == InstructionSet::avx512) return make_for<InstructionSet::avx512>(space);
  if (set == InstructionSet::avx2) return make_for<InstructionSet::avx2>(space);
#endif
  return make_for<InstructionSet::plain>(space);
}

}  // namespace epocharray::trees
