// A simulation's initial conditions, from a table of the linear power spectrum: like the tasks of
// tasks.h.
#pragma once

#include "trees/files/output.h"
#include "trees/tasks/given_cosmology.h"
#include "trees/tasks/inputs.h"

namespace epocharray::trees {

/// Its members are the options of `epocharray generate lpt`, which docs/meshes.md explains. Lengths
/// are in Mpc/h.
struct LptTask {
  std::uint64_t side = 0;
  double box = 0;
  double redshift = 0;
  std::string power;  ///< As for open_table.
  /// The pairs of k and P themselves, if `power` is empty.
  std::vector<std::array<double, 2>> power_rows;
  GivenCosmology cosmology;
  int order = 2;
  bool fixed = false;
  bool paired = false;
  std::uint64_t seed = 1;
  Destination output;  ///< An HDF5 file is a GADGET snapshot.
  Explain explain = nullptr;
};

struct LptOutcome {
  std::uint64_t points = 0;
  double particle_mass = 0;  ///< In 1e10 solar masses / h.
  double sigma_8 = 0;        ///< Of the table.
  double growth = 0;         ///< The linear factor at the redshift, over today's.
  double growth_rate = 0;    ///< Its logarithm's derivative by ln a.
};
LptOutcome run_lpt(Job& job, const LptTask& task);

}  // namespace epocharray::trees
