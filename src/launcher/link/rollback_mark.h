// Tells whether a host's folder was put back to a snapshot.
//
// Nothing on a disk can show that. So while a job runs, its launcher keeps incrementing a counter,
// both in that folder and in the host's memory, and the next launcher compares the two. After a
// reboot there is nothing to compare, which is always safe: an opening then needs more witnesses.
// A worker's folder may be put back by itself, so workers keep their disk's position in memory too.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/disk_position.h"
#include "base/files.h"

namespace epocharray {

/// It blocks, and never throws.
class RollbackMark {
 public:
  explicit RollbackMark(const std::filesystem::path& folder);

  /// Whether the folder is as it was at the last `advance`, by this process or an earlier one.
  bool matches() const;
  /// Changes whenever a launcher finds no match. A launcher with another /dev/shm can't erase the
  /// old mark, which would match an old snapshot. So the other hosts remember the latest series.
  uint32_t series() const { return uint32_t(counter_ >> kCounterBits) | 1U << 31; }
  void advance();
  void erase() const;

 private:
  static constexpr int kCounterBits = 36;  // They last for decades.

  const std::filesystem::path folder_;
  /// The mark's copy in /dev/shm. Empty if there is no safe place for it.
  const std::filesystem::path in_memory_;
  uint64_t counter_;
};

/// The furthest position of one worker's disk, in the host's memory. Only a launcher creates the
/// mark, so a worker that has another /dev/shm, as in a container, finds none. That worker leaves a
/// note in the host's folder instead, after which no mark there counts.
class PositionMark {
 public:
  /// For the worker, before it changes its disk. Throws if it has to leave the note, and can't.
  explicit PositionMark(const std::filesystem::path& data_folder);
  /// It touches no disk, and never takes the mark back.
  void advance(DiskPosition position);

 private:
  const std::filesystem::path data_folder_;
  const Descriptor file_;
  DiskPosition position_;
};

/// A launcher's hold on a PositionMark. It keeps the file open, as the worker does, in case
/// somebody sweeps /dev/shm. Use it only while none of the host's workers runs.
class HeldMark {
 public:
  explicit HeldMark(std::filesystem::path data_folder);
  /// Nothing unless the mark is there, and every worker has kept its own since `set`.
  std::optional<DiskPosition> read() const;
  void set(DiskPosition position);

 private:
  std::filesystem::path data_folder_;
  Descriptor file_;
};

}  // namespace epocharray
