// Tells a host's part of a store from a copy of it. Their bytes are the same, so the folder keeps a
// note of where it last joined a job: a copy finds another folder still lying there.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace epocharray {

class FolderHome {
 public:
  /// `folder` is canonical, and locked.
  explicit FolderHome(std::filesystem::path folder);

  /// How many copyings lie between the store's first folders and this one. A job's hosts agree.
  uint32_t copyings() const { return copyings_; }
  /// False if the folder may be either: it has no note, or the folder of its note is gone.
  bool is_sure() const { return is_sure_; }

  /// Where this folder would lie if it had been moved or copied as another host's was, whose --dir
  /// is `dir`. Nothing if it has not left its home, or if that is its present place or its home.
  std::optional<std::filesystem::path> counterpart_of(const std::filesystem::path& dir) const;

  /// Durably notes that the folder joins a job with that count. Throws std::system_error.
  void settle(uint32_t copyings);

 private:
  const std::filesystem::path folder_;
  std::filesystem::path home_ = folder_;
  uint32_t copyings_ = 0;
  bool is_sure_ = false;
};

}  // namespace epocharray
