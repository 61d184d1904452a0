// Which columns of a table hold its points: those that the user names, or else those with the usual
// names. Where that would be a guess, these functions throw a UsageError that names the option.
#pragma once

#include "dataflow/tables/table.h"
#include "trees/dataflow.h"

namespace epocharray::trees {

/// What a user says about a table's columns. What is left empty is found as docs/files.md tells.
struct ColumnChoice {
  /// One column of three numbers, or three columns.
  std::vector<std::string> position;
  /// Right ascension and declination, and perhaps a distance or a parallax.
  std::vector<std::string> sky;
  /// As `position`; or "0" for bodies at rest.
  std::vector<std::string> velocity;
  /// A column; or a number, which is then the mass of every body.
  std::string mass;
  /// The other columns that `nbody` copies to its output. By default all; "none" for none.
  std::vector<std::string> keep;
  /// Such as "ra=rad". Each replaces the unit that the file gives to that column, if any.
  std::vector<std::string> units;
  /// A column or a number, whose float64 goes into each Point's `user`.
  std::string weight;
};

/// The table's columns, with the units that `chosen` gives them.
Columns with_chosen_units(const TableReader& table, const ColumnChoice& chosen);

/// Fills in `position` or `sky`.
void choose_coordinates(const TableReader& table, ColumnChoice& chosen);
/// What the table may have under a name that says too little.
struct Doubts {
  bool velocity = false, mass = false;
};
/// Fills in `velocity` and `mass`, after the coordinates. Bodies are at rest, or have masses of 1,
/// only if the table has no unused column that could say otherwise.
/// With `may_doubt` they are so in any case, and the result tells.
Doubts choose_dynamics(const TableReader& table, ColumnChoice& chosen, bool may_doubt = false);

/// The number that was given in place of a column's name, if that is so.
std::optional<double> constant_instead_of_column(const TableReader& table, const std::string& name);

/// Whether each row has three numbers there.
bool is_vector(const Column& column);

}  // namespace epocharray::trees
