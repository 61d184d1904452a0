#include "dataflow/formats/format.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <cstring>

#include "dataflow/formats/csv.h"
#include "dataflow/formats/fits.h"
#include "dataflow/formats/hdf5.h"
#include "dataflow/formats/npy.h"

namespace epocharray::dataflow {
namespace {

std::span<const Format> formats() {
  static const Format kFormats[] = {
      {{".npy"}, open_npy, create_npy},
      {{".h5", ".hdf5", ".hdf"}, open_hdf5, create_hdf5, nullptr, nullptr, true, add_hdf5_table},
      {{".fits", ".fit"}, open_fits, create_fits, encode_fits, nullptr, true},
      {{".csv"}, open_csv, create_csv, nullptr, write_csv},
      {{".fits.gz", ".fit.gz", ".fz"}, open_fits},
      {{".ecsv", ".tsv", ".txt", ".dat"}, open_csv},
      {{".csv.gz", ".ecsv.gz", ".tsv.gz", ".txt.gz", ".dat.gz"}, open_csv},
  };
  return kFormats;
}

}  // namespace

std::vector<Placement> places_in_rows(std::uint64_t offset, const Columns& columns) {
  std::vector<Placement> places;
  for (const std::uint64_t stride = row_bytes(columns); const Column& column : columns) {
    places.push_back({offset, stride});
    offset += column.bytes();
  }
  return places;
}

void sort_by_numbers(std::vector<std::string>& paths) {
  std::ranges::sort(paths, [](const std::string& a, const std::string& b) {
    return strverscmp(a.c_str(), b.c_str()) < 0;
  });
}

void check_has_no_part(const Location& location) {
  if (location.part.empty()) return;
  throw UsageError(fmt::format("{}: such a file has one table, and no part '{}'", location.paths[0],
                               location.part));
}

void check_not_truncated(const std::string& origin, std::uint64_t data_bytes,
                         std::uint64_t row_bytes, std::uint64_t rows) {
  if (data_bytes / row_bytes >= rows) return;
  throw UsageError(fmt::format("{}: the file is truncated: it has {} of its {} rows", origin,
                               data_bytes / row_bytes, rows));
}

const Format* find_format(std::string_view path) {
  for (const Format& format : formats()) {
    for (const std::string_view extension : format.extensions) {
      if (absl::EndsWithIgnoreCase(std::string(path), std::string(extension))) return &format;
    }
  }
  return nullptr;
}

const Format& format_of(const std::string& path, Use use) {
  const auto will_do = [use](const Format& format) {
    return use == Use::input || format.create != nullptr;
  };
  if (const Format* format = find_format(path); format != nullptr && will_do(*format))
    return *format;
  std::vector<std::string_view> known;
  for (const Format& format : formats()) {
    if (will_do(format))
      known.insert(known.end(), format.extensions.begin(), format.extensions.end());
  }
  throw UsageError(fmt::format("{}: {}'s name must end in {}", path,
                               use == Use::input ? "a file" : "an output file",
                               fmt::join(known, ", ")));
}

}  // namespace epocharray::dataflow
