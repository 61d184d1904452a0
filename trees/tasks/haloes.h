// A catalogue of haloes, from a table to a table: like the tasks of tasks.h.
#pragma once

#include "trees/tasks/given_cosmology.h"
#include "trees/tasks/searches.h"

namespace epocharray::trees {

/// Its members are the options of `epocharray haloes`, which docs/searches.md explains.
struct HaloesTask {
  PointInput points;
  double link = 0;
  std::uint64_t min_members = 20;
  /// Such as "200c", "200m" or "vir"; or only "none". By default those of 200c, 500c, 200m and vir
  /// that the input determines.
  std::vector<std::string> overdensities;
  /// A Plummer length. By default the least in the header, or else 0.
  std::optional<double> softening;
  std::optional<double> gravitational_constant;  ///< As for NbodyTask.
  GivenCosmology cosmology;
  /// In the points' units, for an input without a cosmology.
  std::optional<double> critical_density;
  /// Adds the table `members`. It is off since it takes another sort, and 8 bytes for each member.
  /// Turn it on to read single haloes (journal/haloes.md).
  bool lists_members = false;
  /// Gets `group` for each row, and the companion table `groups`.
  Destination output;
  InputOptions input;
};

FofOutcome run_haloes(Job& job, const HaloesTask& task);

}  // namespace epocharray::trees
