// Implements `SharedMemory`. A worker's table is a memfd, which its neighbours open through /proc.
// They read its cache with process_vm_readv, so a cache stays private memory, and counts only
// toward its owner's resident size.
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
