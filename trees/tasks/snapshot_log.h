// Which snapshots a run has written. A run that has gone back to a checkpoint, or has lost its
// store, has no saved phase that says so. The log is therefore a hidden file beside the snapshots,
// which knows each by its name and contents.
#pragma once

#include "dataflow/formats/file_checksum.h"
#include "epocharray/job.hpp"

namespace epocharray::trees {

class SnapshotLog {
 public:
  /// `start` is the same for runs that may repeat each other, or else 0.
  SnapshotLog(const Job& job, const std::string& output, std::uint64_t start);

  /// Call it before the file gets its name. If the log can't be written, the file stays unknown.
  void add(const std::string& snapshot, const dataflow::FileContents& contents) const;
  /// Whether the name is free, or has a file of this run, or one with these very `contents`.
  bool may_replace(const std::string& snapshot, const dataflow::FileContents& contents) const;
  /// Whether it has a file of another run with the same start. That is no leave to replace it.
  bool is_of_lost_run(const std::string& snapshot) const;

 private:
  bool has(const std::string& snapshot, bool of_own_run) const;

  const Job& job_;
  std::string folder_, path_;
  std::uint64_t start_;
};

}  // namespace epocharray::trees
