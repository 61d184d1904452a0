#include "launcher/hosts/checkpoints.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "base/files.h"
#include "base/free_space.h"
#include "base/hash.h"
#include "launcher/hosts/raft_log.h"
#include "launcher/hosts/raft_log.pb.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using raft_log::Checkpoint;

/// A checkpoint has the name of its snapshot, with another extension.
constexpr const char* kCheckpoint = ".checkpoint";
constexpr const char* kSnapshot = ".snap";
/// An empty file with the name of the log's end, which the database had not passed at the last
/// stop.
constexpr const char* kStop = ".stop";
/// Stands for the beginning of the log. There is no such file.
constexpr const char* kNoSnapshot = "0000000000000000-0000000000000000.snap";
/// They are not synced, so a power loss may take the newest.
constexpr size_t kNewestKept = 2;
/// In the database, this is followed by the index of the last entry that it has applied.
constexpr std::string_view kAppliedKey = "consistent_index";
/// Far more than etcd applies between two snapshots.
constexpr uint64_t kMostEntriesAfterSnapshot = 10'000;
/// A database grows while many entries are applied at once, so one copy's room is not enough.
constexpr uint64_t kRoomInCopies = 4;

/// Empty if the file is missing or can't be read.
std::string bytes_of(const fs::path& file) try {
  return read_file(file).value_or("");
} catch (const std::system_error&) {
  return "";
}

uint32_t checksum_of(const Checkpoint& checkpoint, const fs::path& file) {
  uint32_t sum = 0;
  const std::string name = file.filename();
  for (const std::string* part : {&name, &checkpoint.snapshot(), &checkpoint.database()})
    sum = checksum(std::as_bytes(std::span(*part)), sum);
  return sum;
}

/// The highest index that any page of the database claims to have applied, unless that is too far
/// past the index of its snapshot to be believed.
uint64_t applied_index_in(std::string_view database, uint64_t snapshot) {
  uint64_t highest = 0;
  for (size_t at = 0; (at = database.find(kAppliedKey, at)) != std::string_view::npos;) {
    at += kAppliedKey.size();
    if (database.size() - at < sizeof(uint64_t)) break;
    const uint64_t index =
        boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&database[at]));
    if (index <= snapshot + kMostEntriesAfterSnapshot) highest = std::max(highest, index);
  }
  return highest;
}

/// `file` is a database, or a checkpoint that holds one.
bool is_ahead_of_log(const fs::path& file, const fs::path& snapshot, uint64_t log_end) {
  const uint64_t index = place_in_name(snapshot).index;
  return std::max(index, applied_index_in(bytes_of(file), index)) > log_end;
}

void remove_newer(const fs::path& folder, const char* extension, LogEnd place) {
  for (const fs::path& file : numbered_files(folder, extension)) {
    if (place_in_name(file) > place) fs::remove(file);
  }
}

}  // namespace

Checkpoints::Checkpoints(const fs::path& folder)
    : folder_(folder),
      log_(folder / "member/wal"),
      snapshots_(folder / "member/snap"),
      database_(snapshots_ / "db") {}

fs::path Checkpoints::latest_snapshot() const {
  const std::vector<fs::path> files = numbered_files(snapshots_, kSnapshot);
  return files.empty() ? snapshots_ / kNoSnapshot : files.back();
}

