// Meshes of mass and power spectra, from a table of points in a periodic box: like the tasks of
// tasks.h. A point without a `weight` is weighted by its mass. The results have the same bits on
// any cluster.
#pragma once

#include "trees/files/output.h"
#include "trees/mesh/scheme.h"
#include "trees/mesh/spectrum_bins.h"
#include "trees/tasks/inputs.h"

namespace epocharray::trees {

/// Its members are the options of `epocharray mesh`, which docs/meshes.md explains.
struct MeshTask {
  PointInput points;
  std::uint64_t cells = 0;
  std::string scheme = "cic";
  std::string project;  ///< "x", "y" or "z", for a map.
  Destination output;   ///< Gets `mass`. An array has just the numbers.
  InputOptions input;
};

struct MeshOutcome {
  std::uint64_t points = 0, skipped_rows = 0;
  std::vector<std::uint64_t> shape;
  double mass = 0;  ///< Of all points.
};
MeshOutcome run_mesh(Job& job, const MeshTask& task);

/// The same for `epocharray power`.
struct PowerTask {
  PointInput points;
  PointInput references;  ///< With a name, it gives the cross spectrum of the two.
  std::uint64_t cells = 0;
  std::string scheme = "cic";
  bool interlace = false;
  std::string redshift_space;  ///< "x", "y" or "z": the line of sight.
  Destination output;          ///< If it has a name, it gets a row for each bin.
  InputOptions input;
};

struct PowerOutcome {
  mesh::SpectrumBins bins;
  std::uint64_t points = 0, references = 0, skipped_rows = 0;
  Position box{};
  std::string unit;  ///< Of the box: k has its inverse, and the power its cube. It may be empty.
};
PowerOutcome run_power(Job& job, const PowerTask& task);

}  // namespace epocharray::trees
