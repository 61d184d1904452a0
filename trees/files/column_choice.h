// Which columns of a table hold its points: those that the user names, or else those with the usual
// names. Where that would be a guess, these functions throw a UsageError that names the option.
#pragma once

#include "dataflow/tables/table.h"
#include "trees/dataflow.h"

namespace epocharray::trees {

/// What a user says about a table's columns. What is left empty is found as docs/files.md tells.
struct ColumnChoice {
  /// One column of three numbers, or three columns. Two numbers are a point in the plane z = 0.
  std::vector<std::string> position;
  /// Right ascension and declination, and perhaps a distance or a parallax.
  std::vector<std::string> sky;
  /// As `position`; or "0" for bodies at rest.
  std::vector<std::string> velocity;
  /// A column; or a number, which is then the mass of every body.
  std::string mass;
  /// The other columns that `nbody` copies to its output. By default all; "none" for none. For
  /// `knn` and `match`, by default none.
  std::vector<std::string> keep;
  /// Such as "ra=rad". Each replaces the unit that the file gives to that column, if any.
  std::vector<std::string> units;
  /// A column or a number, whose float64 goes into each Point's `user`.
  std::string weight;
};

/// The table's columns, with the units that `chosen` gives them.
Columns with_chosen_units(const TableReader& table, const ColumnChoice& chosen);

/// Whether the name is that of an id, or of something else that is surely no velocity or mass.
bool is_label(const std::string& path);
/// The columns that may hold the coordinates: those that are chosen, or else all usual names.
std::vector<std::string> coordinate_names(const ColumnChoice& chosen);
/// Fills in `position` or `sky`.
void choose_coordinates(const TableReader& table, ColumnChoice& chosen);
/// Whether the table may hold velocities, or masses, in a column whose name doesn't show it.
struct Doubts {
  bool velocity = false, mass = false;
};
/// Fills in `velocity` and `mass`; call it after `choose_coordinates`. If no column has a usual
/// name, bodies are taken to be at rest, or to have masses of 1. If an unused column could say
/// otherwise, this throws instead; with `may_doubt` it reports that in its result.
Doubts choose_dynamics(const TableReader& table, ColumnChoice& chosen, bool may_doubt = false);

/// If `name` is not a column but a number, that number.
std::optional<double> constant_instead_of_column(const TableReader& table, const std::string& name);

/// Whether each row has three numbers there.
bool is_vector(const Column& column);

/// Spells the number so that it is the name of no column.
std::string as_constant(const TableReader& table, std::string digits);

}  // namespace epocharray::trees
