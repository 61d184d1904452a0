// The growth of small perturbations in a flat universe, to second order.
#pragma once

#include "dataflow/tables/cosmology.h"

namespace epocharray::trees::mesh {

/// The growing mode's factors, and their derivatives by ln a. The first is 1 today, and the second
/// is near -3/7 of the first one's square.
struct Growth {
  double first = 0, first_rate = 0;
  double second = 0, second_rate = 0;
};

/// Radiation and dark energy change the expansion but don't cluster, just as in `nbody`.
Growth growth_at(const dataflow::Contents& contents, double scale_factor);

}  // namespace epocharray::trees::mesh
