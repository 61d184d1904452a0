#include "dataflow/formats/hdf5_dataset.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <cstring>

#include "dataflow/tables/units.h"

namespace epocharray::dataflow::hdf5 {
namespace {

/// Chunks smaller than kLeastWindowBytes are left to the library's cache.
constexpr std::uint64_t kLeastWindowBytes = 64 << 10;

/// The dataset's unit, or its list of units.
std::vector<std::string> listed_units(hid_t dataset) {
  for (const char* name : {"unit", "units", "Unit", "Units", "UNIT", "UNITS"}) {
    std::vector<std::string> units = texts_attribute(dataset, ".", name);
    for (std::string& unit : units) unit = tidy_unit(unit);
    if (!std::ranges::all_of(units, &std::string::empty)) return units;
    const std::vector<double> numbers = numbers_attribute(dataset, ".", name);
    if (std::ranges::count(numbers, 1) < std::ssize(numbers)) return {Column::kUnclearUnit};
  }
  return {};
}

/// Records have one unit for each member, or one for members that can only be a point and its ids.
void read_units_of_members(hid_t dataset, hid_t compound, Columns& columns) {
  std::vector<std::string> units = listed_units(dataset);
  if (units.empty()) return;
  const auto members = static_cast<std::size_t>(H5Tget_nmembers(compound));
  if (const std::vector<std::string> parts = absl::StrSplit(units[0], ',');
      units.size() == 1 && parts.size() == members)
    units = parts;
  if (units.size() == members) {
    for (unsigned index = 0; index < members; ++index) {
      const auto column = std::ranges::find(columns, member_name(compound, index), &Column::name);
      if (column != columns.end()) column->unit = tidy_unit(units[index]);
    }
    return;
  }
  std::uint64_t floats = 0;
  for (const Column& column : columns)
    floats += column.type[1] == 'f' ? column.bytes() / column.element_bytes() : 0;
  const std::optional<double> degrees = degrees_in(units[0]);
  const bool is_point = units.size() == 1 && (floats == 2 || (floats == 3 && !degrees));
  if (!is_point && units.size() == 1 && degrees == 1) return;  // Angles are in degrees anyway.
  for (Column& column : columns) {
    if (column.type[1] == 'f' || (!is_point && column.type[1] != 'S'))
      column.unit = is_point ? units[0] : Column::kUnclearUnit;
  }
}

void read_unit_and_null(hid_t dataset, Column& column) {
  const std::vector<std::string> units = listed_units(dataset);
  const auto is_first = [&](const auto& unit) { return conversion_factor(unit, units[0]) == 1; };
  if (!units.empty())
    column.unit = std::ranges::all_of(units, is_first) ? units[0] : Column::kUnclearUnit;
  const std::string text = text_attribute(dataset, ".", kNullAttribute);
  std::int64_t null = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), null).ec == std::errc())
    column.null = null;
}

/// The different elements that netCDF may write in place of a missing one.
std::set<std::vector<std::byte>> netcdf_fill_values(hid_t dataset, const Column& column,
                                                    bool has_default) {
  std::set<std::vector<std::byte>> values;
  std::vector<std::byte> value(column.element_bytes());
  const Handle type = element_type(column);
  for (const char* name : {"_FillValue", "missing_value"}) {
    const std::vector<double> numbers = numbers_attribute(dataset, ".", name);
    std::vector<std::byte> all(numbers.size() * value.size());
    if (all.empty() || H5Aread(*Handle(H5Aopen(dataset, name, H5P_DEFAULT)), *type, all.data()) < 0)
      continue;
    for (auto first = all.begin(); const double number : numbers) {
      if (!std::isnan(number) && (column.type[1] != 'u' || number >= 0))
        values.emplace(first, first + std::ssize(value));
      first += std::ssize(value);
    }
  }
  // A byte has no default, and neither has a variable that was made without filling.
  const Handle creation(H5Dget_create_plist(dataset));
  if (values.empty() && has_default && value.size() > 1 && has_own_fill_value(*creation) &&
      H5Pget_fill_value(*creation, *type, value.data()) >= 0) {
    values.insert(value);
  }
  return values;
}

}  // namespace

Dataset::Dataset(hid_t file, const std::string& path, const std::string& name, int threads)
    : origin_(path + ":" + name), storage_(file, name, origin_, threads) {
  const std::vector<hsize_t>& shape = storage_.shape();
  if (shape.empty()) return;
  refusal_ = storage_.unwritten(*Handle(H5Dget_space(storage_.dataset()), origin_));
  const Handle type(H5Dget_type(storage_.dataset()), origin_);
  if (std::optional<Column> column = column_for(*type)) {
    memory_type_.emplace(memory_type(*type, *column));
    column->shape.insert(column->shape.begin(), shape.begin() + 1, shape.end());
    take_netcdf_attributes(file, *column);
    read_unit_and_null(storage_.dataset(), *column);
    if (column->bytes() > 0) columns_.push_back(std::move(*column));
  } else if (H5Tget_class(*type) == H5T_COMPOUND && shape.size() == 1) {
    describe_members(*type);
  }
  if (storage_.compressed_chunk_rows() * row_bytes(columns_) >= kLeastWindowBytes)
    chunk_rows_ = storage_.compressed_chunk_rows();
}