/// The last free bytes are for etcd itself.
bool Checkpoints::has_room() const {
  const uint64_t bytes = fs::exists(database_) ? fs::file_size(database_) : 0;
  const Descriptor folder(open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::optional<FreeSpace> space = free_space_at(folder.get());
  return !space || space->has_room_for_metadata(kRoomInCopies * bytes);
}

/// etcd writes the database before a snapshot of its own. One that the leader sends comes with a
/// database, which waits under another name until etcd has put it in place.
void Checkpoints::keep_up() try {
  const fs::path snapshot = latest_snapshot();
  const uint64_t index = place_in_name(snapshot).index;
  const fs::path file = folder_ / snapshot.filename().replace_extension(kCheckpoint);
  if (fs::exists(file) || fs::exists(snapshots_ / fmt::format("{:016x}.snap.db", index))) return;
  if (!has_room()) return;
  Checkpoint checkpoint;
  checkpoint.set_snapshot(bytes_of(snapshot));
  checkpoint.set_database(bytes_of(database_));
  // A transaction ends by changing the first pages, and until then it overwrites none that is in
  // use. So if a second reading is the same, the first is of one moment.
  if (checkpoint.database().empty() || bytes_of(database_) != checkpoint.database()) return;
  if (checkpoint.snapshot().empty() != (index == 0)) return;
  // Such a snapshot was in the folder before a backup was copied over it.
  if (applied_index_in(checkpoint.database(), index) < index) return;
  checkpoint.set_checksum(checksum_of(checkpoint, file));
  replace_file(file, checkpoint.SerializeAsString(), Durability::cached);
  remove_spare_ones();
} catch (const std::system_error&) {
  // The disk is full or has failed. The next call tries again.
}

/// Beside the newest, it keeps the first in each file of the log.
void Checkpoints::remove_spare_ones() const {
  const std::vector<fs::path> log_files = numbered_files(log_, ".wal");
  const std::vector<fs::path> files = numbered_files(folder_, kCheckpoint);
  std::ptrdiff_t previous = 0;
  for (size_t i = 0; i + kNewestKept < files.size(); ++i) {
    const std::ptrdiff_t begun = std::ranges::count_if(log_files, [&](const fs::path& log_file) {
      return place_in_name(log_file).index <= place_in_name(files[i]).index;
    });
    if (std::exchange(previous, begun) == begun) fs::remove(files[i]);
  }
}

void Checkpoints::note_stop() const try {
  if (numbered_files(folder_, kCheckpoint).empty()) return;
  const LogEnd end = read_log_end(log_);
  if (is_ahead_of_log(database_, latest_snapshot(), end.index)) return;
  write_file(folder_ / fmt::format("{:016x}-{:016x}{}", end.term, end.index, kStop), "",
             Durability::cached);
} catch (const std::system_error&) {
  // The disk is full or has failed. To the next start, this was a crash.
}

/// Whether the member was stopped with this log. A note holds for one start, since the log goes on.
bool Checkpoints::take_note_of_stop(LogEnd log_end) const {
  const std::vector<fs::path> notes = numbered_files(folder_, kStop);
  for (const fs::path& note : notes) fs::remove(note);
  if (!notes.empty()) sync_folder(folder_);
  return notes.size() == 1 && place_in_name(notes.front()) == log_end;
}

void Checkpoints::restore() try {
  const bool takes_oldest = std::exchange(suspects_damage_, false);
  const bool has_checkpoints = !numbered_files(folder_, kCheckpoint).empty();
  const LogEnd log_end = has_checkpoints ? read_log_end(log_) : LogEnd();
  const bool is_log_whole = take_note_of_stop(log_end);
  if (!has_checkpoints) return;
  remove_those_ahead_of(log_end.index);
  if (!has_room()) return;
  // If the log has lost its end, the database may hold writes that nothing else does.
  if (!is_log_whole && is_ahead_of_log(database_, latest_snapshot(), log_end.index)) return;
  std::vector<fs::path> files = numbered_files(folder_, kCheckpoint);
  if (!takes_oldest) std::ranges::reverse(files);
  for (const fs::path& file : files) {
    if (put_back(file)) return;
  }
} catch (const std::system_error&) {
  // The disk is full or has failed. etcd can start after any step of `put_back`.
}

/// A backup that is copied over the folder leaves the later checkpoints in it. The log then goes on
/// with other entries, and may come to have a snapshot of the same name.
void Checkpoints::remove_those_ahead_of(uint64_t log_end) const {
  for (const fs::path& file : numbered_files(folder_, kCheckpoint)) {
    if (!is_ahead_of_log(file, file, log_end)) continue;
    fs::remove(file);
    sync_folder(folder_);
  }
}

/// etcd starts from its latest snapshot, and needs a database that is no older than that. So the
/// later snapshots go before the database does.
bool Checkpoints::put_back(const fs::path& file) const {
  Checkpoint checkpoint;
  if (!checkpoint.ParseFromString(bytes_of(file)) || checkpoint.database().empty() ||
      checkpoint.checksum() != checksum_of(checkpoint, file)) {
    fs::remove(file);
    return false;
  }
  const LogEnd place = place_in_name(file);
  if (!can_replay_from(log_, place)) return false;
  if (place.index != 0) {
    replace_file(snapshots_ / file.filename().replace_extension(kSnapshot), checkpoint.snapshot(),
                 Durability::synced);
  }
  remove_newer(folder_, kCheckpoint, place);
  remove_newer(snapshots_, kSnapshot, place);
  sync_folder(snapshots_);
  replace_file(database_, checkpoint.database(), Durability::synced);
  return true;
}

}  // namespace epocharray
