// Groups, pair counts and matches, from a table to a table: like the tasks of tasks.h. Between
// directions on the sky, all lengths here are angles in degrees.
#pragma once

#include "trees/files/output.h"
#include "trees/pairs/counts.h"
#include "trees/tasks/inputs.h"

namespace epocharray::trees {

/// Throws UsageError if the length is negative or NaN.
void check_length(std::string_view option, double length);

struct FofTask {
  PointInput points;
  double link = 0;
  std::uint64_t min_members = 1;
  /// Gets `group` for each row, and a companion table `groups` of fof::Groups.
  Destination output;
  InputOptions input;
};

struct FofOutcome {
  std::uint64_t rows = 0;
  std::uint64_t groups = 0;
  std::uint64_t largest = 0;  ///< The members of group 0.
  std::uint64_t skipped_rows = 0;
};
FofOutcome run_fof(Job& job, const FofTask& task);

struct PairsTask {
  PointInput points;
  /// Without a name, each pair of two different points is counted once.
  PointInput references;
  std::vector<double> edges;
  /// If it has a name, it gets a row for each bin: `lower`, `upper`, `counts`, and with weights
  /// also `unweighted`.
  Destination output;
  InputOptions input;
};

/// The edges of so many bins of equal ratio between the two `ends`. Throws UsageError if there are
/// none.
std::vector<double> logarithmic_edges(const std::vector<double>& ends, int bins);

struct PairsOutcome {
  PairTotals totals;
  /// The sizes of the two sets. Without references, both are the size of the one set.
  std::uint64_t points = 0, references = 0;
  std::optional<Position> box;  ///< If space is periodic.
  std::string unit;             ///< Of the edges and the box. Empty if the points have none.
  std::uint64_t skipped_rows = 0;
};
PairsOutcome run_pairs(Job& job, const PairsTask& task);

struct MatchTask {
  PointInput points;
  /// Without a name, each pair of two different points comes once, with the lower row first.
  PointInput references;
  double radius = 0;
  /// Gets `row`, `reference_row` and `distance`: by row, and then nearest first. The columns that
  /// the inputs `keep` follow, those of the references as reference_NAME.
  Destination output;
  InputOptions input;
  /// Lists only each point's nearest match, which without references may have a lower row. With
  /// `unmatched`, a point that has none gets a row too. Both are off since they answer another
  /// question: turn them on to give each source its counterpart (journal/joins.md).
  bool nearest = false, unmatched = false;
};

struct MatchOutcome {
  std::uint64_t pairs = 0;
  std::uint64_t skipped_rows = 0;
};
MatchOutcome run_match(Job& job, const MatchTask& task);

struct TreeTask {
  PointInput points;
  std::string name;  ///< Of the saved tree, which every task then takes as an input.
  InputOptions input;
  /// Columns that are also stored in the order of the tree's points (files/carried.h).
  std::vector<std::string> carried = {};
};

struct TreeOutcome {
  std::uint64_t points = 0;
  std::uint64_t skipped_rows = 0;
};
TreeOutcome run_tree(Job& job, const TreeTask& task);

}  // namespace epocharray::trees
