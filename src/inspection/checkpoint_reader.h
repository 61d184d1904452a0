// Reading a checkpoint in this process.
#pragma once

#include "base/run_list.h"
#include "checkpoint/format/data_file.h"
#include "checkpoint/format/location.h"
#include "inspection/saved_commit.h"

namespace epocharray {

/// It reads the manifest at once, and opens data files as they are needed.
class CheckpointReader final : public SavedCommit {
 public:
  /// A checkpoint may have more files than a process can open.
  static constexpr int kMostOpenFiles = 128;

  /// Throws as `find_manifest` does, and UsageError if the folder can't be read.
  explicit CheckpointReader(const checkpoint::Location& location,
                            Caching caching = Caching::allowed);
  CheckpointReader(const std::filesystem::path& folder, checkpoint::Manifest manifest,
                   Caching caching = Caching::allowed);

  const std::string& folder() const override { return path_; }
  StoreId store() const override { return StoreId{manifest_.store()}; }
  wire::CommitId id() const override { return manifest_.commit(); }
  const Metadata& metadata() const override { return metadata_; }
  void read_block(BlockId block, std::span<std::byte> into) const override;

  const checkpoint::Manifest& manifest() const { return manifest_; }
  /// Those that are in its files, in ascending order.
  std::vector<ExtentId> extents() const;
  /// Like `read_block`, but its errors name only the file, and not the records.
  void read_from_file(BlockId block, std::span<std::byte> into) const;

 private:
  std::string path_;
  std::unique_ptr<SharedFolder> folder_;
  Caching caching_;
  checkpoint::Manifest manifest_;
  Metadata metadata_;
  std::vector<Run> files_of_extents_;
  Recent<checkpoint::DataFileReader> open_files_{kMostOpenFiles};
  Recent<checkpoint::ExtentPlaces> places_{64};
};

}  // namespace epocharray
