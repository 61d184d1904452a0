#include "data/memory.h"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>

#include "epocharray/errors.hpp"
#include "io/tls_budget.h"

namespace epocharray {
namespace {

constexpr uint64_t kFreeBookkeepingBytes = 1 << 20;
constexpr uint64_t kFreeMetadataBytes = 2 << 20;
constexpr size_t kCacheOverMetadata = 16;

/// From this size up, the budget also pays for disk transfers, threads, claims and the directory. A
/// smaller cache has no bounce areas, and the rest counts as overhead outside its budget.
constexpr uint64_t kLargeCacheBytes = 64 << 20;
/// Blocks pass to and from the disk through a bounce area, with a huge page for each direction.
constexpr uint64_t kDiskTransferBytes = 4 << 20;

/// The stacks and heaps of the program's threads and the I/O threads. The first thread of each kind
/// counts as overhead outside the budget.
uint64_t threads_share(const Settings& settings) {
  constexpr uint64_t kBytesPerThread = 12 << 20;
  if (settings.cache_bytes < kLargeCacheBytes) return 0;
  return std::min((settings.threads - 1) * kBytesPerThread, settings.cache_bytes / 5);
}

uint64_t claims_share(const Settings& settings) {
  return settings.cache_bytes < kLargeCacheBytes ? 0 : settings.cache_bytes / 64;
}

/// The claims' tables and the Outbox take this much outside the budget, and the heap's holes add
/// half as much again. That must not dwarf a tiny cache.
uint64_t unpaid_claim_bytes(const Settings& settings) {
  constexpr uint64_t kLeastBytes = 3 << 19;
  return std::min(settings.claim_bytes, std::max(kLeastBytes, settings.cache_bytes / 4));
}

/// Each row of the directory describes one extent in 512 bytes.
constexpr uint64_t kCacheBytesPerDirectoryRow = 64 << 10;
constexpr uint64_t kLeastDirectoryRows = 256;

std::optional<DirectoryShape> directory_shape(const Settings& settings, uint32_t block_bytes) {
  if (!settings.machine_sharing || settings.expected_workers <= settings.expected_machines)
    return {};
  return DirectoryShape::for_room(
      settings.cache_bytes / block_bytes,
      std::max(settings.cache_bytes / kCacheBytesPerDirectoryRow, kLeastDirectoryRows));
}

uint64_t directory_share(const Settings& settings, uint32_t block_bytes) {
  const std::optional<DirectoryShape> shape = directory_shape(settings, block_bytes);
  return shape && settings.cache_bytes >= kLargeCacheBytes ? shape->words() * sizeof(uint64_t) : 0;
}

size_t budget_blocks(const Settings& settings, uint32_t block_bytes) {
  if (settings.cache_bytes / block_bytes < kMinCacheBlocks) {
    throw UsageError(fmt::format("a cache of {} bytes is too small: it must hold {} blocks of {}",
                                 settings.cache_bytes, kMinCacheBlocks, block_bytes));
  }
  // With small blocks, the cache's bookkeeping would exceed the overhead that a worker may use
  // outside the budget. So the budget pays for all but the first MiB of it.
  const uint64_t tables = settings.cache_bytes / block_bytes * Cache::kBookkeepingBytesPerFrame;
  const uint64_t others =
      tables - std::min(tables, kFreeBookkeepingBytes) + threads_share(settings) +
      2 * (store_table_bytes(settings) - kFreeBookkeepingBytes) + claims_share(settings) +
      directory_share(settings, block_bytes) + TlsBudget(settings).cache_bytes() +
      (settings.cache_bytes < kLargeCacheBytes ? 0
                                               : kDiskTransferBytes * bounce_areas_for(settings));
  return (settings.cache_bytes - others) / block_bytes;
}

/// With these divisors a cache of 128 MB has outgoing buffers for two extents, so that one extent
/// can be sent while the other waits for its acknowledgement.
size_t outgoing_divisor(const Settings& settings) {
  return settings.cache_bytes < kLargeCacheBytes ? 32 : 27;
}

/// How the limit of a reserve grows with the I/O threads. On a busy network each flush waits for
/// tens of milliseconds, and many threads write faster than a few hundred blocks allow.
enum class Per { four_threads, further_thread };

/// Makes a reserve of 1/`divisor` of the budget, plus `extra` blocks. The share is capped at `most`
/// blocks for every four I/O threads, or for each I/O thread after the first, as `per` says.
BufferPool reserve(Context& context, uint32_t block_bytes, size_t divisor, size_t most, Per per,
                   size_t extra = 0) {
  const size_t threads = io_threads_for(context.settings);
  most *= per == Per::four_threads ? (threads + 3) / 4 : std::max<size_t>(threads, 2) - 1;
  const size_t share = budget_blocks(context.settings, block_bytes) / divisor;
  return {context.loop, extra + std::clamp<size_t>(share, 1, most), block_bytes};
}

}  // namespace

uint64_t store_table_bytes(const Settings& settings) {
  return std::max(kFreeBookkeepingBytes, settings.cache_bytes / 128);
}

Memory::Memory(Context& context, uint32_t block_bytes, SharedMemory& shared, uint64_t process)
    : claim_bytes(unpaid_claim_bytes(context.settings) + claims_share(context.settings)),
      outgoing(reserve(context, block_bytes, outgoing_divisor(context.settings), 256,
                       Per::further_thread)),
      incoming(reserve(context, block_bytes, 48, 128, Per::further_thread)),
      merging(reserve(context, block_bytes, 64, 256, Per::four_threads)),
      log_pages(reserve(context, block_bytes, 96, 128, Per::four_threads, 1)),
      bases(reserve(context, block_bytes, 96, 128, Per::four_threads)),
      serving(reserve(context, block_bytes, 48, 256, Per::four_threads)),
      cache(context.loop,
            budget_blocks(context.settings, block_bytes) - outgoing.count() - incoming.count() -
                merging.count() - log_pages.count() - bases.count() - serving.count(),
            block_bytes),
      write_buffers(context.loop, cache, block_bytes),
      shared(shared) {
  const std::optional<DirectoryShape> shape = directory_shape(context.settings, block_bytes);
  const std::span<uint64_t> table = shape ? shared.create(shape->words()) : std::span<uint64_t>();
  if (table.empty()) return;
  directory.emplace(table, *shape, process);
  cache.watch_changes([this](BlockId block) { directory->remove_frame(block); });
}

void Memory::pay_for_metadata(uint64_t bytes, uint32_t block_bytes) {
  const size_t due = std::min<size_t>((bytes - std::min(bytes, kFreeMetadataBytes)) / block_bytes,
                                      cache.frames() / kCacheOverMetadata);
  const size_t paid = metadata_frames.size();
  // The need rises and falls with each sync, so frames come back only once it has halved.
  if (2 * due < paid) {
    malloc_trim(0);
    metadata_frames.resize(due);
  } else if (due > paid) {
    std::ranges::move(cache.try_allocate_from_end(due - paid), std::back_inserter(metadata_frames));
    while (metadata_frames.size() < due) {
      Buffer frame = cache.try_allocate();
      if (!frame) break;
      metadata_frames.push_back(std::move(frame));
    }
    cache.release_memory(std::span(metadata_frames).subspan(paid));
  }
  scratch_frames = scratch_frames - paid + metadata_frames.size();
}

}  // namespace epocharray
