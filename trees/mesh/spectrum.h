// The power spectrum of points in a periodic box.
#pragma once

#include "trees/mesh/deposit.h"
#include "trees/mesh/spectrum_bins.h"

namespace epocharray::trees::mesh {

/// Collective. Transforms one deposit, or two for their cross spectrum, and drops them. The grid is
/// a cube, with a field for each of theirs. Their weights must not add up to 0.
SpectrumBins measure_spectrum(const fft::Grid& grid, std::span<const Deposit> deposits,
                              const Assignment& assignment, const Space& space,
                              std::optional<int> line_of_sight);

}  // namespace epocharray::trees::mesh
