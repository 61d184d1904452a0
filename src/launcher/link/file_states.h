// Texts that change when a file does. All of this is thread-safe.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace epocharray {

/// A file up to this size is *small*: it is read whenever it is compared.
constexpr uintmax_t kMaxReadBytes = 1 << 20;
/// In place of kMaxReadBytes, for a program, which is often built again, or copied to each host.
constexpr uintmax_t kMaxProgramBytes = 128 << 20;
/// Of the large files on network file systems, a launcher reads so much in all. Every host's does.
constexpr uintmax_t kMaxNetworkBytes = 256 << 20;

uint64_t digest_of_text(std::string_view text);

std::string size_and_time(const std::filesystem::path& file);
/// A digest of the bytes of a file that has at most `max_read_bytes`, or else `size_and_time`.
std::string state_of_file(const std::filesystem::path& file, uintmax_t max_read_bytes);

/// The file's inode, size and both times, which no write keeps. `chmod` or a new link changes it
/// too, so it proves no edit. Empty if the file can't be opened.
std::string stamp_of(const std::filesystem::path& file);

/// Whether a large file is to be read: it is on a local disk, or fits into `network_bytes_left`.
bool may_read(const std::filesystem::path& file, uintmax_t& network_bytes_left);
/// Checksums of all of a large file. It is read again only once it has another stamp. Nothing if it
/// can't be read.
std::optional<std::string> state_of_bytes(const std::filesystem::path& file);

/// While it lives, `state_of_bytes` knows what the last launcher in `folder` has read. Then it
/// leaves there what this process has.
class KeptStates {
 public:
  explicit KeptStates(const std::filesystem::path& folder);
  KeptStates(const KeptStates&) = delete;
  KeptStates& operator=(const KeptStates&) = delete;
  ~KeptStates();

 private:
  std::filesystem::path file_;
};

}  // namespace epocharray
