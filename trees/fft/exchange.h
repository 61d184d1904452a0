// Carrying a grid's fields through the disks, from the tiles of one pass to those of the next.
#pragma once

#include "trees/fft/grid.h"

namespace epocharray::trees::fft {

/// A writer stores its tile in whole blocks, as one *piece* for each reader's tile that overlaps
/// it. So no two workers write the same block, and a reader fetches one range from each writer.
class Exchange {
 public:
  /// Collective. Makes an array of that name.
  Exchange(const Grid& grid, const std::string& name, Domain from, Domain to, int fields);

  /// These two work inside a pass over the tiles of `from` and of `to`.
  void put(std::uint64_t item, const Tile& tile) const;
  Tile get(std::uint64_t item) const;
  /// Collective.
  void drop() const { array_.drop(); }

 private:
  std::uint64_t place_of(std::uint64_t writer, const Region& piece) const;

  const Grid* grid_;
  Domain from_, to_;
  int fields_;
  std::uint64_t stride_;  // From one writer's values to the next one's.
  Array<Complex> array_;
};

}  // namespace epocharray::trees::fft
