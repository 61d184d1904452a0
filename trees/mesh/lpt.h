// Displacing a lattice by Lagrangian perturbation theory, to first or second order.
#pragma once

#include "trees/fft/transform.h"
#include "trees/mesh/growth.h"
#include "trees/mesh/power_table.h"

namespace epocharray::trees::mesh {

/// A Gaussian field of linear density contrast, as of today. A mode depends only on the seed and on
/// its numbers of waves, so a finer lattice has the same long waves.
struct RandomField {
  const PowerTable& power;
  double box = 0;
  std::uint64_t seed = 0;
  bool is_fixed = false;   ///< Each mode has exactly the mean power.
  bool is_paired = false;  ///< Each mode has the opposite sign.

  /// The factor of exp(i k x). The numbers must not all be 0.
  fft::Complex mode(std::array<std::int64_t, 3> waves) const;
};

/// The displacements of a lattice whose first point is the box's corner. They have all modes of the
/// lattice but those at its Nyquist frequency. The second order is formed on the lattice itself.
class Displacements {
 public:
  /// The fields of a tile: the displacement along each axis, and then its derivatives by ln a.
  static constexpr int kFields = 6;

  /// Collective. The grid is a real cube with kFields. For the first order alone, give a `growth`
  /// whose second factor is 0.
  Displacements(const fft::Grid& grid, const RandomField& field, const Growth& growth);

  /// A tile in space.
  fft::Tile get(std::uint64_t item) const { return result_->get(item); }
  /// Collective.
  void drop() const { result_->drop(); }

 private:
  std::optional<fft::Transform> result_;
};

}  // namespace epocharray::trees::mesh
