// Asks the kernel whether other programs write to a worker's files.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <system_error>
#include <vector>

#include "base/files.h"

namespace epocharray {

/// Whether the file system grants a lease although the file is mapped for writing. overlayfs does,
/// once the mapping's descriptor is closed. False if the user has ruled out such mappings.
bool hides_mappings(const std::filesystem::path& path);

/// fanotify says which process has written. Where that is not to be had, inotify at least reports
/// that a writer has closed a file. Close none of the files while they are watched.
///
/// Neither reports a store through a mapping. But a mapping needs an open, which both report, and
/// the close is reported only when the mapping goes. So after each open, which is usually a mere
/// reader's, `look_for_open_writer` must find out whether a writer is left.
///
/// Where that `hides_mappings`, a program that has once had a file open for writing counts as a
/// writer for good. Files that had bytes before this object may have such a writer from the start.
class OtherWriters {
 public:
  struct File {
    std::filesystem::path path;
    int descriptor;  ///< The worker's own, for reading and writing. It must outlive this object.
  };

  explicit OtherWriters(std::vector<File> files);
  ~OtherWriters();

  /// As Disk::Examined::other_writers. Thread-safe.
  std::optional<uint64_t> count();

  /// Whether, as of the last `count`, another program may have a file open for writing.
  bool may_have_open_writer();
  /// If there is one, or none can be ruled out, the count grows. This closes the descriptors, and
  /// opens them again under the same numbers, so nothing else may use them meanwhile. After an
  /// error they can't be written.
  std::error_code look_for_open_writer();

 private:
  void read_events(bool has_reopened);

  const std::vector<File> files_;
  Descriptor fanotify_;
  Descriptor inotify_;
  const bool can_look_;
  const bool hides_mappings_;
  std::mutex mutex_;
  uint64_t count_ = 0;
  bool may_have_hidden_mapping_ = false;
  bool was_opened_ = true;  ///< A mapping may be older than the worker.
};

}  // namespace epocharray
