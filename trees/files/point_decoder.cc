#include "trees/files/point_decoder.h"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "trees/tables/dtype.h"
#include "trees/tables/numbers.h"

namespace epocharray::trees {
namespace {

using Names = std::vector<std::string>;

constexpr std::uint64_t kBytesPerRead = 1 << 20;
constexpr double kDegree = std::numbers::pi / 180;

auto* converter_for(const Column& column) {
  return for_number_type(column.type, []<class Type>(Type) {
    return +[](const std::byte* from) { return static_cast<double>(Type::load(from)); };
  });
}

bool is_vector(const Column& column) {
  return column.shape == std::vector<std::uint64_t>{3} && converter_for(column) != nullptr;
}

/// The first of the choices whose columns are all there.
Names first_present(const Columns& columns, std::initializer_list<Names> choices) {
  for (const Names& names : choices) {
    const auto is_present = [&](const auto& name) { return bool(find_column(columns, name)); };
    if (std::ranges::all_of(names, is_present)) return names;
  }
  return {};
}

Coordinates guess(const TableReader& table) {
  const Columns& columns = table.columns;
  if (columns.size() == 1 && is_vector(columns[0])) return {.position = {columns[0].name}};
  if (const Names names = first_present(
          columns, {{"position"}, {"coordinates"}, {"position_0", "position_1", "position_2"}});
      !names.empty()) {
    return {.position = names};
  }
  Coordinates found{first_present(columns, {{"x", "y", "z"}}),
                    first_present(columns, {{"ra", "dec"},
                                            {"ra_deg", "dec_deg"},
                                            {"ra_icrs", "de_icrs"},
                                            {"raj2000", "dej2000"},
                                            {"raj2000", "decj2000"}})};
  if (columns.size() == 3 && found.position.empty()) {
    found.position = first_present(columns, {{"col1", "col2", "col3"}});
  }
  // In a catalogue x and y may well be pixels, and z a redshift.
  if (!found.position.empty() && !found.sky.empty()) {
    throw UsageError(fmt::format("{}: choose between the position {} and the sky coordinates {}",
                                 table.origin, fmt::join(found.position, ","),
                                 fmt::join(found.sky, ",")));
  }
  if (found.position.empty() && found.sky.empty()) {
    throw UsageError(fmt::format(
        "{}: points must have the shape N x 3, or columns such as 'position', or x, y and z, or ra "
        "and dec, unless you name their position or sky columns; but its rows are {}",
        table.origin, record_type_of(columns)));
  }
  return found;
}

/// Empty if the points are at rest.
Names guess_velocity(const TableReader& table) {
  const Names names = first_present(table.columns, {{"velocity"},
                                                    {"velocities"},
                                                    {"vx", "vy", "vz"},
                                                    {"velocity_0", "velocity_1", "velocity_2"}});
  const Names part = first_present(
      table.columns, {{"vx"}, {"vy"}, {"vz"}, {"velocity_0"}, {"velocity_1"}, {"velocity_2"}});
  if (names.empty() && !part.empty()) {
    throw UsageError(fmt::format("{}: it has '{}', but not all three parts of a velocity",
                                 table.origin, part[0]));
  }
  return names;
}

}  // namespace

bool PointDecoder::holds_points(const Columns& columns) {
  const auto found = std::ranges::find(columns, "position", &Column::name);
  if (found != columns.end()) return is_vector(*found);
  return columns.size() == 1 && columns[0].name.empty() && is_vector(columns[0]);
}

PointDecoder::PointDecoder(std::shared_ptr<const TableReader> table, const Coordinates& chosen,
                           Dynamics dynamics)
    : table_(std::move(table)), wanted_(table_->columns.size()) {
  if (!chosen.position.empty() && !chosen.sky.empty()) {
    throw UsageError("name either a position or sky coordinates, not both");
  }
  const auto [position, sky] =
      chosen.position.empty() && chosen.sky.empty() ? guess(*table_) : chosen;
  position_ = take(position, 3, "a position");
  sky_ = take(sky, sky.size() > 2 ? 3 : 2, "sky coordinates");
  if (dynamics == Dynamics::ignored) return;
  velocity_ = take(guess_velocity(*table_), 3, "a velocity");
  mass_ = take(first_present(table_->columns, {{"mass"}, {"masses"}}), 1, "a mass");
}

PointDecoder::Fields PointDecoder::take(const Names& names, std::size_t count,
                                        std::string_view meaning) {
  Fields fields;
  for (const std::string& name : names) {
    const std::size_t index = column_named(*table_, name);
    const Column& column = table_->columns[index];
    const auto convert = converter_for(column);
    if (const auto text = table_->first_text.find(column.name); text != table_->first_text.end()) {
      throw UsageError(fmt::format("{} has no number in column '{}'", text->second, column.name));
    }
    if (convert == nullptr) {
      throw UsageError(fmt::format("{}: column '{}' holds {}, which can't be {}", table_->origin,
                                   column.name, column.type, meaning));
    }
    wanted_[index] = true;
    for (std::uint64_t at = 0; at < column.bytes(); at += column.element_bytes()) {
      fields.push_back({offset_of(table_->columns, index) + at, convert});
    }
  }
  if (!names.empty() && fields.size() != count) {
    throw UsageError(fmt::format("{}: {} takes {} numbers, but '{}' holds {}", table_->origin,
                                 meaning, count, fmt::join(names, ","), fields.size()));
  }
  return fields;
}

void PointDecoder::read(std::uint64_t first_row, std::span<Point> points) const {
  const std::uint64_t bytes = row_bytes(table_->columns);
  const std::uint64_t step = ceil_div(kBytesPerRead, bytes);
  std::vector<std::byte> rows;
  for (std::uint64_t done = 0; done < points.size(); done += step) {
    const auto part = points.subspan(done, std::min(step, points.size() - done));
    rows.resize(part.size() * bytes);
    table_->read(wanted_, first_row + done, rows);
    decode(first_row + done, rows, part);
  }
}

void PointDecoder::pick(std::span<const std::uint64_t> picked, std::span<Point> points) const {
  const std::uint64_t bytes = row_bytes(table_->columns);
  const std::uint64_t step = ceil_div(kBytesPerRead, bytes);
  std::vector<std::byte> rows;
  for (std::uint64_t done = 0; done < picked.size(); done += step) {
    const auto part = picked.subspan(done, std::min(step, picked.size() - done));
    rows.resize(part.size() * bytes);
    table_->pick(wanted_, part, rows);
    for (std::size_t i = 0; i < part.size(); ++i) {
      decode(part[i], std::span(rows).subspan(i * bytes), points.subspan(done + i, 1));
    }
  }
}

PointOrigin PointDecoder::origin() const {
  return {.name = table_->origin,
          .check_unchanged = [this] { table_->check_unchanged(); },
          .pick = std::bind_front(&PointDecoder::pick, this)};
}

/// What is no place on the sky becomes NaN, and so a row that is refused.
Position PointDecoder::position_in(const std::byte* row) const {
  if (sky_.empty()) return {position_[0].in(row), position_[1].in(row), position_[2].in(row)};
  const double ra = sky_[0].in(row), dec = sky_[1].in(row);
  const double distance = is_on_sky() ? 1 : sky_[2].in(row);
  if (std::abs(ra) > 360 || std::abs(dec) > 90 || distance < 0) return {NAN, NAN, NAN};
  const double in_plane = distance * std::cos(dec * kDegree);
  return {in_plane * std::cos(ra * kDegree), in_plane * std::sin(ra * kDegree),
          distance * std::sin(dec * kDegree)};
}

void PointDecoder::decode(std::uint64_t first_row, std::span<const std::byte> rows,
                          std::span<Point> points) const {
  const std::uint64_t bytes = row_bytes(table_->columns);
  for (std::size_t i = 0; i < points.size(); ++i) {
    const std::byte* row = &rows[i * bytes];
    points[i] = {.id = first_row + i,
                 .position = position_in(row),
                 .mass = mass_.empty() ? 1 : float(mass_[0].in(row))};
    for (std::size_t axis = 0; axis < velocity_.size(); ++axis) {
      points[i].velocity[axis] = float(velocity_[axis].in(row));
    }
  }
}

LoadedPoints load_points(Job& job, const std::string& name, const PointDecoder& decoder) try {
  return load_points(job, name, decoder.table().rows,
                     std::bind_front(&PointDecoder::read, &decoder), decoder.origin());
} catch (const UnusableRow& error) {
  if (!decoder.has_sky_coordinates()) throw;
  throw UnusableRow(
      fmt::format("{}; or an angle beyond 360 or 90 degrees, or a distance below 0", error.what()));
}

double degrees_of_chord(double chord) { return 2 * std::asin(std::min(1.0, chord / 2)) / kDegree; }

}  // namespace epocharray::trees
