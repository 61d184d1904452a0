#include "trees/formats/snapshot.h"

#include <fmt/format.h>

#include <charconv>
#include <filesystem>

namespace epocharray::trees::hdf5 {
namespace {

constexpr std::string_view kGroupPrefix = "PartType";
constexpr double kMaxFiles = 1e6;

/// Empty if it is missing, or no numbers.
std::vector<double> header_numbers(hid_t file, const char* name) {
  if (H5Aexists_by_name(file, "Header", name, H5P_DEFAULT) <= 0) return {};
  const Handle attribute(H5Aopen_by_name(file, "Header", name, H5P_DEFAULT, H5P_DEFAULT));
  std::vector<double> values(H5Sget_simple_extent_npoints(*Handle(H5Aget_space(*attribute))));
  if (H5Aread(*attribute, H5T_NATIVE_DOUBLE, values.data()) < 0) values.clear();
  return values;
}

double value_at(const std::vector<double>& values, std::size_t index) {
  return index < values.size() ? values[index] : 0;
}

/// The N of "PartTypeN" or "PartTypeN/...". Beyond every table if there is none.
std::size_t type_of(std::string_view part) {
  std::size_t type = SIZE_MAX;
  if (part.starts_with(kGroupPrefix)) {
    std::from_chars(part.data() + kGroupPrefix.size(), part.data() + part.size(), type);
  }
  return type;
}

}  // namespace

Snapshot::Snapshot(hid_t file)
    : file_count_(header_numbers(file, "NumFilesPerSnapshot")),
      total_(header_numbers(file, "NumPart_Total")),
      total_high_(header_numbers(file, "NumPart_Total_HighWord")),
      here_(header_numbers(file, "NumPart_ThisFile")),
      masses_(header_numbers(file, "MassTable")) {}

std::vector<std::string> Snapshot::files(const std::string& path) const {
  const double count = value_at(file_count_, 0);
  if (!(count > 1)) return {path};
  const std::string extension = std::filesystem::path(path).extension();
  const std::size_t dot = path.find_last_not_of("0123456789", path.size() - extension.size() - 1);
  if (dot == std::string::npos || path[dot] != '.' || count > kMaxFiles) {
    throw UsageError(fmt::format("{}: it is one of {} files, but is not named NAME.NUMBER{}", path,
                                 count, extension));
  }
  std::vector<std::string> paths;
  for (int index = 0; index < count; ++index) {
    paths.push_back(fmt::format("{}.{}{}", path.substr(0, dot), index, extension));
  }
  return paths;
}

std::vector<std::string> Snapshot::groups() const {
  std::vector<std::string> names;
  for (std::size_t type = 0; type < total_.size(); ++type) {
    if (total_[type] != 0 || value_at(total_high_, type) != 0) {
      names.push_back(fmt::format("{}{}", kGroupPrefix, type));
    }
  }
  return names;
}

bool Snapshot::is_elsewhere(std::string_view part) const {
  const std::size_t type = type_of(part);
  return value_at(file_count_, 0) > 1 && type < here_.size() && here_[type] == 0;
}

double Snapshot::common_mass(std::string_view group) const {
  return group.find('/') == std::string_view::npos ? value_at(masses_, type_of(group)) : 0;
}

}  // namespace epocharray::trees::hdf5
