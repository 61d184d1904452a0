#include "inspection/last_commit.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"
#include "launcher/link/store_folder.h"
#include "ledger/backends/ledger_folder.h"
#include "ledger/record/incarnation.h"
#include "ledger/record/transitions.h"
#include "rpc/wire/convert.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

std::optional<Metadata> metadata_in(const fs::path& data_folder, const wire::LedgerRecord& ledger) {
  if (ledger.commit_epoch() == 0) return Metadata(ledger.block_bytes());
  return metadata_of(StoreInspector(data_folder, wire::last_commit(ledger)), ledger);
}

wire::Incarnation incarnation_of(const StoreInspector& disk) {
  if (!disk.metadata().deltas.empty()) {
    const auto first = wire::parse<wire::Delta>(disk.metadata().deltas.front());
    if (first.has_ledger()) return first.ledger().incarnation();
  }
  return wire::parse<wire::Snapshot>(disk.metadata().snapshot).ledger().incarnation();
}

}  // namespace

std::optional<Metadata> metadata_of(const StoreInspector& disk, const wire::LedgerRecord& ledger) {
  if (ledger.commit_epoch() == 0) return Metadata(ledger.block_bytes());
  if (!why_not_current(disk, ledger).empty()) return std::nullopt;
  Metadata metadata(ledger.block_bytes(), disk.metadata().snapshot);
  for (const std::string& delta : disk.metadata().deltas) {
    metadata.apply(wire::parse<wire::Delta>(delta));
  }
  if (metadata.map().digest() != ledger.map_digest()) return std::nullopt;
  return metadata;
}

std::string why_not_current(const StoreInspector& disk, const wire::LedgerRecord& ledger) {
  if (disk.id() == StoreId::none) return disk.damage().empty() ? "it is empty" : disk.damage();
  if (raw(disk.id()) != ledger.store()) return "it belongs to another store";
  const wire::Incarnation incarnation = incarnation_of(disk);
  const CommitId commit = commit_id(incarnation, disk.committed());
  if (commit == last_commit_id(ledger)) return "";
  if (incarnation.id() != ledger.incarnation().id()) return "the store was reopened without it";
  const std::string foreign =
      why_foreign(incarnation, commit, ledger.incarnation(), ledger.commit_epoch());
  if (!foreign.empty()) return "it " + foreign;
  return fmt::format("it is at epoch {}, and the store at {}", raw(disk.committed().epoch),
                     ledger.commit_epoch());
}

bool has_same_blocks(const StoreInspector& disk, const LastCommit& commit) {
  return raw(disk.id()) == commit.ledger.store() &&
         std::ranges::count(commit.metadata.same_blocks_as(),
                            commit_id(incarnation_of(disk), disk.committed()), decode) > 0;
}

LastCommit last_commit_in(const fs::path& store_folder) {
  if (!fs::is_directory(store_folder)) {
    throw UsageError(fmt::format("there is no store or checkpoint in {}: no such folder",
                                 store_folder.string()));
  }
  if (fs::is_empty(store_folder)) {
    throw UsageError(
        fmt::format("there is no store or checkpoint in {}: it is empty", store_folder.string()));
  }
  if (!fs::exists(ledger_folder_of(store_folder) / "record")) {
    if (holds_store(store_folder) &&
        (fs::exists(data_folder_of(store_folder, machine_name(0) + "/0")) ||
         fs::exists(store_folder / machine_name(1)))) {
      throw UsageError(fmt::format(
          "{0} has workers' folders, but the ledger is empty. To make a new ledger from the "
          "workers' disks, run: epocharray run --rebuild-ledger --dir {0} -- true",
          store_folder.string()));
    }
    throw UsageError(fmt::format(
        "there is no store with its ledger in {}. For a store on several hosts, give this command "
        "to `epocharray run --hosts` as its program",
        store_folder.string()));
  }
  LedgerFolder folder(ledger_folder_of(store_folder));
  for (Ledger::Version tried = 0;;) {
    const Ledger::Reading reading = folder.read(0);
    if (reading.version == 0) throw UsageError("no job has run in " + store_folder.string());
    const wire::LedgerRecord ledger = parse_ledger_record(reading.record);
    if (ledger.commit_epoch() == 0) return {ledger, Metadata(ledger.block_bytes())};
    for (const wire::Identity& identity : ledger.identities()) {
      if (auto metadata = metadata_in(data_folder_of(store_folder, identity.name()), ledger)) {
        return {ledger, std::move(*metadata)};
      }
    }
    // A running job may have committed while we read the disks. So try again, but only if the
    // ledger has changed since the last try.
    if (std::exchange(tried, reading.version) == reading.version) {
      throw DataUnavailable(fmt::format("no disk in {} has the store's last commit (epoch {})",
                                        store_folder.string(), ledger.commit_epoch()));
    }
  }
}

}  // namespace epocharray
