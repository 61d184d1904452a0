// The launcher's small JSON files, each with a checksum of its other keys.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

namespace epocharray {

/// The file's text for a JSON object.
std::string with_checksum(nlohmann::json object);

/// The object, without its checksum. Older versions wrote none, and their files are believed.
/// Nothing if there is no such file. Throws Malformed if it is damaged.
std::optional<nlohmann::json> read_checked_json(const std::filesystem::path& file);

/// A path may have any bytes, and a string of JSON only UTF-8. Any other goes as an array of bytes.
nlohmann::json json_of_path(const std::string& path);
std::string path_in(const nlohmann::json& value);

}  // namespace epocharray
