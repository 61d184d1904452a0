// The interface to a folder that all hosts can reach, such as one on NFS or Lustre.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "io/task.h"

namespace epocharray {

/// Whether this host's cache may answer a read. It hides damage on the disk.
enum class Caching { allowed, bypassed };

/// An open file. Its tasks are like SharedFolder's. Nothing needs to be aligned.
class SharedFile {
 public:
  virtual ~SharedFile() = default;

  /// As of its opening.
  virtual uint64_t bytes() const = 0;
  /// Returns how many bytes it has read. Only the file's end makes them fewer than `into` holds.
  virtual Task<size_t> read(uint64_t offset, Buffer into) = 0;
  virtual Task<> write(uint64_t offset, Buffer bytes) = 0;
  /// Makes durable the file's name, and every write that had ended when this began.
  virtual Task<> sync() = 0;
};

/// Tasks may run side by side, and throw std::system_error, naming the path. The operation of a
/// cancelled task may still take effect, at any later time. The folder itself is never made here,
/// so one that has vanished gives an error.
class SharedFolder {
 public:
  virtual ~SharedFolder() = default;

  /// For messages.
  virtual std::string path() const = 0;
  /// In no order. A name that comes or goes meanwhile may be left out.
  virtual Task<std::vector<std::string>> list() = 0;
  /// For reading. Null if there is no such file.
  virtual Task<std::unique_ptr<SharedFile>> open(std::string name, Caching caching) = 0;
  Task<std::unique_ptr<SharedFile>> open(std::string name) {
    return open(std::move(name), Caching::allowed);
  }
  /// For writing. It is an error if the name exists.
  virtual Task<std::unique_ptr<SharedFile>> create(std::string name) = 0;
  /// Durably gives a file another name, unless that exists. Of all hosts that try one name, only
  /// one gets true.
  virtual Task<bool> rename_if_free(std::string from, std::string to) = 0;
  /// Durably removes those of the files that exist.
  virtual Task<> remove(std::vector<std::string> names) = 0;
};

}  // namespace epocharray
