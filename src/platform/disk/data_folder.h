#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "base/files.h"
#include "epocharray/errors.hpp"
#include "io/disk.h"
#include "platform/disk/closed_on_fork.h"
#include "platform/disk/other_writers.h"

namespace epocharray {

/// The folder's disk has failed, turned read-only or has no room for a refill, which may pass.
class FailedFolder : public UsageError {
 public:
  using UsageError::UsageError;
};

/// A worker's folder, locked, and the files that are open in it. Everything here blocks.
class DataFolder {
 public:
  struct File {
    std::string name;
    Descriptor descriptor;
    bool is_direct = false;
    uint64_t bytes = 0;  ///< When it was opened.
  };

  /// Creates the folder if need be. Throws UsageError if another worker is using it, or it can't be
  /// created or opened.
  explicit DataFolder(const std::filesystem::path& path);

  /// Keeps workers out of the folder for as long as the result is open, and creates nothing. Throws
  /// UsageError if a worker is using the folder.
  static Descriptor lock_for_reading(const std::filesystem::path& path);

  /// Closes any files of an earlier call, and opens the named ones. Missing files are created
  /// durably.
  std::error_code open(const std::vector<std::string>& names, bool try_direct);
  const std::vector<File>& files() const { return files_; }

  /// As in Disk. The new files get the old ones' descriptors. No other use of the files may be
  /// under way.
  Disk::SetAside set_aside(uint64_t epoch);

  /// As in Disk. These two may run on several threads at once.
  Disk::Examined examine() const;
  std::error_code find_holes(FileId file, std::vector<Disk::Hole>& holes) const;

  /// If so, the last `examine` may have missed a writer. `examine_alone` does not, but no other use
  /// of the files may be under way during it.
  bool may_have_open_writer() const;
  Disk::Examined examine_alone();

 private:
  void make_and_lock();
  void put_empty_file_in_place_of(const File& file) const;
  void watch_for_other_writers();
  std::error_code open_file(const std::string& name, bool try_direct);
  std::error_code sync_names() const;
  Disk::FileState examine_file(const std::string& name, int descriptor,
                               Disk::Examined& found) const;

  std::filesystem::path path_;
  LockDescriptor lock_;  ///< Before the files, so that it is released after they are closed.
  std::vector<File> files_;
  mutable std::optional<OtherWriters> other_writers_;  ///< Once the files are open.
  uint64_t earlier_writers_ = 0;  ///< Those of files that were set aside. The count never falls.
};

struct ForeignFile : DataFolder::File {};

}  // namespace epocharray
