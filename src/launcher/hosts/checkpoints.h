// Copies of the database of a member of etcd, with checksums, from which the member starts.
//
// etcd's log has checksums, and its database has none. A database that has lost its newest pages
// looks sound: etcd answers from it, and as the leader it sends it to others. But the database is
// only what the log's entries have made of it. So a member never starts on the one that it left.
// It gets an earlier one whose checksum holds, and etcd applies the log's later entries again. To
// etcd that is a crash after which its log is ahead of its database, as it always is.
//
// A checkpoint has the database, and the snapshot of Raft's from which etcd reads the log. One is
// taken for each snapshot, which is every thousand writes. The log is never changed.
#pragma once

#include <cstdint>
#include <filesystem>

#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// It blocks, and never throws. Where no checkpoint can be used, the member keeps its database.
class Checkpoints {
 public:
  /// `folder` is etcd's --data-dir.
  explicit Checkpoints(const std::filesystem::path& folder);

  /// Call it often while the member is healthy. Takes a checkpoint if the latest snapshot has none.
  void keep_up();
  /// Call it before each start of the member. Puts the newest checkpoint back.
  void restore();
  /// Call it when the member has been stopped. If the database later seems to be ahead of the same
  /// log, it is then known to be damaged, and does not pass for the last trace of a log's lost end.
  void note_stop() const;
  /// The database was damaged while it was in use, and may have been copied since. So the next
  /// `restore` takes the oldest checkpoint.
  void suspect_damage() { suspects_damage_ = true; }

 private:
  std::filesystem::path latest_snapshot() const;
  bool has_room() const;
  void remove_spare_ones() const;
  void remove_those_ahead_of(uint64_t log_end) const;
  bool take_note_of_stop(LogEnd log_end) const;
  bool put_back(const std::filesystem::path& checkpoint) const;

  const std::filesystem::path folder_;
  const std::filesystem::path log_;
  const std::filesystem::path snapshots_;
  const std::filesystem::path database_;
  bool suspects_damage_ = false;
};

}  // namespace epocharray
