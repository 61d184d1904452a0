#include "inspection/offline_store.h"

#include <fmt/format.h>

#include <set>

#include "launcher/link/store_folder.h"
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

}  // namespace

bool has_only_disks(const fs::path& store_folder) {
  return !fs::exists(ledger_folder_of(store_folder) / "record") &&
         !worker_folders_in(store_folder).empty();
}

struct OfflineStore::Disk {
  StoreInspector files;
  std::mutex mutex;
};

OfflineStore::OfflineStore(const fs::path& store_folder, std::optional<uint64_t> back_to_epoch)
    : folder_(store_folder) {
  const std::set<fs::path> folders = worker_folders_in(store_folder);
  std::set<fs::path> launcher_folders{store_folder};
  for (const fs::path& folder : folders) launcher_folders.insert(folder.parent_path());
  for (const fs::path& folder : launcher_folders) locks_.push_back(keep_jobs_out_of(folder));

  std::vector<DiskSummary> summaries;
  for (const fs::path& folder : folders) summaries.push_back(summarize_folder(folder, folder));
  // The record goes into no ledger, so it needs no new incarnation and no lease.
  const ReopenPlan plan = plan_reopening(summaries, /*random=*/1, Duration{}, back_to_epoch);
  for (const auto& [folder, commit] : plan.usable_disks) {
    std::unique_ptr<Disk> disk(new Disk{StoreInspector(folder, commit)});
    if (disk->files.committed() != commit) continue;
    std::optional<Metadata> metadata = metadata_of(disk->files, plan.record);
    if (metadata && !commit_) commit_.emplace(LastCommit{plan.record, std::move(*metadata)});
    disks_.push_back(std::move(disk));
  }
  if (!commit_) throw DataUnavailable(fmt::format("no manifest in {} can be read", folder_));

  description_ = fmt::format("{} has no ledger, so its disks are read as they are, at epoch {}.{}",
                             folder_, plan.record.commit_epoch(), plan.damage);
  if (plan.absent_machines.empty()) return;
  description_ += fmt::format(" Any commit that {} made without them is not seen.",
                              fmt::join(plan.absent_machines, ", "));
}

OfflineStore::~OfflineStore() = default;

const wire::Array& OfflineStore::find(const std::string& array) const {
  if (const wire::Array* found = commit_->metadata.catalogue().find(array)) return *found;
  throw UsageError(fmt::format("there is no array '{}' in {}", array, folder_));
}

ArrayInfo OfflineStore::info(const std::string& array) const {
  const wire::Array& found = find(array);
  return {found.name(), found.size(), found.record_bytes(), found.type()};
}

void OfflineStore::get(const std::string& array, uint64_t first, std::span<std::byte> into) const {
  const wire::Array& found = find(array);
  const uint64_t record_bytes = found.record_bytes();
  EA_CHECK(into.size() % record_bytes == 0 && first + into.size() / record_bytes <= found.size());
  const Geometry geometry(found, commit_->metadata.block_bytes());
  std::vector<std::byte> block(commit_->metadata.block_bytes());
  while (!into.empty()) {
    const uint64_t index = first / geometry.records_per_block;
    const uint64_t start = index * geometry.records_per_block;
    const uint64_t end = std::min(start + geometry.records_per_block, found.size());
    if (!read_block(block_at(geometry.id, index), block)) {
      throw DataUnavailable(fmt::format("records [{}, {}) of array '{}' have no intact copy in {}",
                                        start, end, array, folder_));
    }
    const uint64_t bytes = std::min<uint64_t>((end - first) * record_bytes, into.size());
    std::copy_n(&block[(first - start) * record_bytes], bytes, into.begin());
    into = into.subspan(bytes);
    first = end;
  }
}

bool OfflineStore::read_block(BlockId block, std::span<std::byte> into) const {
  if (!commit_->metadata.map().at(extent_of(block))) {
    std::ranges::fill(into, std::byte{0});  // It was never written.
    return true;
  }
  return std::ranges::any_of(disks_, [&](const std::unique_ptr<Disk>& disk) {
    if (!disk->files.holds(extent_of(block))) return false;
    const std::lock_guard lock(disk->mutex);
    return disk->files.read(block, into).status != Store::Read::Status::corrupt;
  });
}

}  // namespace epocharray
