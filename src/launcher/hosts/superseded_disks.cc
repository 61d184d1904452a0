#include "launcher/hosts/superseded_disks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/set_aside.h"
#include "checkpoint/format/descent.h"
#include "checkpoint/format/names.h"
#include "checkpoint/format/series.h"
#include "launcher/hosts/host_folder.h"
#include "launcher/link/store_folder.h"
#include "monitoring/display/console.h"
#include "platform/disk/posix_folder.h"
#include "rpc/wire/convert.h"
#include "storage/store/files.h"
#include "storage/store/inspect.h"
#include "storage/store/replay.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// In a host's folder. It ends in the name under which the disks of that epoch are set aside.
/// It holds the path of the folder of checkpoints.
constexpr const char* kGaveWayPrefix = "launcher.gave-way-at-";

checkpoint::Manifest commit_on(const StoreInspector& disk) {
  Metadata metadata(disk.block_bytes(), disk.metadata().snapshot);
  for (const std::string& delta : disk.metadata().deltas)
    metadata.apply(wire::parse<wire::Delta>(delta));
  return checkpoint::name_commit(disk.id(), disk.committed(), metadata);
}

bool is_superseded(const StoreInspector& disk, const checkpoint::Manifest& last, bool has_stopped) {
  if (!disk.damage().empty()) return false;
  if (disk.id() == StoreId::none) return true;
  // A prepared epoch may have been saved, unless its job has stopped for a checkpoint instead.
  if (disk.prepared() && raw(disk.prepared()->epoch) > last.commit().epoch() &&
      (!has_stopped || disk.manifest().has_recorded_prepared()))
    return false;
  return descends_from(last, commit_on(disk));
}

bool replaces(const fs::path& folder, const fs::path& old_folder) try {
  const StoreInspector present(folder), old(old_folder);
  // A crash may have left another worker's folder of the old store in its place.
  if (present.id() == old.id() && present.committed() == old.committed()) return false;
  return old.id() != StoreId::none && present.id() != StoreId::none &&
         descends_from(commit_on(present), commit_on(old));
} catch (const std::runtime_error&) {
  return false;
}

/// 0 if the folder of checkpoints has no such note. An empty one names a store that nobody has.
uint64_t read_note(const fs::path& folder) {
  const std::optional<std::string> text = read_file(folder / checkpoint::kLatestStoreName);
  if (!text) return 0;
  const uint64_t store = strtoull(text->c_str(), nullptr, 16);
  return store != 0 ? store : UINT64_MAX;
}

/// On a full disk, the old note must not stay. To overwrite it or to empty it takes no room.
void write_note(const fs::path& folder, uint64_t store) {
  const fs::path path = folder / checkpoint::kLatestStoreName;
  const std::string text = fmt::format("{:016x}\n", store);
  try {
    replace_file(path, text, Durability::synced);
  } catch (const std::system_error&) {
    const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    if (!file) throw;
    if (write_all(file.get(), text) && fsync(file.get()) == 0) return sync_folder(folder);
    if (ftruncate(file.get(), 0) == 0 && fsync(file.get()) == 0) sync_folder(folder);
    throw;
  }
}

bool has_stop_mark(const Settings& job, uint64_t ledger) {
  return fs::exists(
      fmt::format("{}/{}{:016x}", job.checkpoint.folder, checkpoint::kStopMarkPrefix, ledger));
}

