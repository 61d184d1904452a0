#include "trees/files/body_rows.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cstring>

#include "dataflow/formats/file_writer.h"
#include "dataflow/formats/snapshot.h"
#include "dataflow/formats/snapshot_kinds.h"
#include "dataflow/tables/units.h"

namespace epocharray::trees {
namespace {

using Role = PointDecoder::Role;

constexpr char kIds[] = "ParticleIDs";

/// Whether the name is one of these, or that of a part or the mask of one.
bool is_among(const std::set<std::string>& vectors, const std::set<std::string>& scalars,
              const std::string& name) {
  std::string stem =
      absl::AsciiStrToLower(hdf5::usual_name(absl::StrReplaceAll(name, {{".mask", ""}})));
  if (scalars.contains(stem)) return true;
  if (stem.ends_with("_0") || stem.ends_with("_1") || stem.ends_with("_2"))
    stem.resize(stem.size() - 2);
  return vectors.contains(stem);
}

/// Whether a later run would mistake the column for the new positions, velocities or masses, or for
/// the softening that was used.
bool has_a_bodys_name(const PointDecoder& input, const std::string& name) {
  return is_among({"position", "coordinates", "velocity", "velocities"}, {"mass", "masses"},
                  name) ||
         (input.table().header.is_snapshot && hdf5::is_softening_dataset(name));
}

/// Forces from another time are not copied to the output.
bool is_stale(const std::string& name) {
  return is_among({"acceleration", "accelerations"}, {"potential", "potentials"}, name);
}

/// `name` is among `columns`, which may be those of a kind that has its own name for a dataset.
bool was_read(const PointDecoder& input, const Columns& columns, const std::string& name) {
  for (const Role role : {Role::position, Role::velocity, Role::mass}) {
    for (const std::size_t index : input.columns_of(role)) {
      const std::string& read = input.table().columns[index].name;
      if (name == read || name == read + ".mask") return true;
      if (!find_column(columns, read) && hdf5::usual_name(name) == read) return true;
    }
  }
  return false;
}

std::string name_in_output(const PointDecoder& input, const Columns& columns, std::string name) {
  if (!has_a_bodys_name(input, name)) return name;
  do {
    name.insert(0, kInputPrefix);
  } while (find_column(columns, name));
  return name;
}

bool is_kept(const std::vector<std::string>& kept, const std::string& name) {
  const auto names_it = [&](const std::string& word) {
    return absl::EqualsIgnoreCase(word, name) || absl::EqualsIgnoreCase(word + ".mask", name);
  };
  return kept.empty() || name == kIds || std::ranges::any_of(kept, names_it);
}

}  // namespace

std::vector<std::string> renamed_columns(const PointDecoder& input,
                                         const std::vector<std::string>& keep) {
  std::vector<std::string> names;
  for (const Column& column : input.table().columns) {
    if (has_a_bodys_name(input, column.name) &&
        !was_read(input, input.table().columns, column.name) && is_kept(keep, column.name))
      names.push_back(column.name);
  }
  return names;
}

BodyRows::BodyRows(const PointDecoder& input, const TableHeader& header, const Extras& extras)
    : source_(input.shared_table()),
      rows_{0, source_->rows},
      wanted_(source_->columns.size()),
      mass_scale_(input.mass_scale()) {
  if (const std::optional<std::size_t> own = find_column(source_->columns, "id")) {
    copy(*own);
  } else {
    add(Value::row, {"id", "<u8"});
  }
  add_motion(input, header, extras, "position", "velocity");
  add(Value::mass, {"mass", mass_scale_ == 1 ? "<f4" : "<f8", {}, input.units().mass});
  if (extras.forces) add_forces(input, header, "acceleration", "potential");
  copy_others(input, extras, "");
  // A later run needs it, to see that the rows are still in the order of the header's kinds.
  const std::optional<std::size_t> type = find_column(source_->columns, hdf5::kTypeColumn);
  if (header.kinds.size() > 1 && type && !wanted_[*type]) copy(*type);
}

BodyRows::BodyRows(const PointDecoder& input, const TableHeader& header, const Extras& extras,
                   std::size_t kind)
    : source_(input.shared_table()),
      rows_{header.kinds[kind].first_row, header.kinds[kind].first_row + header.kinds[kind].rows},
      mass_scale_(input.mass_scale()) {
  const std::vector<std::size_t> mass = input.columns_of(Role::mass);
  const bool has_own_masses =
      !mass.empty() && hdf5::usual_name(source_->columns[mass[0]].name) == hdf5::kMasses;
  if (!source_->kind_tables.empty()) {
    // The MassTable has no place for a unit that the user has corrected.
    if (has_own_masses && source_->columns[mass[0]].unit == input.units().mass)
      common_mass_ = header.kinds[kind].common_mass;
    source_ = input.table().kind_tables[kind];
    source_start_ = rows_.begin;
  }
  const Columns& theirs = source_->columns;
  wanted_.resize(theirs.size());
  add_motion(input, header, extras, hdf5::kCoordinates, hdf5::kVelocities);
  if (!has_own_masses) add(Value::mass, {hdf5::kMasses, "<f8", {}, input.units().mass});
  for (std::size_t i = 0; i < theirs.size() && has_own_masses && common_mass_ == 0; ++i) {
    if (hdf5::usual_name(theirs[i].name) != hdf5::kMasses) continue;
    copy(i);
    columns_.back().unit = input.units().mass;
  }
  if (!find_column(theirs, kIds)) add(Value::row, {kIds, "<u8"});
  if (extras.forces) add_forces(input, header, "Acceleration", "Potential");
  copy_others(input, extras, hdf5::kTypeColumn);
}

void BodyRows::add(Value value, Column column) {
  columns_.push_back(std::move(column));
  origins_.push_back({value});
}

void BodyRows::add_motion(const PointDecoder& input, const TableHeader& header,
                          const Extras& extras, const char* position, const char* velocity) {
  add(Value::position, {position, "<f8", {3}, input.units().length});
  add(Value::velocity, {velocity,
                        extras.remainders ? "<f8" : "<f4",
                        {3},
                        header.has_root_of_a() ? "" : input.units().velocity});
}

void BodyRows::add_forces(const PointDecoder& input, const TableHeader& header,
                          const char* acceleration, const char* potential) {
  // Comoving forces also have powers of the scale factor, so they get no unit.
  const std::string velocity = header.cosmology ? "" : input.units().velocity;
  add(Value::acceleration,
      {acceleration, "<f8", {3}, product_of_units({{velocity, 2}, {input.units().length, -1}})});
  add(Value::potential, {potential, "<f8", {}, product_of_units({{velocity, 2}})});
}

void BodyRows::copy(std::size_t index) {
  columns_.push_back(source_->columns[index]);
  // It is first read when the output is written, which may be after days.
  if (const auto why = source_->unreadable.find(columns_.back().name);
      why != source_->unreadable.end()) {
    throw UsageError(fmt::format("the output can't keep '{}'. {}", why->first, why->second));
  }
  origins_.push_back({Value::copied, offset_of(source_->columns, index)});
  wanted_[index] = true;
}

void BodyRows::copy_others(const PointDecoder& input, const Extras& extras,
                           const std::string& except) {
  for (std::size_t index = 0; index < wanted_.size(); ++index) {
    const std::string& name = source_->columns[index].name;
    if (wanted_[index] || name.empty() || name == except) continue;
    if (is_stale(name) || was_read(input, source_->columns, name) || !is_kept(extras.keep, name))
      continue;
    copy(index);
    columns_.back().name = name_in_output(input, source_->columns, name);
  }
}

void BodyRows::make(std::uint64_t first_row, std::span<const Body> bodies,
                    const RowShuffle::Sink& sink) const {
  const std::uint64_t bytes = row_bytes(columns_),
                      source_bytes = copies_columns() ? row_bytes(source_->columns) : 0;
  const std::uint64_t step = FileWriter::rows_per_write(std::max(bytes, source_bytes));
  std::vector<std::byte> source, rows;
  for (std::uint64_t done = 0; done < bodies.size(); done += step) {
    const auto some = bodies.subspan(done, std::min(step, bodies.size() - done));
    source.resize(some.size() * source_bytes);
    rows.resize(some.size() * bytes);
    if (!source.empty()) source_->read(wanted_, first_row + done - source_start_, source);
    for (std::size_t index = 0; index < columns_.size(); ++index)
      fill_column(index, first_row + done, some, source, rows);
    sink(first_row + done - rows_.begin, rows);
  }
}

void BodyRows::fill_column(std::size_t index, std::uint64_t first_row, std::span<const Body> bodies,
                           std::span<const std::byte> source, std::span<std::byte> rows) const {
  const std::uint64_t stride = rows.size() / bodies.size(), bytes = columns_[index].bytes();
  std::byte* const first = &rows[offset_of(columns_, index)];
  const auto fill = [&](auto value_of) {
    for (std::size_t i = 0; i < bodies.size(); ++i) {
      const auto value = value_of(i);
      std::memcpy(first + i * stride, &value, sizeof(value));
    }
  };
  switch (origins_[index].value) {
    case Value::row:
      return fill([&](std::size_t i) { return std::uint64_t{first_row + i}; });
    case Value::position:
      return fill([&](std::size_t i) { return bodies[i].position; });
    case Value::velocity:
      if (bytes == sizeof(Velocity)) return fill([&](std::size_t i) { return bodies[i].velocity; });
      return fill(
          [&](std::size_t i) { return with_remainders(bodies[i].velocity, bodies[i].remainders); });
    case Value::mass:
      if (bytes == sizeof(float)) return fill([&](std::size_t i) { return bodies[i].mass; });
      return fill([&](std::size_t i) { return bodies[i].mass * mass_scale_; });
    case Value::acceleration:
      return fill([&](std::size_t i) { return bodies[i].acceleration; });
    case Value::potential:
      return fill([&](std::size_t i) { return bodies[i].potential; });
    case Value::copied:
      for (std::size_t i = 0, wide = source.size() / bodies.size(); i < bodies.size(); ++i) {
        std::memcpy(first + i * stride, &source[i * wide + origins_[index].offset], bytes);
      }
  }
}

}  // namespace epocharray::trees
