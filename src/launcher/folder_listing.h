// What a folder that a program's arguments name holds, with its subfolders.
#pragma once

#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace epocharray {

/// An entry is known by its *key*, which is a digest of the folder's name and the path within it.
struct NamedFolder {
  struct State {
    uint64_t parent = 0;  ///< The key of the entry's folder.
    uint64_t stamp = 0;   ///< Of its size and both times. 0 for a folder.
    uint64_t bytes = 0;   ///< For the first small files, so that a fresh copy is the same. Else 0.
  };
  using Listing = std::map<uint64_t, State>;
  using IsOwn = std::function<bool(uint64_t key)>;
  /// Every host lists the folder at each start, so there must be a bound.
  static constexpr size_t kMaxEntries = 1 << 16;

  std::string name;
  std::filesystem::path path;
  /// It is asked about the whole path of each entry.
  std::function<bool(const std::filesystem::path&)> is_left_out;

  uint64_t key_of(const std::filesystem::path& within) const;
  using OnEntry = std::function<void(const std::filesystem::path& within, const struct stat&)>;
  /// Nothing if there are more than kMaxEntries, other than those that `is_own`.
  std::optional<Listing> list(const IsOwn& is_own, const OnEntry& on_entry) const;
  struct Change {
    std::filesystem::path entry;  ///< The named folder, for an entry that is gone.
    std::vector<uint64_t> keys;   ///< Its own, and those of the folders above it.
  };
  /// The entries that are not as in `listing`, but for those that `is_own`, and all below them.
  std::vector<Change> changes(const Listing& listing, const IsOwn& is_own) const;
  /// Two digests of the same part of `listing`: by stamps, which hosts that share the folder have
  /// in common, and by bytes as far as it has them, which copies have.
  static std::array<uint64_t, 2> digests_of(const Listing& listing, const IsOwn& is_own);

 private:
  enum class Next { enter, skip, stop };
  using Visit = std::function<Next(const std::filesystem::path& within, const struct stat&)>;
  /// Breadth first, and by name. False if it was stopped.
  bool walk(const Visit& visit) const;
};

}  // namespace epocharray
