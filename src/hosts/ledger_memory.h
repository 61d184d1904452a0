// What a host keeps on its disk about its store's ledger: the file ledger.json.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/settings.h"

namespace epocharray {

constexpr const char* kLedgerMemoryFile = "ledger.json";

struct LedgerMemory {
  /// The random number of the ledger that this host follows, or 0.
  uint64_t ledger = 0;
  /// It has taken that ledger for its store's, and will follow no other. Until then the ledger is a
  /// *draft*, which no worker has used, and which may be given up for another.
  bool adopted = false;
  /// The client URLs of its voters, as last seen. Empty if the ledger is in the site's etcd.
  std::vector<std::string> endpoints;
  /// The id under which this host last started a learner.
  uint64_t joined_as = 0;

  bool operator==(const LedgerMemory&) const = default;
};

/// Of the keys that workers use in the ledger of that number.
std::string etcd_prefix_of(const Settings& settings, uint64_t ledger);

/// An empty memory if there is no such file. Throws UsageError if it is damaged.
LedgerMemory read_ledger_memory(const std::filesystem::path& file);
/// Blocks until it is durable.
void write_ledger_memory(const std::filesystem::path& file, const LedgerMemory& memory);

}  // namespace epocharray
