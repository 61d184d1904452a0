// Finds the files of a HATS catalogue, or of a plain folder of Parquet files.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <regex>

#include "dataflow/formats/parquet.h"

namespace epocharray::dataflow {
namespace {

namespace fs = std::filesystem;

/// A value of a file with lines of KEY=VALUE. Empty if there is none.
std::string property_in(const fs::path& file, const std::string& key) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(line, absl::MaxSplits('=', 1));
    if (absl::StripAsciiWhitespace(parts.first) == key)
      return std::string(absl::StripAsciiWhitespace(parts.second));
  }
  return "";
}

/// Those that begin with _ or a dot describe the others.
bool holds_rows(const fs::path& file) {
  const Format* format = find_format(file.string());
  return format != nullptr && format->open == open_parquet && fs::is_regular_file(file) &&
         file.filename().string().find_first_of("_.") != 0;
}

/// The pixels that a catalogue says it has, as pairs of order and number.
std::set<std::pair<std::string, std::string>> pixels_listed_in(const fs::path& catalogue) {
  std::ifstream lines(catalogue / "partition_info.csv");
  std::vector<std::string> names;
  std::set<std::pair<std::string, std::string>> pixels;
  for (std::string line; std::getline(lines, line);) {
    const std::vector<std::string> fields = absl::StrSplit(absl::StripAsciiWhitespace(line), ',');
    if (names.empty()) {
      names = fields;
    } else if (fields.size() == names.size()) {
      std::map<std::string, std::string> row;
      for (std::size_t index = 0; index < names.size(); ++index) row[names[index]] = fields[index];
      pixels.emplace(row["Norder"], row["Npix"]);
    }
  }
  return pixels;
}

/// Each pixel is a file or a folder: dataset/Norder=2/Dir=0/Npix=176.parquet.
std::vector<std::string> files_of_pixels(const fs::path& catalogue) {
  const fs::path dataset = catalogue / "dataset";
  auto missing = pixels_listed_in(catalogue);
  constexpr int kFinestOrder = 29;
  static const std::regex kPixel(R"(Norder=([12]?\d)/Dir=\d+/Npix=(\d{1,19})\D.*)");
  std::map<std::uint64_t, std::vector<std::string>> by_place;
  for (const fs::path& path :
       fs::recursive_directory_iterator(dataset, fs::directory_options::follow_directory_symlink)) {
    const std::string within = path.lexically_relative(dataset);
    std::smatch parts;
    if (!std::regex_match(within, parts, kPixel) || !holds_rows(path)) continue;
    by_place[std::stoull(parts[2]) << 2 * (kFinestOrder - std::stoi(parts[1]))].push_back(path);
    missing.erase({parts[1], parts[2]});
  }
  if (!missing.empty()) {
    throw UsageError(fmt::format(
        "{}: {} of the pixels in its partition_info.csv have no file, such as Norder={} Npix={}. "
        "To read only the others, name their files by a wildcard",
        catalogue.string(), missing.size(), missing.begin()->first, missing.begin()->second));
  }
  std::vector<std::string> all;
  for (auto& [place, files] : by_place) {
    sort_by_numbers(files);
    all.insert(all.end(), files.begin(), files.end());
  }
  return all;
}

std::vector<std::string> files_directly_in(const fs::path& folder) {
  std::vector<std::string> files;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (fs::is_directory(path) && path.filename().string().find('=') != std::string::npos) {
      throw UsageError(fmt::format(
          "{}: the names of its folders, such as {}, hold a column, which would be lost. To read "
          "the rest, name the files by a wildcard",
          folder.string(), path.filename().string()));
    }
    if (holds_rows(path)) files.push_back(path);
  }
  sort_by_numbers(files);
  return files;
}

}  // namespace

std::vector<std::string> parquet_files_in(const std::string& folder) try {
  const std::string primary =
      property_in(fs::path(folder) / "collection.properties", "hats_primary_table_url");
  const fs::path catalogue = fs::path(folder) / primary;
  for (const char* name : {"hats.properties", "properties"}) {
    const std::string kind = property_in(catalogue / name, "dataproduct_type");
    if (kind != "margin" && kind != "index") continue;
    throw UsageError(fmt::format("{}: it is the {} of a HATS catalogue. Name the catalogue itself",
                                 folder, kind));
  }
  const bool is_hats = fs::is_directory(catalogue / "dataset");
  std::vector<std::string> files =
      is_hats ? files_of_pixels(catalogue) : files_directly_in(catalogue);
  if (!files.empty()) return files;
  throw UsageError(folder + ": it is a folder, but no HATS catalogue, and has no Parquet files");
} catch (const fs::filesystem_error& error) {
  throw UsageError(fmt::format("{}: {}", error.path1().string(), error.code().message()));
}

}  // namespace epocharray::dataflow
