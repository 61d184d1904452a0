// Small, blocking file operations, for the launcher and the ledger. Never call them on a worker's
// loop. They throw std::system_error, naming the path.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace epocharray {

/// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  explicit operator bool() const { return number_ >= 0; }
  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_;
};

[[noreturn]] void throw_errno(std::string_view action, const std::filesystem::path& path);

/// Whether `path` still names the file or folder that `opened` refers to.
bool is_open_as(const Descriptor& opened, const std::filesystem::path& path);

/// Writes all of `bytes`. False, with errno set, if it can't.
bool write_all(int descriptor, std::string_view bytes);

/// Nothing if there is no such file.
std::optional<std::string> read_file(const std::filesystem::path& path);

enum class Durability { cached, synced };

/// Makes a new file that only its user can read, in place of any file or link of that name. With
/// `synced` its bytes are durable. Its name is durable only after `sync_folder`.
void write_file(const std::filesystem::path& path, std::string_view bytes, Durability durability);

/// Readers see the old bytes or the new, never a mixture. With `synced` the name is durable too.
void replace_file(const std::filesystem::path& path, std::string_view bytes, Durability durability);

/// Has the kernel read the file from the medium again. Its cache may hold pages that have rotted
/// there since, or that a failed sync never wrote, and some file systems use it despite O_DIRECT.
void forget_cached_pages(int descriptor);
/// Sets O_DIRECT on a file that is open for reading. False if its file system has no direct I/O.
bool try_direct_io(int descriptor);

void sync_folder(const std::filesystem::path& folder);

/// Durably makes whatever is missing of the path, closed to other users.
void make_private_folder(const std::filesystem::path& folder);

/// Durably removes a folder, if it is there. An interruption leaves all of it under its name, or
/// none.
void erase_folder(const std::filesystem::path& folder);

/// A text that stays the same for the life of a file or folder, but differs for any copy of it. It
/// includes the creation time, because inode numbers are reused.
std::string identity_of(const std::filesystem::path& path);

}  // namespace epocharray
