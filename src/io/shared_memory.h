// The interface for reading the data of another worker on the same machine, without its help.
#pragma once

#include <memory>
#include <span>
#include <system_error>

#include "base/buffer.h"
#include "io/task.h"

namespace epocharray {

/// Read-only access to another process, which may change anything, stop or die at any instant. No
/// call here waits for that process, so whatever is read must be validated.
class Neighbour {
 public:
  virtual ~Neighbour() = default;

  /// The table that the neighbour got from `SharedMemory::create`. It stays mapped even if the
  /// neighbour dies.
  virtual std::span<const uint64_t> table() const = 0;
  /// Copies words of the table, without making their pages part of this process's resident set.
  virtual bool read_table(size_t first_word, std::span<uint64_t> into) = 0;
  /// Copies from its private memory. False if the process is gone, or the system forbids this.
  virtual Task<bool> read_memory(uint64_t address, std::span<std::byte> into) = 0;
  /// Reads from its file of blocks, as `Disk::start` does.
  virtual void read_blocks_file(uint64_t offset, Buffer into,
                                std::function<void(std::error_code)> done) = 0;
};

/// Each worker has one table, which only it writes. The table has no name in any file system, and
/// is freed when the last process that has it mapped ends.
class SharedMemory {
 public:
  virtual ~SharedMemory() = default;

  /// Makes this worker's table, full of zeros. Call it once. Empty if the system has no room.
  virtual std::span<uint64_t> create(size_t words) = 0;
  /// What the neighbours pass to `attach`. It is 0 while there is no table.
  virtual uint64_t handle() const = 0;
  /// Returns null if there is no such table, or no access to it. The result may also be the table
  /// of an unrelated process, so the caller must check its contents.
  virtual std::unique_ptr<Neighbour> attach(uint64_t handle) = 0;
};

}  // namespace epocharray
