#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <cstdlib>

#include "dataflow/formats/fits.h"
#include "dataflow/formats/fits_library.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/dtype.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

using namespace fits;

constexpr std::uint64_t kRecordBytes = 2880;
/// The standard fixes NAXIS2 as a table's fifth card, with its value in characters 11 to 30.
constexpr std::uint64_t kRowCountOffset = 4 * 80 + 10;

std::string form_of(const Column& column, const std::string& path) {
  check_has_no_fields(column, path);
  const char kind = column.type[1];
  if (kind == 'S' || kind == 'V') {
    return fmt::format("{}{}", column.bytes(), kind == 'S' ? 'A' : 'B');
  }
  const auto found = std::ranges::find(kElementTypes, column.type.substr(1), &ElementType::type);
  if (found == std::end(kElementTypes)) {
    throw UsageError(fmt::format("{}: FITS has no type for the {} of column '{}'", path,
                                 column.type, column.name));
  }
  return fmt::format("{}{}", column.bytes() / column.element_bytes(), found->form);
}

/// CFITSIO would blank what is not ASCII, and so turn microkelvins into kelvins.
std::string in_ascii(const std::string& unit) {
  std::string text =
      absl::StrReplaceAll(unit, {{"\u00b5", "u"}, {"\u03bc", "u"}, {"\u00b0C", "deg_C"}});
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), '_');
  return text;
}

void add_column(fitsfile* file, int number, const Column& column, std::string name,
                const std::string& path) {
  int status = 0;
  fits_insert_col(file, number, name.data(), form_of(column, path).data(), &status);
  std::vector<LONGLONG> lengths(column.shape.rbegin(), column.shape.rend());
  if (!lengths.empty() && (column.type[1] == 'S' || column.type[1] == 'V')) {
    lengths.insert(lengths.begin(), static_cast<LONGLONG>(column.element_bytes()));
  }
  if (lengths.size() > 1 || column.shape == std::vector<std::uint64_t>{1}) {
    fits_write_tdimll(file, number, static_cast<int>(lengths.size()), lengths.data(), &status);
  }
  if (!column.unit.empty()) {
    fits_write_key_str(file, fmt::format("TUNIT{}", number).c_str(), in_ascii(column.unit).c_str(),
                       nullptr, &status);
  }
  if (column.null && (column.type[1] == 'i' || column.type[1] == 'u')) {
    const auto stored = is_astropys_null(*column.null, column)
                            ? *column.null
                            : static_cast<LONGLONG>(*column.null - offset_of_integers(column));
    fits_write_key_lng(file, fmt::format("TNULL{}", number).c_str(), stored, nullptr, &status);
  }
  check(status, fmt::format("{}: column '{}'", path, name));
}

/// Returns where the table's header starts. The library would replace the file by one with other
/// permissions, so it works in memory.
std::uint64_t create_without_rows(const std::string& path, const Columns& columns,
                                  const TableHeader& header) {
  void* memory = nullptr;
  std::size_t room = 0;
  const absl::Cleanup frees = [&] { std::free(memory); };
  const auto held = lock();
  fitsfile* created = nullptr;
  int status = 0;
  fits_create_memfile(&created, &memory, &room, kRecordBytes, std::realloc, &status);
  check(status, path);
  Handle file(created);
  fits_create_tbl(created, BINARY_TBL, 0, 0, nullptr, nullptr, nullptr, nullptr, &status);
  for (int number = 1; const Column& column : columns) {
    const std::string fallback = columns.size() == 1 ? "data" : fmt::format("padding{}", number);
    add_column(created, number++, column, column.name.empty() ? fallback : column.name, path);
  }
  if (const std::string text = encode_header(header, columns); !text.empty()) {
    fits_write_key_longwarn(created, &status);
    fits_write_key_longstr(created, kHeaderKeyword, text.c_str(), nullptr, &status);
  }
  for (const std::string& mark : history_marks(header))
    fits_write_history(created, mark.c_str(), &status);
  LONGLONG header_offset = 0, data_offset = 0;
  fits_flush_file(created, &status);
  fits_get_hduaddrll(created, &header_offset, &data_offset, nullptr, &status);
  fits_close_file(file.release(), &status);
  check(status, path);
  File written(path, O_WRONLY | O_CREAT | O_TRUNC);
  written.write(0, {static_cast<const std::byte*>(memory), static_cast<std::size_t>(data_offset)});
  written.close();
  return header_offset;
}

void encode_column(const Column& column, std::span<std::byte> from_first, std::uint64_t stride) {
  const char kind = column.type[1];
  if (kind == 'S' || kind == 'V') return;
  const std::uint64_t bytes = column.bytes();
  const std::uint64_t number_bytes = column.element_bytes() / (kind == 'c' ? 2 : 1);
  const bool swaps = column.type[0] == '<';
  const bool has_offset = kind == (number_bytes == 1 ? 'i' : 'u');
  for (std::uint64_t row = 0; row < from_first.size(); row += stride) {
    for (std::uint64_t at = row; at < row + bytes; at += number_bytes) {
      const std::span<std::byte> number = from_first.subspan(at, number_bytes);
      if (swaps) std::ranges::reverse(number);
      if (has_offset) number[0] ^= std::byte{0x80};
      if (kind == 'b') number[0] = std::byte(number[0] == std::byte{0} ? 'F' : 'T');
    }
  }
}

}  // namespace

/// The table is made without rows, and their number is patched in. If the library were given that
/// number, it would write all rows as zeros, from one worker.
std::vector<Placement> create_fits(const std::string& path, std::uint64_t rows,
                                   const Columns& columns, const TableHeader& header) {
  const std::uint64_t header_offset = create_without_rows(path, columns, header);
  File file(path, O_WRONLY);
  const std::uint64_t data_offset = file.size();
  const std::string count = fmt::format("{:20}", rows);
  file.write(header_offset + kRowCountOffset, std::as_bytes(std::span(count)));
  const std::uint64_t records = (rows * row_bytes(columns) + kRecordBytes - 1) / kRecordBytes;
  file.resize(data_offset + records * kRecordBytes);
  file.close();
  return places_in_rows(data_offset, columns);
}

void encode_fits(const Columns& columns, std::span<std::byte> rows) {
  for (const auto places = places_in_rows(0, columns); const Column& column : columns) {
    const auto [offset, stride] = places[&column - columns.data()];
    if (!rows.empty()) encode_column(column, rows.subspan(offset), stride);
  }
}

}  // namespace epocharray::dataflow
