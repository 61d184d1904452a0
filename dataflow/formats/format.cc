#include "dataflow/formats/format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <tuple>

#include "dataflow/formats/csv.h"
#include "dataflow/formats/fits.h"
#include "dataflow/formats/hdf5.h"
#include "dataflow/formats/npy.h"
#include "dataflow/formats/parquet.h"

namespace epocharray::dataflow {
namespace {

std::span<const Format> formats() {
  static const Format kFormats[] = {
      {{".npy"}, open_npy, create_npy},
      {{".h5", ".hdf5", ".hdf"}, open_hdf5, create_hdf5, nullptr, nullptr, true, add_hdf5_table},
      {{".fits", ".fit"}, open_fits, create_fits, encode_fits, nullptr, true},
      {{".csv"}, open_csv, create_csv, nullptr, write_csv},
      {{".parquet", ".parq", ".pq"}, open_parquet, create_parquet, nullptr, write_parquet, true},
      {{".fits.gz", ".fit.gz", ".fz"}, open_fits},
      {{".ecsv", ".tsv", ".txt", ".dat"}, open_csv},
      {{".csv.gz", ".ecsv.gz", ".tsv.gz", ".txt.gz", ".dat.gz"}, open_csv},
  };
  return kFormats;
}

/// An extension is a dot, a letter, and then letters and digits. A tilde counts as a letter.
std::string_view without_extensions(std::string_view name) {
  const auto may_be_in_one = [](char c) { return absl::ascii_isalnum(c) || c == '~'; };
  for (std::size_t dot = name.rfind('.'); dot != 0 && dot != name.npos; dot = name.rfind('.')) {
    const std::string_view rest = name.substr(dot + 1);
    if (rest.empty() || absl::ascii_isdigit(rest[0]) || !std::ranges::all_of(rest, may_be_in_one))
      break;
    name = name.substr(0, dot);
  }
  return name;
}

/// A name is texts and numbers in turn. In a text, a tilde comes first, then the text's end, then
/// letters, and then all else. A number is its count of digits and those, without leading zeros.
using VersionKey = std::vector<int>;
VersionKey version_key(std::string_view name) {
  constexpr int kEnd = 0, kAfterLetters = 256;
  VersionKey key;
  for (auto at = name.begin(); at != name.end();) {
    for (; at != name.end() && !absl::ascii_isdigit(*at); ++at) {
      const auto c = static_cast<unsigned char>(*at);
      key.push_back(c == '~' ? kEnd - 1 : absl::ascii_isalpha(c) ? c : kAfterLetters + c);
    }
    while (at != name.end() && *at == '0') ++at;
    const auto end = std::find_if_not(at, name.end(), absl::ascii_isdigit);
    key.insert(key.end(), {kEnd, static_cast<int>(end - at)});
    key.insert(key.end(), at, end);
    at = end;
  }
  key.push_back(kEnd);
  return key;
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
  std::vector<std::tuple<bool, VersionKey, VersionKey, std::string>> keyed;
  keyed.reserve(paths.size());
  for (const std::string& path : paths) {
    keyed.emplace_back(!path.starts_with('.'), version_key(without_extensions(path)),
                       version_key(path), path);
  }
  std::ranges::sort(keyed);
  std::ranges::transform(keyed, paths.begin(), [](const auto& key) { return std::get<3>(key); });
}

void check_has_no_part(const Location& location) {
  if (location.part.empty()) return;
  throw UsageError(fmt::format("{}: such a file has one table, and no part '{}'", location.paths[0],
                               location.part));
}

void check_has_no_fields(const Column& column, const std::string& path) {
  if (column.fields.empty()) return;
  throw UsageError(path + ": only a .npy file can hold records on several axes");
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
