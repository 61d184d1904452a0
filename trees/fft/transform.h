// The Fourier transform of a grid that need not fit in memory.
//
//     const Grid grid(job, "density", {.lengths = {n, n, n}});
//     Transform waves(grid, "density", Domain::space);
//     grid.for_each_tile("fill", Domain::space, [&](Phase&, std::uint64_t item) {
//       waves.put(item, filled(grid.tile(Domain::space, item)));
//     });
//     waves.finish();
//     grid.for_each_tile("use", Domain::waves, [&](Phase&, auto item) { use(waves.get(item)); });
//     waves.drop();
//
// Each line is transformed by itself, and the axes always in the same order. So the bits of the
// result don't depend on the tiles, and therefore not on the workers or their caches.
#pragma once

#include "trees/fft/exchange.h"

namespace epocharray::trees::fft {

/// From space it is the forward transform, and from the waves the inverse. Neither is normalized.
class Transform {
 public:
  /// Collective. Its arrays' names start with `name`. The grid must outlive it.
  Transform(const Grid& grid, std::string name, Domain from, int fields = 1);

  /// Takes the first fields of a tile of `from`, and leaves other values in them.
  void put(std::uint64_t item, const Tile& tile) const;
  /// Collective, between the pass that puts and the one that gets.
  void finish();
  /// A tile of the other domain, in the calling thread's memory.
  Tile get(std::uint64_t item) const;
  /// Collective.
  void drop() const { stored_.drop(); }

 private:
  void transform(Domain domain, const Tile& tile) const;

  const Grid& grid_;
  std::string name_;
  Domain from_, to_;
  Direction direction_;
  int fields_;
  bool has_middle_pass_;
  Exchange stored_;
};

}  // namespace epocharray::trees::fft