void Dataset::take_netcdf_attributes(hid_t file, Column& column) {
  const char kind = column.type[1];
  if (kind != 'f' && kind != 'i' && kind != 'u') return;
  const hid_t dataset = storage_.dataset();
  const bool is_netcdf = H5Aexists(file, "_NCProperties") > 0;
  const auto differs = [&](const char* name, double neutral) {
    return H5Aexists(dataset, name) > 0 &&
           numbers_attribute(dataset, ".", name) != std::vector{neutral};
  };
  // Before 4.4.1, netCDF did not sign its files. A cosmologist's `scale_factor` packs nothing.
  const bool may_be_packed =
      is_netcdf || H5Aexists(dataset, "DIMENSION_LIST") > 0 || H5Aexists(dataset, "add_offset") > 0;
  if (may_be_packed && (differs("scale_factor", 1) || differs("add_offset", 0))) {
    refusal_ =
        origin_ + ": netCDF has packed it with a scale_factor or add_offset. Save it unpacked";
  }
  const auto fills = netcdf_fill_values(dataset, column, is_netcdf);
  if (fills.empty()) return;
  if (fills.size() > 1)
    refusal_ = origin_ +
               ": its _FillValue and missing_value give several numbers. Save it with one of them";
  const std::vector<std::byte>& fill = *fills.begin();
  if (kind == 'f') {
    missing_float_ = fill;
  } else if (fill.size() <= sizeof(std::int64_t)) {
    std::int64_t null = kind == 'i' && fill.back() >= std::byte{0x80} ? -1 : 0;
    std::memcpy(&null, fill.data(), fill.size());
    column.null = null;
  }
}

void Dataset::add_need(Windows::Need& need) const {
  need.chunk_bytes += std::min(chunk_rows_, rows()) * row_bytes(columns_);
  need.inflate_bytes = std::max(need.inflate_bytes, storage_.inflate_bytes());
}

void Dataset::describe_members(hid_t compound) {
  std::vector<Handle> types;
  for (int index = 0; index < H5Tget_nmembers(compound); ++index) {
    const Handle member(H5Tget_member_type(compound, index), origin_);
    if (std::optional<Column> column = column_for(*member)) {
      types.push_back(memory_type(*member, *column));
      column->name = member_name(compound, index);
      columns_.push_back(std::move(*column));
    } else {
      left_out_.push_back(member_name(compound, index));
    }
  }
  if (columns_.empty()) return;
  read_units_of_members(storage_.dataset(), compound, columns_);
  memory_type_.emplace(H5Tcreate(H5T_COMPOUND, row_bytes(columns_)), origin_);
  for (std::size_t index = 0, offset = 0; index < types.size();
       offset += columns_[index++].bytes()) {
    H5Tinsert(**memory_type_, columns_[index].name.c_str(), offset, *types[index]);
  }
}

void Dataset::read(std::uint64_t first_row, std::span<std::byte> into,
                   const Windows::Grant& windows) const {
  if (refusal_) throw UsageError(*refusal_);
  if (chunk_rows_ == 0 || !windows.pool) return read_from_file(first_row, into);
  const std::uint64_t bytes = row_bytes(columns_);
  const auto most_rows = static_cast<std::uint64_t>(
      windows.share_of_chunk * static_cast<double>(std::min(chunk_rows_, rows())));
  while (!into.empty()) {
    const Windows::Pool::Window* window = windows.pool->find(origin_, first_row);
    if (window == nullptr) {
      if (into.size() / bytes >= most_rows) return read_from_file(first_row, into);
      const std::uint64_t start = first_row / chunk_rows_ * chunk_rows_;
      Range held{start, std::min(start + chunk_rows_, rows())};
      if (held.size() > most_rows) held = {first_row, std::min(first_row + most_rows, held.end)};
      window = &windows.pool->add(origin_, held, held.size() * bytes, windows.room_bytes,
                                  std::bind_front(&Dataset::read_from_file, this, held.begin));
    }
    const std::uint64_t count = std::min(into.size() / bytes, window->rows.end - first_row);
    std::memcpy(into.data(), &window->bytes[(first_row - window->rows.begin) * bytes],
                count * bytes);
    into = into.subspan(count * bytes);
    first_row += count;
  }
}

void Dataset::read_from_file(std::uint64_t first_row, std::span<std::byte> into) const {
  std::vector<hsize_t> count = storage_.shape(), start(count.size());
  start[0] = first_row;
  count[0] = into.size() / row_bytes(columns_);
  const auto rank = static_cast<int>(count.size());
  const Handle in_file(H5Screate_simple(rank, storage_.shape().data(), nullptr), origin_);
  H5Sselect_hyperslab(*in_file, H5S_SELECT_SET, start.data(), nullptr, count.data(), nullptr);
  const Handle in_memory(H5Screate_simple(rank, count.data(), nullptr));
  storage_.read(
      **memory_type_, *in_memory, *in_file, into.data(),
      fmt::format("{}: rows {} to {} can't be read", origin_, first_row, first_row + count[0] - 1));
  const std::size_t bytes = missing_float_.size();
  for (std::size_t at = 0; bytes > 0 && at < into.size(); at += bytes) {
    if (std::memcmp(&into[at], missing_float_.data(), bytes) == 0)
      std::memset(&into[at], 0xff, bytes);  // A NaN of any width.
  }
}

}  // namespace epocharray::dataflow::hdf5