/// For a host whose workers have stayed out, as for want of room: whether the store that it has
/// joined has run from the checkpoints.
bool have_others_restored(const fs::path& mark, const fs::path& old_folder) try {
  const uint64_t joined = last_joined_store(mark.parent_path());
  const fs::path checkpoints = read_file(mark).value_or("");
  const StoreInspector old(old_folder);
  if (joined == 0 || old.id() == StoreId::none || joined == raw(old.id()) ||
      joined != read_note(checkpoints) ||
      has_written_files(mark.parent_path() / old_folder.filename()))
    return false;
  // The checkpoint that it gave way to may have been removed as damaged.
  const auto last = run_now(checkpoint::read_last(*posix_folder(checkpoints)));
  return last && descends_from(*last, commit_on(old));
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

bool are_superseded_by_checkpoint(const std::vector<Settings>& workers, uint64_t ledger) try {
  const Settings& job = workers.front();
  if (job.checkpoint.folder.empty() || job.start == Start::plain) return false;
  const auto last = run_now(checkpoint::read_last(*posix_folder(job.checkpoint.folder)));
  const bool has_stopped = has_stop_mark(job, ledger);
  return last && std::ranges::all_of(workers, [&](const Settings& worker) {
           return is_superseded(StoreInspector(worker.data_folder), *last, has_stopped);
         });
} catch (const std::runtime_error&) {
  return false;
}

uint64_t read_latest_store(const Settings& job) try {
  const fs::path folder = job.checkpoint.folder;
  if (folder.empty()) return 0;
  if (const uint64_t noted = read_note(folder)) return noted;
  const auto last = run_now(checkpoint::read_last(*posix_folder(folder)));
  return last ? last->store() : 0;
} catch (const std::runtime_error&) {
  return 0;
}

void note_latest_store(const Settings& job, uint64_t store) try {
  if (job.checkpoint.folder.empty()) return;
  if (read_note(job.checkpoint.folder) != store) write_note(job.checkpoint.folder, store);
} catch (const std::system_error& error) {
  monitoring::announce(
      LogLevel::warning,
      fmt::format("the next job may not know that this store is the latest: {}", error.what()));
}

std::string why_store_cannot_be_noted(const Settings& job, uint64_t store) {
  const uint64_t latest = read_latest_store(job);
  const std::string& folder = job.checkpoint.folder;
  if (latest == 0 || latest == store || access(folder.c_str(), W_OK) == 0) return "";
  return fmt::format(
      "{0} is read-only, so it can't record that the run goes on in another store, and a later job "
      "could go back to the old one. Nothing was saved. Make it writable, or use --from {0} with a "
      "new --dir and another --checkpoint",
      folder);
}

CommitHistory history_of(const std::vector<Settings>& workers) try {
  const StoreInspector disk(workers.front().data_folder);
  if (disk.id() == StoreId::none) return {};
  const checkpoint::Manifest commit = commit_on(disk);
  const auto& authors = commit.descent().authors();
  CommitHistory history;
  uint64_t last_epoch = commit.commit().epoch();
  for (auto each = authors.rbegin(); each != authors.rend(); ++each) {
    // A branch that --from has begun is no sequel of its source.
    history.emplace_back(each->process() + commit.branchings(), last_epoch);
    last_epoch = each->first_epoch() - 1;
  }
  return history;
} catch (const std::runtime_error&) {
  return {};
}

void set_disks_aside(const std::vector<Settings>& workers) {
  const std::vector<std::string> names(store::kFileNames.begin(), store::kFileNames.end());
  const auto host_folder = std::filesystem::path(workers.front().data_folder).parent_path();
  for (const Settings& worker : workers) {
    if (!has_written_files(worker.data_folder)) continue;
    const uint64_t epoch = raw(StoreInspector(worker.data_folder).committed().epoch);
    replace_file(host_folder / fmt::format("{}epoch-{}", kGaveWayPrefix, epoch),
                 fs::absolute(workers.front().checkpoint.folder).string(), Durability::synced);
    const std::string path = move_folder_aside(worker.data_folder, names, epoch);
    monitoring::announce(
        LogLevel::warning,
        fmt::format(
            "the checkpoint has all that {} has, whose store can't be opened on these "
            "hosts. So it is set aside in {}. Once the checkpoint is restored, run `epocharray "
            "discard`. If the restore fails, put that folder back in place of the new one, empty "
            "the "
            "new hosts' --dir, and start with --rebuild-ledger",
            worker.data_folder, path));
  }
}

bool awaits_restore(const fs::path& old_folder) {
  const fs::path group = fs::absolute(old_folder).parent_path();
  const std::string mark = kGaveWayPrefix + group.stem().string();
  fs::path host_folder = group;
  while (!fs::exists(host_folder / mark)) {
    if (!host_folder.has_relative_path()) return false;
    host_folder = host_folder.parent_path();
  }
  if (have_others_restored(host_folder / mark, old_folder)) return false;
  return std::ranges::none_of(fs::directory_iterator(host_folder), [&](const fs::path& present) {
    return present.filename().string().starts_with("worker-") && replaces(present, old_folder);
  });
}

}  // namespace epocharray
