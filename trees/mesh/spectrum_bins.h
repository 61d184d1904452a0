// A power spectrum that has been measured.
#pragma once

#include <cstdint>
#include <vector>

namespace epocharray::trees::mesh {

/// Bin n, from 1 to half the cells, has the modes from n - 1/2 to n + 1/2 times 2 pi / L, where L
/// is the box's longest side. A mode and its opposite count as two.
struct SpectrumBins {
  std::vector<double> k;      ///< The mean of the bin's modes.
  std::vector<double> power;  ///< With the window divided out, and with the shot noise.
  std::vector<std::int64_t> modes;
  std::vector<double> quadrupole, hexadecapole;  ///< Only with a line of sight.
  double shot_noise = 0;                         ///< It is 0 for a cross spectrum.
};

}  // namespace epocharray::trees::mesh
