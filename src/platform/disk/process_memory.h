// The real form of the shared-memory seam: a memfd, which neighbours open through /proc, and
// process_vm_readv. Caches thus stay private memory, and count toward only their owner's size.
#pragma once

#include <filesystem>

#include "io/disk.h"
#include "io/shared_memory.h"

namespace epocharray {

/// `blocks_file` is this worker's. Reads of the neighbours' files share the queue of `disk`, which
/// must be a file disk, and must outlive the result and its neighbours.
std::unique_ptr<SharedMemory> open_process_memory(Loop& loop, Disk& disk,
                                                  const std::filesystem::path& blocks_file);

}  // namespace epocharray
