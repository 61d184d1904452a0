// Asks the kernel whether other programs write to a worker's files.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <vector>

#include "base/files.h"

namespace epocharray {

/// fanotify says which process has written. Where that is not to be had, inotify at least reports
/// that a writer has closed a file. Close none of the files while they are watched.
class OtherWriters {
 public:
  explicit OtherWriters(const std::vector<std::filesystem::path>& files);

  /// As Disk::Examined::other_writers. Thread-safe.
  std::optional<uint64_t> count();

 private:
  Descriptor fanotify_;
  Descriptor inotify_;
  std::mutex mutex_;
  uint64_t count_ = 0;
};

}  // namespace epocharray
