// Tells whether a host's folder was put back to a snapshot.
//
// Nothing on a disk can show that. So while a job runs, its launcher keeps incrementing a counter,
// both in that folder and in the host's memory, and the next launcher compares the two. After a
// reboot there is nothing to compare, which is always safe: an opening then needs more witnesses.
// A worker's folder may be put back by itself, so workers keep their last epoch in memory too.
#pragma once

#include <cstdint>
#include <filesystem>

namespace epocharray {

/// It blocks, and never throws.
class RollbackMark {
 public:
  explicit RollbackMark(const std::filesystem::path& folder);

  /// Whether the folder is as it was at the last `advance`, by this process or an earlier one.
  bool matches() const;
  void advance();
  void erase() const;
  /// That of the last `mark_epoch` for a worker in the folder, or 0.
  uint64_t marked_epoch() const;

 private:
  const std::filesystem::path folder_;
  /// The mark's copy in /dev/shm. Empty if there is no safe place for it.
  const std::filesystem::path in_memory_;
  uint64_t counter_;
};

/// For a worker whose host has recorded the commit of `epoch`. It touches no disk.
void mark_epoch(const std::filesystem::path& data_folder, uint64_t epoch);

}  // namespace epocharray
