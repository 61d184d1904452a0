#include "inspection/offline_store.h"

#include <fmt/format.h>

#include <set>

#include "base/log.h"
#include "checkpoint/format/descent.h"
#include "checkpoint/format/heads.h"
#include "launcher/link/store_folder.h"
#include "ledger/backends/ledger_folder.h"
#include "ledger/record/incarnation.h"
#include "ledger/record/ledger_record.h"
#include "monitoring/status/older_status.h"
#include "platform/disk/posix_folder.h"
#include "recovery/reopen/reopen.h"
#include "rpc/wire/convert.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// Workers' folders lie either in `folder` itself, or in a machine's or host's folder within it.
std::set<fs::path> worker_folders_in(const fs::path& folder, int depth = 2) {
  std::set<fs::path> found;
  std::error_code unreadable;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, unreadable)) {
    // A folder that a printed command has moved aside is no part of the store.
    if (!entry.is_directory(unreadable) || entry.path().extension() == ".old") continue;
    // A host may be named like a worker, so look inside first.
    auto within = depth > 1 ? worker_folders_in(entry.path(), depth - 1) : std::set<fs::path>();
    if (within.empty() && entry.path().filename().string().starts_with("worker-")) {
      found.insert(entry.path());
    }
    found.merge(within);
  }
  return found;
}

std::optional<wire::LedgerRecord> read_ledger(const fs::path& store_folder) try {
  if (has_only_disks(store_folder)) return std::nullopt;
  const Ledger::Reading reading = LedgerFolder(ledger_folder_of(store_folder)).read(0);
  if (reading.version == 0) return std::nullopt;
  return parse_ledger_record(reading.record);
} catch (const std::runtime_error&) {
  return std::nullopt;  // A damaged ledger says no more than a lost one.
}

/// Leaves out the machines' folders that were moved away under another name, as a job does.
std::vector<DiskSummary> summarize_own_disks(const fs::path& store_folder,
                                             const std::set<fs::path>& folders,
                                             const std::optional<wire::LedgerRecord>& ledger) {
  std::vector<DiskSummary> disks;
  for (const fs::path& folder : folders) {
    const auto is_its_worker = [&](const wire::Identity& worker) {
      return data_folder_of(store_folder, worker.name()) == folder;
    };
    if (!ledger || std::ranges::any_of(ledger->identities(), is_its_worker))
      disks.push_back(summarize_folder(folder, folder));
  }
  const auto has_its_name = [](const DiskSummary& disk) {
    return fs::path(disk.name()).parent_path().filename() == disk.ledger().own_machine();
  };
  std::set<std::string> in_place;
  for (const DiskSummary& disk : disks) {
    if (has_its_name(disk)) in_place.insert(disk.ledger().own_machine());
  }
  std::erase_if(disks, [&](const DiskSummary& disk) {
    return !has_its_name(disk) && in_place.contains(disk.ledger().own_machine());
  });
  return disks;
}

/// The power may have failed between a commit in the ledger and its records on the disks. The next
/// job would go by the ledger.
void follow_ledger(const wire::LedgerRecord& ledger, std::vector<DiskSummary>& disks) {
  const CommitId last = last_commit_id(ledger);
  const DiskSummary *agreeing = nullptr, *ahead = nullptr;
  for (DiskSummary& disk : disks) {
    if (disk.has_prepared() && decode(disk.prepared().commit()) == last) {
      *disk.mutable_committed() = disk.prepared();
      disk.clear_prepared();
      disk.clear_under_way();
    }
    const CommitId own = decode(disk.committed().commit());
    if (disk.store() != 0 && own == last && !disk.has_under_way()) agreeing = &disk;
    if (own.stamp.epoch > last.stamp.epoch && !is_undone(ledger.incarnation(), own)) ahead = &disk;
  }
  if (agreeing == nullptr || ahead == nullptr) return;
  throw UsageError(
      fmt::format("{} is ahead of the ledger and of {}, and may be from a copy of the store. Put "
                  "the right folder there, or move this one out of --dir",
                  ahead->name(), agreeing->name()));
}

/// The folders that a launcher of the store may have had to itself.
std::set<fs::path> launcher_folders_of(const fs::path& store) {
  std::set<fs::path> found{store};
  for (const fs::path& folder : worker_folders_in(store)) found.insert(folder.parent_path());
  return found;
}

}  // namespace

