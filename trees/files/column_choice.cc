#include "trees/files/column_choice.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "dataflow/tables/dtype.h"
#include "dataflow/tables/units.h"

namespace epocharray::trees {
namespace {

using Names = std::vector<std::string>;

constexpr std::size_t kMaxNamesInMessage = 12;

bool holds_numbers(const Column& column) {
  return column.type[1] == 'f' || column.type[1] == 'i' || column.type[1] == 'u';
}

/// The columns of those names, as the table spells them; or nothing, unless all are there. A table
/// may have X, Y, Z beside a redshift z, so names that agree in their case come first.
Names all_present(const Columns& columns, const Names& lower_case) {
  const auto has = [&](const std::string& name) {
    return std::ranges::find(columns, name, &Column::name) != columns.end();
  };
  if (std::ranges::all_of(lower_case, has)) return lower_case;
  Names found = lower_case;
  for (std::string& name : found) absl::AsciiStrToUpper(&name);
  if (std::ranges::all_of(found, has)) return found;
  for (std::string& name : found) {
    const auto matches = [&](const Column& column) {
      return absl::EqualsIgnoreCase(column.name, name);
    };
    if (std::ranges::count_if(columns, matches) != 1) return {};
    name = std::ranges::find_if(columns, matches)->name;
  }
  return found;
}

/// A choice that begins with NAME_0 stands for all parts of that vector, however many there are.
Names first_present(const Columns& columns, const std::vector<Names>& choices) {
  for (Names choice : choices) {
    while (choice[0].ends_with("_0")) {
      std::string next = choice[0].substr(0, choice[0].size() - 1) + std::to_string(choice.size());
      if (all_present(columns, {next}).empty()) break;
      choice.push_back(std::move(next));
    }
    if (Names found = all_present(columns, choice); !found.empty()) return found;
  }
  return {};
}

Names usual_position(const Columns& columns) {
  if (columns.size() == 1 && is_vector(columns[0])) return {columns[0].name};
  return first_present(columns, {{"position"},
                                 {"coordinates"},
                                 {"position_0", "position_1", "position_2"},
                                 {"coordinates_0", "coordinates_1", "coordinates_2"}});
}

std::vector<Names> usual_sky_names() {
  return {{"ra", "dec"},
          {"ra_deg", "dec_deg"},
          {"ra_icrs", "de_icrs"},
          {"raj2000", "dej2000"},
          {"raj2000", "decj2000"}};
}

/// Nothing if the table may have a third coordinate under another name, such as `height`.
Names usual_position_in_plane(const TableReader& table) {
  const Columns& columns = table.columns;
  if (columns.size() == 1 && columns[0].name.empty() &&
      columns[0].shape == std::vector<std::uint64_t>{2})
    return {columns[0].name};
  Names plane =
      first_present(columns, {{"position_0", "position_1"}, {"x", "y"}, {"col1", "col2"}});
  const auto may_be_third = [&](const Column& column) {
    return column.type[1] != 'S' && !column.is_padding() &&
           !absl::EqualsIgnoreCase(column.name, "id") &&
           std::ranges::count(plane, column.name) == 0;
  };
  const auto is_z = [](const std::string& name) { return absl::StartsWithIgnoreCase(name, "z"); };
  if (std::ranges::any_of(columns, may_be_third) || !table.header.left_out.empty() ||
      std::ranges::any_of(columns, is_z, &Column::name) || !all_present(columns, {"col3"}).empty())
    return {};
  return plane;
}

/// The names that `nbody` writes come first, since its output may also have the input's others.
Names usual_velocity(const Columns& columns) {
  return first_present(columns, {{"velocity"},
                                 {"velocity_0", "velocity_1", "velocity_2"},
                                 {"velocities"},
                                 {"vel"},
                                 {"vx", "vy", "vz"},
                                 {"v_x", "v_y", "v_z"},
                                 {"velocities_0", "velocities_1", "velocities_2"}});
}

/// The columns that nothing has been chosen for, and that may hold numbers other than ids. Text
/// may: one field such as "NA" makes text of a whole column.
Columns unused_numbers(const TableReader& table, const ColumnChoice& chosen) {
  std::set<std::size_t> used;
  for (const Names& names :
       {chosen.position, chosen.sky, chosen.velocity, Names{chosen.mass, chosen.weight}}) {
    for (const std::string& name : names) {
      if (const auto index = find_column(table.columns, name)) used.insert(*index);
    }
  }
  Columns unused;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (!used.contains(index) && (holds_numbers(column) || column.type[1] == 'S') &&
        !is_label(column.name)) {
      unused.push_back(column);
    }
  }
  return unused;
}

/// Adds what the file has, and the table lacks. Nothing is known of it but its name.
void add_left_out(const TableReader& table, Columns& candidates) {
  for (const std::string& name : table.header.left_out) {
    if (!is_label(name)) candidates.push_back({name + " (which can't be read as a column)"});
  }
}

bool is_scalar(const Column& column) { return column.bytes() == column.element_bytes(); }

std::string list_of(const Columns& columns) {
  Names names;
  for (const Column& column : columns) names.push_back(column.name);
  if (names.size() > kMaxNamesInMessage) {
    names.resize(kMaxNamesInMessage);
    names.back() = "...";
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

void check_may_be_at_rest(const TableReader& table, Columns unused) {
  const Names part = first_present(
      table.columns, {{"vx"}, {"vy"}, {"vz"}, {"v_x"}, {"v_y"}, {"v_z"}, {"velocity_0"}});
  if (!part.empty()) {
    throw UsageError(
        fmt::format("{}: it has '{}', but not all three parts of a velocity: name them with "
                    "--velocity, or give "
                    "--velocity 0 for bodies at rest",
                    table.origin, part[0]));
  }
  const bool has_three_scalars = std::ranges::count_if(unused, is_scalar) >= 3;
  std::erase_if(unused, [&](const Column& column) {
    return !is_vector(column) && !(has_three_scalars && is_scalar(column));
  });
  add_left_out(table, unused);
  if (unused.empty() && table.header.kinds.size() > 1) {
    throw UsageError(table.origin +
                     ": not all of its kinds of particle have Velocities. Add them, or give "
                     "--velocity 0 for bodies at rest");
  }
  if (unused.empty()) return;
  throw UsageError(fmt::format(
      "{}: no column has a usual name for a velocity, but it could be among: {}. Name it with "
      "--velocity, or give --velocity 0 for bodies at rest",
      table.origin, list_of(unused)));
}

void check_may_have_unit_masses(const TableReader& table, Columns unused) {
  std::erase_if(unused, std::not_fn(is_scalar));
  add_left_out(table, unused);
  if (unused.empty() && !table.header.is_snapshot) return;
  throw UsageError(fmt::format(
      "{}: no column has a usual name for a mass{}. Name it with --mass, or give every body the "
      "same mass, as in --mass 1",
      table.origin, unused.empty() ? "" : ", but it could be among: " + list_of(unused)));
}

}  // namespace

bool is_label(const std::string& path) {
  const std::string name = absl::AsciiStrToLower(path.substr(path.rfind('/') + 1));
  return name == "id" || name == "ids" || name == "particleids" || name.ends_with("_id") ||
         name == "name" || name == "names" || name.ends_with("_name") || name == "header";
}

bool is_vector(const Column& column) {
  return column.shape == std::vector<std::uint64_t>{3} && holds_numbers(column);
}

Columns with_chosen_units(const TableReader& table, const ColumnChoice& chosen) {
  Columns columns = table.columns;
  for (const std::string& entry : chosen.units) {
    const std::size_t equals = entry.rfind('=');
    if (equals == std::string::npos) {
      throw UsageError(fmt::format("--units takes COLUMN=UNIT, as in ra=rad, not '{}'", entry));
    }
    columns[column_named(table, entry.substr(0, equals))].unit =
        tidy_unit(entry.substr(equals + 1));
  }
  return columns;
}

Names coordinate_names(const ColumnChoice& chosen) {
  if (!chosen.position.empty()) return chosen.position;
  if (!chosen.sky.empty()) return chosen.sky;
  Names names{"position", "coordinates", "x", "y", "z"};
  for (const Names& angles : usual_sky_names()) add_new_names(angles, names);
  return names;
}

void choose_coordinates(const TableReader& table, ColumnChoice& chosen) {
  if (!chosen.position.empty() && !chosen.sky.empty()) {
    throw UsageError("name either a position or sky coordinates, not both");
  }
  if (!chosen.position.empty() || !chosen.sky.empty()) return;
  const Columns& columns = table.columns;
  chosen.position = usual_position(columns);
  if (!chosen.position.empty()) return;
  chosen.position = first_present(columns, {{"x", "y", "z"}});
  chosen.sky = first_present(columns, usual_sky_names());
  if (columns.size() == 3 && chosen.position.empty()) {
    chosen.position = first_present(columns, {{"col1", "col2", "col3"}});
  }
  // In a catalogue x and y may well be pixels, and z a redshift.
  if (!chosen.position.empty() && !chosen.sky.empty()) {
    throw UsageError(fmt::format("{}: choose between --position {} and --sky {}", table.origin,
                                 fmt::join(chosen.position, ","), fmt::join(chosen.sky, ",")));
  }
  if (chosen.position.empty() && chosen.sky.empty())
    chosen.position = usual_position_in_plane(table);
  if (table.header.has_unread_names && !chosen.position.empty() && chosen.position[0] == "col1") {
    throw UsageError(fmt::format(
        "{}: its columns have no clear names, and either a comment stands above them or the first "
        "may number the rows. Say which are the points, as in --position {}{} or --sky col1,col2, "
        "or put a line of names, without #, straight above the rows",
        table.origin, fmt::join(chosen.position, ","),
        chosen.position.size() == 3 ? ", --position col2,col3" : ""));
  }
  if (chosen.position.empty() && chosen.sky.empty()) {
    const bool has_only_text = table.first_text.size() == columns.size();
    throw UsageError(fmt::format(
        "{}: points must have the shape N x 3 or N x 2, or columns such as 'position', or x, y and "
        "z, or ra and dec, unless you name them with --position or --sky; but its rows are {}{}",
        table.origin, record_type_of(columns),
        has_only_text ? ". All columns have text: if a title or units stand above or below the "
                        "names, put # before those lines"
                      : ""));
  }
}

Doubts choose_dynamics(const TableReader& table, ColumnChoice& chosen, bool may_doubt) {
  if (chosen.velocity.empty()) chosen.velocity = usual_velocity(table.columns);
  const Names usual = first_present(table.columns, {{"mass"}, {"masses"}});
  const bool is_mass_named = !chosen.mass.empty();
  if (!is_mass_named && !usual.empty()) chosen.mass = usual[0];
  Doubts doubts;
  const Columns columns = with_chosen_units(table, chosen);
  if (const auto index = chosen.mass.empty() ? std::nullopt : find_column(columns, chosen.mass);
      index && is_logarithmic(columns[*index].unit)) {
    if (is_mass_named || !may_doubt) {
      throw UsageError(fmt::format(
          "{}: '{}' is in '{}', so it holds logarithms. Name a column of masses with --mass",
          table.origin, chosen.mass, columns[*index].unit));
    }
    doubts.mass = true;
    chosen.mass = as_constant(table, "1");
  }
  const Columns unused = unused_numbers(table, chosen);
  const auto fails = [&](auto check) {
    try {
      check(table, unused);
    } catch (const UsageError&) {
      if (!may_doubt) throw;
      return true;
    }
    return false;
  };
  if (chosen.velocity.empty()) {
    doubts.velocity = fails(check_may_be_at_rest);
    chosen.velocity = {as_constant(table, "0")};
  }
  if (chosen.mass.empty()) {
    doubts.mass = fails(check_may_have_unit_masses);
    chosen.mass = as_constant(table, "1");
  }
  return doubts;
}

std::string as_constant(const TableReader& table, std::string digits) {
  while (find_column(table.columns, digits)) digits.insert(0, "0");
  return digits;
}

std::optional<double> constant_instead_of_column(const TableReader& table,
                                                 const std::string& name) {
  double number = 0;
  if (find_column(table.columns, name) || !absl::SimpleAtod(name, &number)) return std::nullopt;
  return number;
}

}  // namespace epocharray::trees
