// A grid that need not fit in memory, and how it is cut into tiles. The grid stores nothing itself:
// one pass makes its tiles, and a Transform carries them to the next pass.
#pragma once

#include "dataflow/passes/layout.h"
#include "dataflow/passes/pass.h"
#include "dataflow/passes/thread_scratch.h"
#include "trees/dataflow.h"
#include "trees/fft/tile.h"

namespace epocharray::trees::fft {

/// In space the tiles are whole along z, and among the waves they are whole along x. If those in
/// space are not whole along y too, a transform passes through tiles `between` the two, which are.
enum class Domain { space, between, waves };

struct GridShape {
  /// A grid of two dimensions has 1 in the middle, and a line has two of them first.
  Index3 lengths{};
  /// Whether it is real in space. It then keeps only the first half of its waves along z.
  bool is_real = true;
  int fields = 1;  ///< The most that a tile holds at once.
};

/// The const functions are thread-safe.
class Grid {
 public:
  /// Collective. Sizes the tiles for the cluster. Throws UsageError if its caches are too small.
  Grid(Job& job, const std::string& name, const GridShape& shape);

  Job& job() const { return job_; }
  const GridShape& shape() const { return shape_; }
  const ClusterSize& cluster() const { return cluster_; }
  /// Its cells are complex numbers, also if the grid is real.
  const Tiling& tiling(Domain domain) const { return tilings_[static_cast<int>(domain)]; }
  /// For a pass whose items are the tiles.
  Schedule schedule(Domain domain) const;
  /// Collective. Runs such a pass.
  PassResults for_each_tile(const std::string& name, Domain domain,
                            const std::function<void(Phase&, std::uint64_t item)>& body) const;

  /// These two are the calling thread's memory, which comes out of the cache, and holds what the
  /// thread last left there. The buffer has room for at least a line, and at least a page.
  Tile tile(Domain domain, std::uint64_t item) const;
  std::span<Complex> buffer() const { return scratch_->get<Complex>(buffer_cells_); }

 private:
  void cut_into_tiles(const Index3& lengths, std::uint64_t tile_cells);

  Job& job_;
  GridShape shape_;
  ClusterSize cluster_;
  std::array<Tiling, 3> tilings_;
  std::uint64_t buffer_cells_ = 0;
  std::optional<ThreadScratch> scratch_;
};

}  // namespace epocharray::trees::fft
