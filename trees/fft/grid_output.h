// Writing a grid to a file or an array, as one dataset with the grid's shape.
#pragma once

#include "trees/fft/grid.h"
#include "trees/files/output.h"

namespace epocharray::trees::fft {

/// Throws UsageError if that format can't hold a grid whose rows are like `column`.
void check_holds_grid(const Destination& output, const Column& column);

/// Collective. Writes the first field of the tiles in space, which `make_tile` gives. A row of the
/// output has the shape of `column`, whose type is "<f8" or "<c16". It appears whole or not at all.
void write_grid(const Grid& grid, const Destination& output, const Column& column,
                const TableHeader& header,
                const std::function<Tile(std::uint64_t item)>& make_tile);

}  // namespace epocharray::trees::fft
