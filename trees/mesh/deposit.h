// Depositing points on a periodic mesh, when neither the points nor the mesh fit in memory.
#pragma once

#include "dataflow/shuffle/shuffle.h"
#include "trees/fft/grid.h"
#include "trees/files/point_decoder.h"
#include "trees/mesh/scheme.h"

namespace epocharray::trees::mesh {

struct Assignment {
  Scheme scheme = Scheme::cic;
  /// Also fills a second field, with the points moved by half a cell along each axis.
  bool is_interlaced = false;
  /// The axis of space that each axis of the grid lies along.
  std::array<int, 3> axes{0, 1, 2};
  /// Each point is first moved by its velocity times these.
  Position shift_per_velocity{};
};

/// Sums over the weights of the points that are used.
struct WeightSums {
  double plain = 0, absolute = 0, squared = 0;
};

/// Cell i of n reaches from i / n to (i + 1) / n of the box. Each point is sent to the tiles that
/// it touches. The cells add up their shares as integers, in units of about 2^-61 of all weight. So
/// the mesh has the same bits in whatever order the points arrive.
class Deposit {
 public:
  /// Collective. Reads and sends the points, which must have weights and a periodic space. Its
  /// arrays' names start with `name`. It refuses or skips bad rows as `load_points` does.
  Deposit(const fft::Grid& grid, const std::string& name, const PointDecoder& input,
          const Assignment& assignment);

  const WeightSums& sums() const { return sums_; }
  std::uint64_t points() const { return points_; }
  /// Fills that field of a tile in space, and the next one too if it is interlaced.
  void fill(std::uint64_t item, const fft::Tile& tile, int field) const;
  /// Collective.
  void drop() const { by_tile_->drop(); }

 private:
  PassResults send(const std::string& name, const PointDecoder& input);

  const fft::Grid& grid_;
  Assignment assignment_;
  std::optional<double> common_weight_;
  std::optional<Shuffle> by_tile_;
  WeightSums sums_;
  std::uint64_t points_ = 0;
};

}  // namespace epocharray::trees::mesh
