#include "launcher/superseded_disks.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/free_space.h"
#include "base/set_aside.h"
#include "checkpoint/choice.h"
#include "checkpoint/format/descent.h"
#include "checkpoint/format/heads.h"
#include "launcher/holdings.h"
#include "launcher/link/store_folder.h"
#include "monitoring/display/console.h"
#include "platform/disk/posix_folder.h"
#include "storage/store/files.h"
#include "storage/store/inspect.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// In a host's folder. It ends in the name under which the disks of that epoch are set aside. It
/// holds the path of the folder of checkpoints, a zero, and the epoch of the last checkpoint there.
constexpr const char* kGaveWayPrefix = "launcher.gave-way-at-";

bool has_all_of(const std::optional<checkpoint::Manifest>& last, const Holdings& disks) {
  return disks.last_epoch == 0 ||
         (last && disks.last_epoch <= last->commit().epoch() && descends_from(*last, disks.commit));
}

/// Whether the workers of one host can hold the checkpoint beside what they have, with some slack.
bool have_room_for(const checkpoint::Manifest& checkpoint, const std::vector<Settings>& workers) {
  uint64_t bytes = 0;
  for (const checkpoint::DataFile& file : checkpoint.files()) bytes += file.bytes();
  bytes = bytes * std::min(workers.front().expected_machines, 2U) * 3 / 2;
  const auto has_quota = [&](const Settings& worker) {
    return blocks_file_bytes(worker.data_folder) + bytes / workers.size() <= worker.disk_bytes;
  };
  const Descriptor folder(open(workers.front().ledger_folder.c_str(), O_RDONLY | O_CLOEXEC));
  const std::optional<FreeSpace> space = free_space_at(folder.get());
  return std::ranges::all_of(workers, has_quota) && (!space || space->has_room_for_blocks(bytes));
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

/// Whether another store has run from the checkpoint that the old folder gave way to, or a later.
bool have_others_restored(const fs::path& mark, const fs::path& old_folder) try {
  const std::string text = read_file(mark).value_or("");
  const size_t end = text.find('\0');
  const StoreInspector old(old_folder);
  const uint64_t epoch =
      end == std::string::npos ? raw(old.committed().epoch) : strtoull(&text[end + 1], nullptr, 10);
  const auto folder = posix_folder(text.substr(0, end));
  const checkpoint::Head head = run_now(checkpoint::read_last_head(*folder));
  // The checkpoint that it gave way to may have been removed as damaged.
  const auto last = run_now(checkpoint::read_last(*folder));
  return head.store != raw(old.id()) && !head.is_going_back() && head.epoch >= epoch && last &&
         last->commit().epoch() >= epoch;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

GoingBack going_back_by(const checkpoint::Head& head) {
  return {{head.given_up.begin(), head.given_up.end()},
          head.is_going_back() ? head.loss.survivors : std::vector<std::string>()};
}

DiskStanding standing_of(const std::vector<Settings>& workers) try {
  const Settings& job = workers.front();
  if (job.checkpoint.leaves_folder) return {};
  const Holdings disks(workers);
  const std::string path = disks.folder_for(job);
  if (path.empty()) return {};
  const auto folder = posix_folder(path);
  const checkpoint::Head head = run_now(checkpoint::read_last_head(*folder));
  DiskStanding standing{.live_store = head.store};
  const uint64_t store = disks.commit.store();
  if (job.checkpoint.may_go_back) {
    standing.going_back = going_back_by(head);
    standing.is_given_up = head.has_given_up(store);
  }
  if (store == 0 || standing.is_given_up) return standing;

  const auto last = run_now(checkpoint::read_last(*folder));
  const bool is_abandoned = head.number != 0 && job.checkpoint.abandoned_head == head.number;
  const bool has_no_more = has_all_of(last, disks);
  // The stores of older releases have recorded no folder.
  std::error_code missing;
  const bool is_of_folder = disks.recorded_folder.empty()
                                ? is_abandoned && store == head.store
                                : fs::equivalent(disks.recorded_folder, path, missing);
  if (!has_no_more && !(is_of_folder && head.number != 0)) return standing;
  standing.is_dispensable = !job.checkpoint.folder.empty() && job.start != Start::plain &&
                            (!head.is_open || is_abandoned);
  standing.yields = head.store != 0 && head.store != store;
  const bool may_go_on = checkpoint::is_live(head, last, disks.commit) ||
                         (is_abandoned && (!last || descends_from(disks.commit, *last)));
  if (standing.yields && disks.last_epoch != 0 && !may_go_on) {
    standing.why_outdated = head.is_open && !job.checkpoint.folder.empty()
                                ? checkpoint::why_head_is_open(path, head)
                                : checkpoint::why_outdated(path, head);
  }
  return standing;
} catch (const std::runtime_error&) {
  return {};
}

bool is_in_the_way_of_restore(const std::vector<Settings>& workers) try {
  const Settings& job = workers.front();
  if (job.checkpoint.folder.empty() || !asks_to_resume(job.start)) return false;
  const DiskStanding standing = standing_of(workers);
  if (!standing.is_dispensable || standing.why_outdated.empty()) return false;
  const auto last = run_now(checkpoint::read_last(*posix_folder(job.checkpoint.folder)));
  return last && has_all_of(last, Holdings(workers)) &&
         checkpoint::is_of_run(job, checkpoint::run_of(*last).command()) &&
         !have_room_for(*last, workers);
} catch (const std::runtime_error&) {
  return false;
}

void set_disks_aside(const std::vector<Settings>& workers) {
  const std::vector<std::string> names(store::kAllFileNames.begin(), store::kAllFileNames.end());
  const fs::path checkpoints = fs::absolute(Holdings(workers).folder_for(workers.front()));
  const auto last = run_now(checkpoint::read_last(*posix_folder(checkpoints)));
  const std::string mark =
      checkpoints.string() + '\0' + std::to_string(last ? last->commit().epoch() : 0);
  const checkpoint::Head head = run_now(checkpoint::read_last_head(*posix_folder(checkpoints)));
  for (const Settings& worker : workers) {
    if (!has_written_files(worker.data_folder)) continue;
    const uint64_t epoch = raw(StoreInspector(worker.data_folder).committed().epoch);
    const Holdings disk({worker});
    const bool is_given_up = head.has_given_up(disk.commit.store()) || has_all_of(last, disk);
    const fs::path host_folder = fs::path(worker.data_folder).parent_path();
    replace_file(host_folder / fmt::format("{}epoch-{}", kGaveWayPrefix, epoch), mark,
                 Durability::synced);
    const std::string path = move_folder_aside(worker.data_folder, names, epoch);
    if (is_given_up && last) mark_given_up(path, checkpoint::run_of(*last).id());
    monitoring::announce(
        LogLevel::warning,
        fmt::format("the run in {} goes on without the store that {} has a part of. So that is set "
                    "aside in {}. Once the job runs, free it with `epocharray discard`. If the "
                    "checkpoint can't be restored, put that folder back in place of the new one, "
                    "empty the new hosts' --dir, and start with --rebuild-ledger --checkpoint none",
                    checkpoints.string(), worker.data_folder, path));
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
