// The interface to the disk: a few files with fixed names in one worker's folder.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "base/buffer.h"

namespace epocharray {

/// Offsets, lengths and the addresses of buffers are all multiples of this.
constexpr uint64_t kPageBytes = 4096;

constexpr uint64_t round_up_to_page(uint64_t bytes) {
  return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
}

/// A file's place in the list that was given to `Disk::open`.
enum class FileId : uint8_t {};

/// Another worker's file, open for reading. Only the real disk has these (process_memory.h).
struct ForeignFile;

struct DiskRequest {
  enum class Kind {
    read,      ///< Fills `buffer` from `offset`. Holes, and what lies past the end, are zeros.
    write,     ///< Writes all of `buffer` at `offset`.
    sync,      ///< Makes durable every change to the file that had ended when this began.
    allocate,  ///< Sets aside space for `bytes` at `offset`, and extends the file to cover them.
    release,   ///< Gives the space of `bytes` at `offset` back to the file system.
    truncate,  ///< Cuts the file off at `offset`.
  };
  Kind kind = Kind::sync;
  FileId file{};
  uint64_t offset = 0;
  uint64_t bytes = 0;
  Buffer buffer;
  /// If set, a read is of this file, and not of `file`.
  std::shared_ptr<const ForeignFile> foreign_file;
  /// Space for blocks is refused well before the file system is full: see base/free_space.h.
  bool is_for_blocks = false;
};

/// Requests run concurrently, and end in any order, or never. After a power loss, any sector of a
/// change that was not synced may be either old or new. Destroying the Disk drops its callbacks.
class Disk {
 public:
  struct Opened {
    std::error_code error;
    std::vector<uint64_t> file_bytes;
  };

  struct FileState {
    uint64_t bytes = 0;
    uint64_t allocated_bytes = 0;
    friend bool operator==(const FileState&, const FileState&) = default;
  };
  struct Examined {
    std::error_code error;
    /// If not empty, a name that no longer leads to the file that was opened under it.
    std::string lost_name;
    std::vector<FileState> files;
    /// Grows whenever another program has written to one of the files, or has one open for writing.
    /// On some systems it grows only when that file is closed. Empty if the disk can't tell.
    std::optional<uint64_t> other_writers;
  };
  struct Hole {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  struct SetAside {
    std::string path;     ///< Where the old files are now. Empty if they were not moved.
    std::string trouble;  ///< If not empty, the disk is of no further use.
  };

  virtual ~Disk() = default;

  /// Opens the files, and durably creates those that are missing. Call it first. It may be called
  /// again, with the same names, when nothing is under way.
  virtual void open(std::vector<std::string> names, std::function<void(Opened)> done) = 0;

  /// Durably moves all files out of the way, in one step, and puts empty ones in their places. No
  /// write may be under way. `epoch` becomes part of the old files' path.
  virtual void set_aside(uint64_t epoch, std::function<void(SetAside)> done) = 0;

  /// A full file system, or one that has reached its quota, gives `std::errc::no_space_on_device`.
  /// The Disk does not limit the number of requests: the caller's supply of buffers does.
  virtual void start(DiskRequest request, std::function<void(std::error_code)> done) = 0;

  /// Looks at the names and sizes of the open files, which other programs may have changed.
  virtual void examine(std::function<void(Examined)> done) = 0;
  /// Lists the file's holes in ascending order. The last hole begins at or before the file's end,
  /// and has no end. Space that was allocated but never written may be listed too, and some file
  /// systems report only that last hole. This takes time in proportion to the file's size.
  virtual void find_holes(FileId file,
                          std::function<void(std::error_code, std::vector<Hole>)> done) = 0;
};

}  // namespace epocharray
