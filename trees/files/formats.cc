#include <absl/strings/match.h>
#include <fmt/format.h>
#include <glob.h>

#include <cstring>
#include <filesystem>

#include "trees/files/csv.h"
#include "trees/files/fits.h"
#include "trees/files/hdf5.h"
#include "trees/files/input_stamp.h"
#include "trees/files/npy.h"

namespace epocharray::trees {
namespace {

std::span<const Format> formats() {
  static const Format kFormats[] = {
      {{".npy"}, open_npy, create_npy},
      {{".h5", ".hdf5", ".hdf"}, open_hdf5, create_hdf5},
      {{".fits", ".fit"}, open_fits, create_fits, encode_fits},
      {{".csv"}, open_csv, create_csv, nullptr, write_csv},
  };
  return kFormats;
}

/// In the order of `ls -v`, which puts part.10 after part.9.
std::vector<std::string> expand(const std::string& pattern) {
  std::error_code ignored;
  if (pattern.find_first_of("*?[") == std::string::npos ||
      std::filesystem::exists(pattern, ignored)) {
    return {pattern};
  }
  glob_t found{};
  const int status = glob(pattern.c_str(), GLOB_ERR | GLOB_NOSORT, nullptr, &found);
  std::vector<std::string> paths(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  globfree(&found);
  if (status != 0) throw UsageError(pattern + ": no readable files match");
  std::ranges::sort(paths, [](const std::string& a, const std::string& b) {
    return strverscmp(a.c_str(), b.c_str()) < 0;
  });
  return paths;
}

class StampedTable : public TableReader {
 public:
  /// The files that are named are stamped first, since opening them may save what it finds.
  StampedTable(Job& job, const Format& format, const Location& location)
      : stamps_{InputStamp(job, location.paths)}, table_(format.open(job, location)) {
    TableReader::operator=(*table_);
    std::set<std::string> others = files;
    for (const std::string& path : location.paths) others.erase(path);
    if (!others.empty()) stamps_.emplace_back(job, std::vector(others.begin(), others.end()));
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    table_->read(wanted, first_row, into);
  }
  void check_unchanged() const override { std::ranges::for_each(stamps_, &InputStamp::check); }

 private:
  std::vector<InputStamp> stamps_;
  std::shared_ptr<const TableReader> table_;
};

}  // namespace

std::vector<Placement> places_in_rows(std::uint64_t offset, const Columns& columns) {
  std::vector<Placement> places;
  for (const std::uint64_t stride = row_bytes(columns); const Column& column : columns) {
    places.push_back({offset, stride});
    offset += column.bytes();
  }
  return places;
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

const Format& format_of(const std::string& path) {
  if (const Format* format = find_format(path)) return *format;
  std::vector<std::string_view> known;
  for (const Format& format : formats()) {
    known.insert(known.end(), format.extensions.begin(), format.extensions.end());
  }
  throw UsageError(fmt::format("{}: a file's name must end in {}", path, fmt::join(known, ", ")));
}

std::shared_ptr<const TableReader> open_file(Job& job, const std::string& path_and_part) {
  std::size_t colon = path_and_part.find(':');
  while (colon != std::string::npos && find_format(path_and_part.substr(0, colon)) == nullptr) {
    colon = path_and_part.find(':', colon + 1);
  }
  const std::string path = path_and_part.substr(0, colon);
  const std::string part = colon == std::string::npos ? "" : path_and_part.substr(colon + 1);
  const Format& format = format_of(path);
  return std::make_shared<StampedTable>(job, format, Location{expand(path), part});
}

}  // namespace epocharray::trees
