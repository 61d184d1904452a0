#include "launcher/folder_listing.h"

#include <fmt/format.h>

#include <deque>
#include <set>

#include "launcher/link/file_states.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxReadFiles = 1024;
constexpr off_t kMaxReadBytesInAll = 64 << 20;

uint64_t stamp_in(const struct stat& status) {
  if (S_ISDIR(status.st_mode)) return 0;
  return digest_of_text(fmt::format("{} {}.{} {}.{}", status.st_size, status.st_mtim.tv_sec,
                                    status.st_mtim.tv_nsec, status.st_ctim.tv_sec,
                                    status.st_ctim.tv_nsec));
}

uint64_t digest_of_bytes(const fs::path& file) {
  return digest_of_text(state_of_file(file, kMaxReadBytesInAll));
}

}  // namespace

uint64_t NamedFolder::key_of(const fs::path& within) const {
  return digest_of_text(name + '\0' + within.native());
}

bool NamedFolder::walk(const Visit& visit) const {
  for (std::deque<fs::path> folders{{}}; !folders.empty(); folders.pop_front()) {
    std::set<fs::path> entries;
    std::error_code error;
    for (fs::directory_iterator each(path / folders.front(), error); each != end(each);
         each.increment(error)) {
      if (!is_left_out(each->path())) entries.insert(folders.front() / each->path().filename());
    }
    for (const fs::path& within : entries) {
      struct stat status {};
      stat((path / within).c_str(), &status);
      const Next next = visit(within, status);
      if (next == Next::stop) return false;
      if (next == Next::enter && S_ISDIR(status.st_mode)) folders.push_back(within);
    }
  }
  return true;
}

std::optional<NamedFolder::Listing> NamedFolder::list(const IsOwn& is_own,
                                                      const OnEntry& on_entry) const {
  Listing listing;
  size_t files_left = kMaxReadFiles;
  off_t bytes_left = kMaxReadBytesInAll;
  const auto add = [&](const fs::path& within, const struct stat& status) {
    if (is_own(key_of(within))) return Next::skip;
    on_entry(within, status);
    State& state = listing[key_of(within)] = {key_of(within.parent_path()), stamp_in(status)};
    if (S_ISREG(status.st_mode) && files_left > 0 && status.st_size <= bytes_left) {
      --files_left;
      bytes_left -= status.st_size;
      state.bytes = digest_of_bytes(path / within);
    }
    return listing.size() > kMaxEntries ? Next::stop : Next::enter;
  };
  return walk(add) ? std::optional(std::move(listing)) : std::nullopt;
}

std::vector<NamedFolder::Change> NamedFolder::changes(const Listing& listing,
                                                      const IsOwn& is_own) const {
  std::vector<Change> found;
  const auto add = [&](const fs::path& entry, uint64_t key, uint64_t parent) {
    found.push_back({entry, {key}});
    for (; listing.contains(parent); parent = listing.at(parent).parent)
      found.back().keys.push_back(parent);
  };
  std::set<uint64_t> seen{key_of({})};
  walk([&](const fs::path& within, const struct stat& status) {
    const uint64_t key = key_of(within);
    if (is_own(key)) return Next::skip;
    seen.insert(key);
    if (const auto was = listing.find(key); was != listing.end()) {
      const State& state = was->second;
      if (state.bytes == 0
              ? state.stamp == stamp_in(status)
              : S_ISREG(status.st_mode) && state.bytes == digest_of_bytes(path / within))
        return Next::enter;
    }
    add(path / within, key, key_of(within.parent_path()));
    return Next::skip;
  });
  for (const auto& [key, was] : listing) {
    if (!seen.contains(key) && seen.contains(was.parent)) add(path, key, was.parent);
  }
  return found;
}

std::array<uint64_t, 2> NamedFolder::digests_of(const Listing& listing, const IsOwn& is_own) {
  std::array<uint64_t, 2> sums{};
  for (const auto& [key, state] : listing) {
    uint64_t above = key;
    while (listing.contains(above) && !is_own(above)) above = listing.at(above).parent;
    if (listing.contains(above)) continue;
    const auto digest = [&, entry = key](uint64_t value) {
      return digest_of_text(fmt::format("{} {}", entry, value));
    };
    sums[0] += digest(state.stamp);
    sums[1] += digest(state.bytes != 0 ? state.bytes : state.stamp);
  }
  return sums;
}

}  // namespace epocharray