bool has_disks(const fs::path& store_folder) { return !worker_folders_in(store_folder).empty(); }

bool has_only_disks(const fs::path& store_folder) {
  return !fs::exists(ledger_folder_of(store_folder) / "record") && has_disks(store_folder);
}

OfflineStore::OfflineStore(const fs::path& store_folder, std::optional<uint64_t> back_to_epoch)
    : folder_(store_folder) {
  const std::set<fs::path> folders = worker_folders_in(store_folder);
  for (const fs::path& folder : launcher_folders_of(store_folder))
    locks_.push_back(keep_jobs_out_of(folder));

  const std::optional<wire::LedgerRecord> ledger = read_ledger(store_folder);
  std::vector<DiskSummary> summaries = summarize_own_disks(store_folder, folders, ledger);
  // If this host's disks are empty, the data may be on the store's other hosts.
  if (std::ranges::none_of(folders, has_written_files)) check_is_for_one_host(store_folder);
  if (ledger) follow_ledger(*ledger, summaries);
  // The record goes into no ledger, so it needs no new incarnation and no lease.
  const ReopenPlan plan = plan_reopening(summaries, /*random=*/1, Duration{}, back_to_epoch);
  for (const auto& [folder, commit] : plan.usable_disks) {
    auto disk = std::make_unique<StoreInspector>(folder);
    disk->advance_to(commit);
    if (disk->committed() != commit) continue;
    std::optional<Metadata> metadata = metadata_of(*disk, plan.record);
    if (metadata && !commit_) commit_.emplace(LastCommit{plan.record, std::move(*metadata)});
    disk->use_page_cache();
    disks_.push_back(std::move(disk));
  }
  if (!commit_) throw DataUnavailable(fmt::format("no manifest in {} can be read", folder_));
  if (ledger) commit_->ledger.set_head(ledger->head());

  missing_ = plan.damage;
  if (!plan.absent_machines.empty()) {
    missing_ += fmt::format(" Any commit that {} made without them is not seen.",
                            fmt::join(plan.absent_machines, ", "));
  }
  // This throws if a ledger is there, and shows that the disks which are left are behind.
  if (!missing_.empty() && !has_only_disks(store_folder)) last_commit_in(store_folder);
  description_ = fmt::format("{} has no ledger, so its disks are read as they are, at epoch {}.{}",
                             folder_, plan.record.commit_epoch(), missing_);
}

void OfflineStore::warn_of_missing_disks() const {
  if (missing_.empty()) return;
  write_log_line(LogLevel::warning, fmt::format("the disks in {} are read at epoch {}.{}", folder_,
                                                id().epoch(), missing_));
}

void OfflineStore::check_is_live() const {
  const Stamp commit{Generation{id().generation()}, Epoch{id().epoch()}};
  const checkpoint::Manifest last = checkpoint::name_commit(store(), commit, metadata());
  const std::string& recorded = commit_->ledger.checkpoint_folder();
  if (!recorded.empty()) {
    const auto folder = posix_folder(recorded);
    const checkpoint::Head head = run_now(checkpoint::read_last_head_if_any(*folder));
    return run_now(checkpoint::check_is_live(*folder, head, last));
  }
  for (const fs::path& each : launcher_folders_of(folder_)) {
    const std::string named = monitoring::older_checkpoint_folder(each);
    if (!named.empty()) run_now(checkpoint::check_older_store_is_live(*posix_folder(named), last));
  }
}

wire::CommitId OfflineStore::id() const { return encode(last_commit_id(commit_->ledger)); }

void OfflineStore::read_block(BlockId block, std::span<std::byte> into) const {
  check_is_not_lost(block);
  if (!metadata().map().at(extent_of(block))) {
    std::ranges::fill(into, std::byte{0});  // It was never written.
    return;
  }
  for (const std::unique_ptr<StoreInspector>& disk : disks_) {
    if (!disk->holds(extent_of(block))) continue;
    if (disk->read(block, into).status != Store::Read::Status::corrupt) return;
  }
  throw DataUnavailable(fmt::format(
      "{} have no intact copy in {}{}", describe(block), folder_,
      locks_.empty() ? ". If a job has run there since you opened it, open it again" : ""));
}

}  // namespace epocharray
