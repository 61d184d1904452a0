#include "launcher/link/file_states.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <openssl/sha.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>

#include "base/files.h"
#include "base/hash.h"
#include "base/log.h"
#include "launcher/link/file_systems.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

// Saved runs depend on these two numbers.
constexpr uintmax_t kPieceBytes = 1 << 20;
constexpr uintmax_t kMaxListedPieces = 256;
/// The reading of a larger file may be taken for a hang.
constexpr uintmax_t kMaxSilentBytes = uintmax_t{4} << 30;

/// By a file's stamp and a digest of its path.
struct KnownStates {
  std::mutex mutex;
  std::map<std::string, std::string> kept, used;
};

KnownStates& known_states() {
  static auto* const known = new KnownStates;  // A thread may be reading while exit() runs.
  return *known;
}

std::optional<std::string> read_pieces(const fs::path& path, uintmax_t size) {
  if (size > kMaxSilentBytes) {
    write_log_line(LogLevel::info, fmt::format("reading the {} GiB of {}, to notice any change",
                                               size >> 30, path.string()));
  }
  std::ifstream file(path, std::ios::binary);
  std::string piece, state = std::to_string(size);
  for (uintmax_t offset = 0; offset < size; offset += kPieceBytes) {
    piece.resize(std::min(kPieceBytes, size - offset));
    if (!file.read(piece.data(), std::ssize(piece))) return std::nullopt;
    state += fmt::format(" {}", checksum(std::as_bytes(std::span(piece))));
  }
  return size > kMaxListedPieces * kPieceBytes ? std::to_string(digest_of_text(state)) : state;
}

}  // namespace

uint64_t digest_of_text(std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> bytes{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), bytes.data());
  uint64_t digest = 0;
  std::memcpy(&digest, bytes.data(), sizeof digest);
  return digest;
}

std::string size_and_time(const fs::path& file) {
  std::error_code error;
  return fmt::format("{} {}", fs::file_size(file, error),
                     fs::last_write_time(file, error).time_since_epoch().count());
}

std::string state_of_file(const fs::path& file, uintmax_t max_read_bytes) {
  std::error_code error;
  const uintmax_t size = fs::file_size(file, error);
  if (size > max_read_bytes) return size_and_time(file);
  std::string bytes(size + 1, '\0');  // Saved runs have digests of the bytes and a zero.
  std::ifstream(file, std::ios::binary).read(bytes.data(), std::streamsize(size));
  return std::to_string(digest_of_text(bytes));
}

std::string stamp_of(const fs::path& file) {
  // NFS asks its server for a file's times when the file is opened.
  const Descriptor opened(open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  struct statfs system {};
  if (!opened || fstat(opened.get(), &status) != 0 || fstatfs(opened.get(), &system) != 0)
    return "";
  // With FUSE, each host may make up its own numbers for the inodes.
  return fmt::format("{} {} {}.{} {}.{}", system.f_type == FUSE_SUPER_MAGIC ? 0 : status.st_ino,
                     status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

bool may_read(const fs::path& file, uintmax_t& network_bytes_left) {
  if (!is_on_network(file)) return true;
  std::error_code error;
  const uintmax_t size = fs::file_size(file, error);
  if (size > network_bytes_left) return false;
  network_bytes_left -= size;
  return true;
}

std::optional<std::string> state_of_bytes(const fs::path& file) {
  std::error_code error;
  const std::string stamp = stamp_of(file);
  const std::string key =
      fmt::format("{} {}", stamp, digest_of_text(fs::canonical(file, error).string()));
  const uintmax_t size = fs::file_size(file, error);
  if (error || stamp.empty()) return std::nullopt;
  KnownStates& known = known_states();
  const std::lock_guard lock(known.mutex);
  if (known.used.contains(key)) return known.used.at(key);
  std::optional<std::string> state =
      known.kept.contains(key) ? known.kept.at(key) : read_pieces(file, size);
  if (state) known.used[key] = *state;
  return state;
}

KeptStates::KeptStates(const fs::path& folder) : file_(folder / "launcher.checksums") {
  KnownStates& known = known_states();
  const std::lock_guard lock(known.mutex);
  std::ifstream lines(file_);
  for (std::string key, state; std::getline(lines, key) && std::getline(lines, state);)
    known.kept[key] = state;
}

KeptStates::~KeptStates() {
  KnownStates& known = known_states();
  const std::lock_guard lock(known.mutex);
  if (std::ranges::includes(known.kept, known.used)) return;
  try {
    std::string lines;
    for (const auto& [key, state] : known.used) lines += fmt::format("{}\n{}\n", key, state);
    replace_file(file_, lines, Durability::synced);
  } catch (const std::exception&) {
    // The disk is full, so the next launcher reads the files again.
  }
}

}  // namespace epocharray
