#include "monitoring/status/older_status.h"

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "monitoring/status/status.h"

namespace epocharray::monitoring {
namespace {

namespace fs = std::filesystem;

/// Holds the name. If it is empty, the name has been forgotten.
constexpr const char* kKeptFile = "launcher.older-checkpoints";

std::string folder_in_status(const fs::path& folder) {
  const std::string text = read_file(folder / kStatusFile).value_or("");
  // Every later status has this key.
  if (text.find(R"("total_waits":)") != std::string::npos) return "";
  try {
    return nlohmann::json::parse(text).at("checkpoint").at("folder");
  } catch (const nlohmann::json::exception&) {
    return "";
  }
}

}  // namespace

std::string older_checkpoint_folder(const fs::path& folder) {
  const std::optional<std::string> kept = read_file(folder / kKeptFile);
  return kept ? *kept : folder_in_status(folder);
}

void keep_older_checkpoint_folder(const fs::path& folder) {
  if (fs::exists(folder / kKeptFile)) return;
  const std::string name = folder_in_status(folder);
  if (!name.empty()) replace_file(folder / kKeptFile, name, Durability::synced);
}

void forget_older_checkpoint_folder(const fs::path& folder) {
  replace_file(folder / kKeptFile, "", Durability::synced);
}

}  // namespace epocharray::monitoring
