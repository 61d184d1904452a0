#include "dataflow/formats/hdf5_dataset.h"

#include <fmt/format.h>

#include <charconv>
#include <cstring>
#include <filesystem>

#include "dataflow/tables/units.h"

namespace epocharray::dataflow::hdf5 {
namespace {

/// Chunks smaller than kLeastWindowBytes are left to the library's cache.
constexpr std::uint64_t kLeastWindowBytes = 64 << 10, kMostWindowBytes = 64 << 20;
constexpr std::uint64_t kMostBytesInWindows = 256 << 20;

std::vector<hsize_t> shape_of(hid_t dataset) {
  const Handle space(H5Dget_space(dataset));
  std::vector<hsize_t> shape(std::max(0, H5Sget_simple_extent_ndims(*space)));
  H5Sget_simple_extent_dims(*space, shape.data(), nullptr);
  return shape;
}

/// For the library's functions that return a name's length, and fill a buffer if they get one.
std::string name_from(auto get) {
  std::string name(std::max<ssize_t>(0, get(nullptr, 0)), 0);
  get(name.data(), name.size() + 1);
  return name;
}

/// Throws if a virtual dataset's source is missing, which the library would read as zeros.
std::vector<std::string> files_of(hid_t dataset, const std::string& origin) {
  const std::filesystem::path own = name_from(std::bind_front(H5Fget_name, dataset));
  std::vector<std::string> files{own};
  const Handle creation(H5Dget_create_plist(dataset), origin);
  std::size_t count = 0;
  if (H5Pget_layout(*creation) == H5D_VIRTUAL) H5Pget_virtual_count(*creation, &count);
  for (std::size_t index = 0; index < count; ++index) {
    const std::string name = name_from(std::bind_front(H5Pget_virtual_filename, *creation, index));
    const bool is_pattern = name.find('%') != std::string::npos;
    if (name == "." || is_pattern) continue;
    const std::filesystem::path source(name), folder = own.parent_path();
    const std::array places{folder / source, folder / source.filename(), source};
    const auto found = std::ranges::find_if(places, [](const auto& at) { return exists(at); });
    if (found == places.end()) {
      throw UsageError(fmt::format("{}: a part of it is in {}, which is missing", origin, name));
    }
    files.push_back(*found);
  }
  return files;
}

/// The rows of a compressed chunk, or 0. For a virtual dataset, the rows of a chunk of its first
/// source.
std::uint64_t compressed_chunk_rows(hid_t dataset, const std::vector<std::string>& files) {
  const Handle creation(H5Dget_create_plist(dataset));
  if (files.size() > 1) {
    const std::string name = name_from(std::bind_front(H5Pget_virtual_dsetname, *creation, 0));
    const Handle file = open_for_reading(files[1]);
    const hid_t source = H5Dopen2(*file, name.c_str(), H5P_DEFAULT);
    return source < 0 ? 0 : compressed_chunk_rows(*Handle(source), {});
  }
  std::array<hsize_t, H5S_MAX_RANK> chunk{};
  if (H5Pget_nfilters(*creation) > 0) H5Pget_chunk(*creation, chunk.size(), chunk.data());
  return chunk[0];
}

/// Throws if the dataset has a filter that the library lacks. Its own message would not name it.
void check_filters(hid_t dataset, const std::string& origin) {
  const Handle creation(H5Dget_create_plist(dataset), origin);
  for (int index = 0; index < H5Pget_nfilters(*creation); ++index) {
    char name[64] = "";
    std::size_t values = 0;
    const H5Z_filter_t filter =
        H5Pget_filter2(*creation, index, nullptr, &values, nullptr, sizeof name, name, nullptr);
    if (H5Zfilter_avail(filter) > 0) continue;
    throw UsageError(
        fmt::format("{}: this HDF5 library lacks its filter '{}' (number {}); name a folder with a "
                    "plugin for it in HDF5_PLUGIN_PATH",
                    origin, name, filter));
  }
}

void read_unit_and_null(hid_t dataset, Column& column) {
  for (const char* name : {"unit", "units", "Unit", "Units", "UNIT", "UNITS"}) {
    if (column.unit.empty()) column.unit = tidy_unit(text_attribute(dataset, ".", name));
  }
  const std::string text = text_attribute(dataset, ".", kNullAttribute);
  std::int64_t null = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), null).ec == std::errc())
    column.null = null;
}

}  // namespace

