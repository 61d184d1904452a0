#include "trees/fft/grid.h"

#include <fmt/format.h>

#include <cmath>

namespace epocharray::trees::fft {
namespace {

/// Larger tiles would leave no fewer passes, and would balance worse among the threads.
constexpr std::uint64_t kMostTileBytes = 32 << 20;
constexpr std::uint64_t kLeastTileCells = 1 << 12;
constexpr std::uint64_t kTilesPerThread = 2;
/// Tiles of whole planes save a pass. But with fewer planes, the pieces that the next pass reads
/// are too small, and too many points belong to two tiles.
constexpr std::uint64_t kLeastPlanes = 4;
/// Every worker lists the tiles of a pass.
constexpr std::uint64_t kMostTiles = 1 << 20;
constexpr std::uint64_t kMostBufferBytes = 2 << 20;
constexpr std::uint64_t kMemoryOverBuffer = 8;

}  // namespace

Grid::Grid(Job& job, const std::string& name, const GridShape& shape)
    : job_(job), shape_(shape), cluster_(measure_cluster(job, name)) {
  Index3 lengths = shape.lengths;
  if (shape.is_real) lengths[2] = lengths[2] / 2 + 1;
  const std::uint64_t longest = std::ranges::max(shape.lengths);
  const std::uint64_t cells = Region{.size = lengths}.cells();
  const std::uint64_t memory_cells = cluster_.thread_bytes / sizeof(Complex);
  buffer_cells_ = std::max(
      std::min(memory_cells / kMemoryOverBuffer, kMostBufferBytes / sizeof(Complex)), longest);
  const std::uint64_t working = working_values(std::ranges::max(shape.lengths, {}, working_values));
  const std::uint64_t reserved = buffer_cells_ + working;
  const std::uint64_t fitting = (memory_cells - std::min(memory_cells, reserved)) / shape.fields;
  const std::uint64_t wanted = std::min(cells / (kTilesPerThread * cluster_.threads),
                                        kMostTileBytes / sizeof(Complex) / shape.fields);
  // The factor allows for tiles that come out smaller than asked for.
  const std::uint64_t least = std::max(longest, 4 * (cells / kMostTiles));
  if (fitting < least) {
    throw UsageError(fmt::format(
        "a grid of {} needs more memory for each thread: give a --cache at least {:.0f} times as "
        "large, or fewer --threads",
        fmt::join(shape.lengths, " x "),
        std::ceil(1.25 * (least * shape.fields + working + longest) / memory_cells)));
  }
  cut_into_tiles(lengths, std::min(fitting, std::max({wanted, least, kLeastTileCells})));
  const std::uint64_t most = std::ranges::max(tilings_, {}, &Tiling::most_cells).most_cells();
  scratch_.emplace(job, (reserved + most * shape.fields) * sizeof(Complex));
}

void Grid::cut_into_tiles(const Index3& lengths, std::uint64_t tile_cells) {
  const auto [nx, ny, nz] = lengths;
  const std::uint64_t lines = tile_cells / nz;
  const bool has_planes = lines / ny >= std::min(kLeastPlanes, nx);
  const std::uint64_t width =
      has_planes ? lines / ny : std::min(nx, static_cast<std::uint64_t>(std::sqrt(lines)));
  const Tiling space(lengths, {width, has_planes ? ny : lines / width, nz});
  // Where they can, the later tilings have the same cuts as the earlier, so the pieces are large.
  const std::uint64_t middle_width = std::min(width, tile_cells / ny);
  const std::uint64_t middle_depth = space.parts(1) == 1 ? nz : tile_cells / ny / middle_width;
  const std::uint64_t depth = std::min({nz, middle_depth, tile_cells / nx});
  tilings_ = {space,
              space.parts(1) == 1 ? space : Tiling(lengths, {middle_width, ny, middle_depth}),
              Tiling(lengths, {nx, tile_cells / nx / depth, depth})};
}

Schedule Grid::schedule(Domain domain) const {
  return Schedule::even(tiling(domain).count(), basic_layout(cluster_, 0).shards, 1);
}

PassResults Grid::for_each_tile(const std::string& name, Domain domain,
                                const std::function<void(Phase&, std::uint64_t)>& body) const {
  return run_pass(job_, {.name = name, .schedule = schedule(domain), .body = body});
}

Tile Grid::tile(Domain domain, std::uint64_t item) const {
  const Region region = tiling(domain)[item];
  return {region,
          scratch_->get<Complex>(region.cells() * shape_.fields, buffer_cells_ * sizeof(Complex))
              .data()};
}

}  // namespace epocharray::trees::fft
