// What a folder that a program's arguments name holds, with its subfolders.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace epocharray {

/// It asks the file system each question once, so its answers stay those of its first use.
class FolderListing {
 public:
  /// Entries, by the `key_of` their paths within the folder.
  using Keys = std::set<uint64_t>;
  /// `is_left_out` is asked about the whole path of each entry.
  FolderListing(std::filesystem::path folder,
                std::function<bool(const std::filesystem::path&)> is_left_out)
      : folder_(std::move(folder)), is_left_out_(std::move(is_left_out)) {}

  static uint64_t key_of(const std::filesystem::path& within);

  /// Of all entries but `except`, and what is below those. The first small files go by their bytes,
  /// so that a fresh copy of a small folder is the same, and the others by their stamps.
  uint64_t digest(const Keys& except);
  /// Of each of those entries, by its key.
  std::map<uint64_t, std::string> sizes_and_times(const Keys& except);
  /// The paths within the folder of those whose entries are among them. The first is empty.
  std::vector<std::filesystem::path> folders(const Keys& except);

 private:
  struct Entry {
    bool is_folder = false, is_file = false;
    uintmax_t bytes = 0;
    std::string size_and_time, stamp;
    std::optional<std::string> contents;
  };
  /// `is_opened` is true for a folder whose entries follow.
  using Visit = std::function<void(const std::filesystem::path& within, Entry&, bool is_opened)>;
  void walk(const Keys& except, const Visit& visit);
  std::vector<std::filesystem::path> entries_of(const std::filesystem::path& within,
                                                const Keys& except);
  Entry& entry(const std::filesystem::path& within);

  std::filesystem::path folder_;
  std::function<bool(const std::filesystem::path&)> is_left_out_;
  std::map<std::filesystem::path, std::set<std::filesystem::path>> names_;
  std::map<std::filesystem::path, Entry> entries_;
};

}  // namespace epocharray
