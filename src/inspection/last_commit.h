// Reading a store's last commit from its ledger and its files, and changing neither.
#pragma once

#include <filesystem>
#include <optional>

#include "cluster/metadata/metadata.h"
#include "rpc/wire/records.pb.h"
#include "storage/store/inspect.h"

namespace epocharray {

struct LastCommit {
  wire::LedgerRecord ledger;
  Metadata metadata;
};

/// The last commit of the store in a launcher's --dir on one host. A job may be running on it.
/// Throws UsageError if there is no such store, and DataUnavailable if none of its disks is at the
/// last commit.
LastCommit last_commit_in(const std::filesystem::path& store_folder);

/// Nothing unless the disk is at the ledger's last commit.
std::optional<Metadata> metadata_of(const StoreInspector& disk, const wire::LedgerRecord& ledger);

/// Why this disk can't be used, or empty if it is at the ledger's last commit.
std::string why_not_current(const StoreInspector& disk, const wire::LedgerRecord& ledger);

/// Whether the disk is at an earlier commit, since which no block has changed.
bool has_same_blocks(const StoreInspector& disk, const LastCommit& commit);

}  // namespace epocharray