Dataset::Dataset(hid_t file, const std::string& path, const std::string& name, int threads)
    : origin_(path + ":" + name),
      dataset_(H5Dopen2(file, name.c_str(), H5P_DEFAULT), origin_),
      files_(files_of(*dataset_, origin_)),
      shape_(shape_of(*dataset_)) {
  if (shape_.empty()) return;
  const Handle type(H5Dget_type(*dataset_), origin_);
  if (std::optional<Column> column = column_for(*type)) {
    memory_type_.emplace(memory_type(*type, *column));
    column->shape.insert(column->shape.begin(), shape_.begin() + 1, shape_.end());
    read_unit_and_null(*dataset_, *column);
    if (column->bytes() > 0) columns_.push_back(std::move(*column));
  } else if (H5Tget_class(*type) == H5T_COMPOUND && shape_.size() == 1) {
    describe_members(*type);
  }
  if (!columns_.empty()) plan_windows(threads);
}

void Dataset::plan_windows(int threads) {
  const std::uint64_t bytes = row_bytes(columns_);
  window_rows_ = std::min(compressed_chunk_rows(*dataset_, files_), kMostWindowBytes / bytes);
  if (window_rows_ * bytes < kLeastWindowBytes) return;
  windows_ = std::make_unique<Recent<std::vector<std::byte>>>(
      std::min<std::uint64_t>(threads, kMostBytesInWindows / (window_rows_ * bytes)));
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
  memory_type_.emplace(H5Tcreate(H5T_COMPOUND, row_bytes(columns_)), origin_);
  for (std::size_t index = 0, offset = 0; index < types.size();
       offset += columns_[index++].bytes()) {
    H5Tinsert(**memory_type_, columns_[index].name.c_str(), offset, *types[index]);
  }
}

void Dataset::read(std::uint64_t first_row, std::span<std::byte> into) const {
  if (!windows_) return read_from_file(first_row, into);
  for (const std::uint64_t bytes = row_bytes(columns_); !into.empty();) {
    const std::uint64_t index = first_row / window_rows_, start = index * window_rows_;
    const auto window = windows_->get(index, [&] {
      auto made =
          std::make_shared<std::vector<std::byte>>(std::min(window_rows_, rows() - start) * bytes);
      read_from_file(start, *made);
      return made;
    });
    const std::uint64_t offset = (first_row - start) * bytes,
                        count = std::min(into.size(), window->size() - offset);
    std::memcpy(into.data(), &window->at(offset), count);
    into = into.subspan(count);
    first_row += count / bytes;
  }
}

void Dataset::read_from_file(std::uint64_t first_row, std::span<std::byte> into) const {
  std::vector<hsize_t> start(shape_.size()), count = shape_;
  start[0] = first_row;
  count[0] = into.size() / row_bytes(columns_);
  const Handle in_file(H5Dget_space(*dataset_), origin_);
  H5Sselect_hyperslab(*in_file, H5S_SELECT_SET, start.data(), nullptr, count.data(), nullptr);
  const Handle in_memory(H5Screate_simple(static_cast<int>(count.size()), count.data(), nullptr));
  if (H5Dread(*dataset_, **memory_type_, *in_memory, *in_file, H5P_DEFAULT, into.data()) < 0) {
    const std::string reason = last_error();
    check_filters(*dataset_, origin_);
    throw UsageError(fmt::format("{}: rows {} to {} can't be read: {}", origin_, first_row,
                                 first_row + count[0] - 1, reason));
  }
}

}  // namespace epocharray::dataflow::hdf5
