#include "launcher/link/checked_json.h"

#include "base/files.h"
#include "base/hash.h"
#include "base/malformed.h"

namespace epocharray {
namespace {

constexpr const char* kChecksumKey = "checksum";

uint32_t checksum_of(const nlohmann::json& object) {
  const std::string text = object.dump();
  return checksum(std::as_bytes(std::span(text)));
}

}  // namespace

std::string with_checksum(nlohmann::json object) {
  const uint32_t sum = checksum_of(object);
  object[kChecksumKey] = sum;
  return object.dump() + "\n";
}

std::optional<nlohmann::json> read_checked_json(const std::filesystem::path& file) {
  const std::optional<std::string> text = read_file(file);
  if (!text) return std::nullopt;
  auto object = nlohmann::json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) throw Malformed("JSON");
  if (!object.contains(kChecksumKey)) return object;
  const nlohmann::json stated = object[kChecksumKey];
  object.erase(kChecksumKey);
  if (stated != checksum_of(object)) throw Malformed("contents");
  return object;
}

nlohmann::json json_of_path(const std::string& path) try {
  nlohmann::json text = path;
  text.dump();
  return text;
} catch (const nlohmann::json::type_error&) {
  return std::vector<uint8_t>(path.begin(), path.end());
}

std::string path_in(const nlohmann::json& value) {
  if (!value.is_array()) return value;
  const std::vector<uint8_t> bytes = value;
  return {bytes.begin(), bytes.end()};
}

}  // namespace epocharray
