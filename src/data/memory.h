// How a worker's cache budget is divided.
#pragma once

#include "data/sharing/directory.h"
#include "data/view/write_buffers.h"
#include "data/write/flush_pace.h"
#include "io/context.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// The program can pin only the cache's frames. Each kind of transfer has a reserve of buffers of
/// its own. A transfer that holds a buffer waits only for reserves further down this list, so
/// workers with full caches can't deadlock.
struct Memory {
  /// Throws UsageError if the budget is too small. `process` is this worker's id in the ledger.
  Memory(Context& context, uint32_t block_bytes, SharedMemory& shared, uint64_t process);

  /// The store's metadata takes `bytes` of the heap at its peak. Beyond the first few MiB, the
  /// cache pays for that with frames whose memory it releases: up to a sixteenth of them, since a
  /// sort counts on the rest. Frames that are in use now are taken at a later call.
  void pay_for_metadata(uint64_t bytes, uint32_t block_bytes);

  const size_t claim_bytes;  ///< Heap for claim tables. The excess spills to the disk.
  BufferPool outgoing;       ///< Flushes of whole blocks, until both replicas have answered.
  BufferPool incoming;       ///< Peers' flushes, until they are staged or logged.
  BufferPool merging;        ///< Blocks that are being put together from parts, or read back.
  BufferPool log_pages;      ///< The PartLog, in which those parts wait.
  /// The present bytes of blocks that are being merged, blocks that are being rebuilt, and spilled
  /// claims.
  BufferPool bases;
  BufferPool serving;  ///< Replies to fetches.
  Cache cache;
  WriteBuffers write_buffers;
  FlushPace flush_pace;  ///< It limits how many frames may wait for `outgoing`.
  std::vector<Buffer> metadata_frames;
  /// Those that are lent and can't be recalled: to the program, and the `metadata_frames`.
  size_t scratch_frames = 0;
  SharedMemory& shared;
  /// What the machine's other workers may read. Empty if there are none, or sharing is off.
  std::optional<DirectoryWriter> directory;
};

/// The memory for each of the store's two tables for small accesses (Store::Options). The budget
/// pays for all but the first MiB of each.
uint64_t store_table_bytes(const Settings& settings);

}  // namespace epocharray
