#include "dataflow/tables/table.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <charconv>
#include <cstring>

#include "dataflow/tables/dtype.h"

namespace epocharray::dataflow {
namespace {

/// Far above any real row, and low enough that sums of sizes can't overflow.
constexpr std::uint64_t kMaxColumnBytes = std::uint64_t{1} << 31;

}  // namespace

std::uint64_t Column::element_bytes() const {
  std::uint32_t count = 0;
  std::from_chars(type.data() + 2, type.data() + type.size(), count);
  return type[1] == 'U' ? 4 * std::uint64_t{count} : count;
}

std::uint64_t Column::bytes() const {
  std::uint64_t bytes = element_bytes();
  for (const std::uint64_t length : shape) {
    if (__builtin_mul_overflow(bytes, length, &bytes)) bytes = kMaxColumnBytes;
    if (bytes >= kMaxColumnBytes) throw UsageError("its rows are too large");
  }
  return bytes;
}

std::uint64_t row_bytes(const Columns& columns) {
  std::uint64_t bytes = 0;
  for (const Column& column : columns) bytes += column.bytes();
  return bytes;
}

std::vector<std::byte> missing_row(const Columns& columns) {
  std::vector<std::byte> row;
  for (const Column& column : columns) {
    // A float with all bits set is a NaN, in either order of the bytes.
    const bool is_number = std::string_view("fciu").find(column.type[1]) != std::string_view::npos;
    row.resize(row.size() + column.bytes(), is_number ? ~std::byte{0} : std::byte{0});
  }
  return row;
}

void interleave(std::span<const std::byte> values, std::uint64_t value_bytes, std::uint64_t offset,
                std::span<std::byte> rows) {
  if (values.empty()) return;
  const std::uint64_t count = values.size() / value_bytes, stride = rows.size() / count;
  for (std::uint64_t row = 0; row < count; ++row) {
    std::memcpy(&rows[row * stride + offset], &values[row * value_bytes], value_bytes);
  }
}

void add_new_names(const std::vector<std::string>& more, std::vector<std::string>& names) {
  for (const std::string& name : more) {
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
}

std::string describe_other_particles(const TableReader& table) {
  if (table.header.other_particles.empty()) return "";
  return fmt::format("without {}{}", fmt::join(table.header.other_particles, ", "),
                     table.snapshot_file.empty() ? "" : " (FILE:all takes every kind)");
}

void TableHeader::forget_kinds() {
  for (const ParticleKind& kind : std::exchange(kinds, {})) {
    if (kind.softening > 0 || !kind.softening_doubt.empty())
      lost_softening.push_back(kind.softening);
  }
}

void drop_stale_kinds(TableReader& table, std::size_t files) {
  std::vector<ParticleKind>& kinds = table.header.kinds;
  if (kinds.size() == 1 && (table.rows <= kinds[0].rows * files ||
                            (kinds[0].softening == 0 && kinds[0].softening_doubt.empty()))) {
    kinds[0].first_row = 0;
    kinds[0].rows = table.rows;
  }
  std::uint64_t next = 0;
  const auto comes_next = [&](const ParticleKind& kind) {
    return kind.rows <= table.rows && kind.first_row == std::exchange(next, next + kind.rows);
  };
  if (!std::ranges::all_of(kinds, comes_next) || next != table.rows) table.header.forget_kinds();
}

bool is_bare(const Column& column, Quantity quantity) {
  static const std::vector<std::string> kNames[] = {
      {"position", "centre", "Coordinates"}, {"velocity", "Velocities"}, {"mass", "Masses"}};
  const auto names_it = [&](const std::string& name) {
    return column.name == name || column.name == name + "_0";
  };
  return column.unit.empty() &&
         (column.needs_unit || std::ranges::any_of(kNames[quantity], names_it));
}

std::optional<std::size_t> find_column(const Columns& columns, const std::string& name) {
  auto found = std::ranges::find(columns, name, &Column::name);
  if (found == columns.end()) {
    found = std::ranges::find_if(
        columns, [&](const Column& column) { return absl::EqualsIgnoreCase(column.name, name); });
  }
  return found == columns.end() ? std::nullopt : std::optional(found - columns.begin());
}

std::optional<std::size_t> mask_of(const Columns& columns, const Column& column) {
  constexpr std::string_view kMask = ".mask";
  for (const std::size_t end : {column.name.size(), column.name.rfind('_')}) {
    if (end == std::string::npos) break;
    const auto index = find_column(columns, std::string(column.name).insert(end, kMask));
    if (!index || columns[*index].shape != column.shape) continue;
    // The mask of a redshift z is not that of Z.
    const auto owner =
        find_column(columns, std::string(columns[*index].name).erase(end, kMask.size()));
    if (!owner || columns[*owner].name == column.name) return index;
  }
  return std::nullopt;
}

bool was_left_out(const TableReader& table, const std::string& name) {
  return std::ranges::any_of(table.header.left_out, [&](const std::string& path) {
    return absl::EndsWithIgnoreCase("/" + path, "/" + name);
  });
}

std::size_t column_named(const TableReader& table, const std::string& name) {
  if (const auto index = find_column(table.columns, name)) return *index;
  if (was_left_out(table, name)) {
    throw UsageError(
        fmt::format("{}: there is no column '{}', since that can't be read as numbers for all rows",
                    table.origin, name));
  }
  throw UsageError(fmt::format("{}: there is no column '{}' in {}", table.origin, name,
                               record_type_of(table.columns)));
}

std::uint64_t offset_of(const Columns& columns, std::size_t index) {
  std::uint64_t offset = 0;
  for (std::size_t i = 0; i < index; ++i) offset += columns[i].bytes();
  return offset;
}

}  // namespace epocharray::dataflow
