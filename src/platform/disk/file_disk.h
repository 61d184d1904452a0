// Implements `Disk`: files with direct I/O, through io_uring or a few threads.
#pragma once

#include <string>

#include "io/disk.h"
#include "platform/loop/real_loop.h"

namespace epocharray {

/// journal/disk-io.md has the measurements behind these.
struct FileDiskOptions {
  /// Each is used only where it works. EPOCHARRAY_NO_IO_URING in the environment forbids io_uring.
  /// That variable gains a way round a kernel whose io_uring misbehaves (not measured). It is off
  /// since threads move as many bytes, but take more CPU: 25 us to rewrite a block, against 18. Set
  /// it on such a kernel, or to test the threads (journal/disk-io.md).
  bool direct = true;
  bool io_uring = true;
  bool contiguous = true;   ///< Whether bytes in small pages go through a ContiguousArea.
  size_t bounce_areas = 1;  ///< How many of those there are for reads, and for writes.
  /// Reads under way at once on each I/O thread, and likewise writes. Further ones wait, and merge
  /// while they do.
  size_t depth = 16;
  /// Requests for neighbouring bytes become one system call, up to this size.
  uint64_t merge_bytes = 1 << 20;
  /// A disk serves what it has been handed in order, so a read waits for all writes under way.
  /// While the worker is reading, each I/O thread therefore keeps its writes to a window of bytes.
  /// The window shrinks while writes take longer than this, and otherwise grows.
  Duration target_write_time = std::chrono::milliseconds(8);
  /// Smaller writes would waste the disk's time. Beside reads, writes merge only up to this.
  uint64_t least_write_window_bytes = 384 << 10;
  /// A write that has waited this long ignores the window. The disk may be slow to answer because
  /// it is far away, or busy with other programs, and a small window would then starve the writes.
  Duration longest_write_delay = std::chrono::milliseconds(25);
};

/// Creates the folder if need be, private to its user, and locks it until the result is destroyed.
/// Call it, use the result and destroy it on the loop. Throws UsageError if the folder is in use.
/// Destroying it waits for the system calls under way, but not for long if the disk hangs.
std::unique_ptr<Disk> open_file_disk(RealLoop& loop, const std::string& folder,
                                     FileDiskOptions options = {});

}  // namespace epocharray
