// How a point's weight is shared among the cells of a mesh.
#pragma once

namespace epocharray::trees::mesh {

/// Nearest grid point, cloud in cell, and triangular-shaped cloud. Each value is the number of
/// cells along an axis that get a share.
enum class Scheme { ngp = 1, cic = 2, tsc = 3 };

}  // namespace epocharray::trees::mesh
