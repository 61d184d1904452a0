#include "dataflow/formats/hdf5_dataset.h"

#include <fmt/format.h>

#include <charconv>
#include <cstring>

#include "dataflow/tables/units.h"

namespace epocharray::dataflow::hdf5 {
namespace {

/// Chunks smaller than kLeastWindowBytes are left to the library's cache.
constexpr std::uint64_t kLeastWindowBytes = 64 << 10, kMostWindowBytes = 64 << 20;
constexpr std::uint64_t kMostBytesInWindows = 256 << 20;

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
    : origin_(path + ":" + name), storage_(file, name, origin_, threads) {
  const std::vector<hsize_t>& shape = storage_.shape();
  if (shape.empty()) return;
  const Handle type(H5Dget_type(storage_.dataset()), origin_);
  if (std::optional<Column> column = column_for(*type)) {
    memory_type_.emplace(memory_type(*type, *column));
    column->shape.insert(column->shape.begin(), shape.begin() + 1, shape.end());
    read_unit_and_null(storage_.dataset(), *column);
    if (column->bytes() > 0) columns_.push_back(std::move(*column));
  } else if (H5Tget_class(*type) == H5T_COMPOUND && shape.size() == 1) {
    describe_members(*type);
  }
  if (!columns_.empty()) plan_windows(threads);
}

void Dataset::plan_windows(int threads) {
  const std::uint64_t bytes = row_bytes(columns_);
  window_rows_ = std::min(storage_.compressed_chunk_rows(), kMostWindowBytes / bytes);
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
}

}  // namespace epocharray::dataflow::hdf5
