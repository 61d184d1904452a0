#include "hosts/ledger_memory.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "epocharray/errors.hpp"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerMemory, ledger, adopted, endpoints, joined_as)

std::string etcd_prefix_of(const Settings& settings, uint64_t ledger) {
  return fmt::format("{}/{:016x}",
                     settings.etcd_prefix.empty() ? "epocharray" : settings.etcd_prefix, ledger);
}

LedgerMemory read_ledger_memory(const std::filesystem::path& file) {
  const std::optional<std::string> text = read_file(file);
  try {
    return text ? nlohmann::json::parse(*text).get<LedgerMemory>() : LedgerMemory();
  } catch (const nlohmann::json::exception& error) {
    throw UsageError(fmt::format("{} is damaged: {}", file.string(), error.what()));
  }
}

void write_ledger_memory(const std::filesystem::path& file, const LedgerMemory& memory) {
  replace_file(file, nlohmann::json(memory).dump() + "\n", Durability::synced);
}

}  // namespace epocharray
