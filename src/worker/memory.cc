#include "worker/memory.h"

#include <fmt/format.h>

#include <algorithm>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

constexpr uint64_t kFreeBookkeepingBytes = 1 << 20;

/// A smaller cache could not spare what follows, which then counts as the worker's own overhead.
constexpr uint64_t kLargeCacheBytes = 64 << 20;
/// The huge page for each direction through which blocks reach the disk.
constexpr uint64_t kDiskTransferBytes = 4 << 20;

/// Stacks and heaps, of the program's threads and of the I/O threads. One of each is overhead.
uint64_t threads_share(const Settings& settings) {
  constexpr uint64_t kBytesPerThread = 12 << 20;
  if (settings.cache_bytes < kLargeCacheBytes) return 0;
  return std::min((settings.threads - 1) * kBytesPerThread, settings.cache_bytes / 5);
}

uint64_t claims_share(const Settings& settings) {
  return settings.cache_bytes < kLargeCacheBytes ? 0 : settings.cache_bytes / 64;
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
  // With small blocks the cache's own tables would outgrow what a worker may use beside it.
  const uint64_t tables = settings.cache_bytes / block_bytes * Cache::kBookkeepingBytesPerFrame;
  const uint64_t others =
      tables - std::min(tables, kFreeBookkeepingBytes) + threads_share(settings) +
      claims_share(settings) + directory_share(settings, block_bytes) +
      (settings.cache_bytes < kLargeCacheBytes ? 0
                                               : kDiskTransferBytes * bounce_areas_for(settings));
  return (settings.cache_bytes - others) / block_bytes;
}

/// One part in `divisor` of the budget, but at most `most` blocks for every four I/O threads.
size_t share(const Settings& settings, uint32_t block_bytes, size_t divisor, size_t most) {
  const size_t fours = (io_threads_for(settings) + 3) / 4;
  return std::clamp<size_t>(budget_blocks(settings, block_bytes) / divisor, 1, most * fours);
}

/// The same for flushes, with `most` for each I/O thread after the first. On a busy network each
/// waits for tens of milliseconds, and many threads write faster than a few hundred blocks allow.
size_t flush_share(const Settings& settings, uint32_t block_bytes, size_t divisor, size_t most) {
  const size_t threads = std::max<size_t>(io_threads_for(settings), 2) - 1;
  return std::clamp<size_t>(budget_blocks(settings, block_bytes) / divisor, 1, most * threads);
}

}  // namespace

Memory::Memory(Context& context, uint32_t block_bytes, SharedMemory& shared, uint64_t process)
    : claim_bytes(context.settings.claim_bytes + claims_share(context.settings)),
      outgoing(context.loop, flush_share(context.settings, block_bytes, 32, 256), block_bytes),
      incoming(context.loop, flush_share(context.settings, block_bytes, 48, 128), block_bytes),
      merging(context.loop, share(context.settings, block_bytes, 64, 256), block_bytes),
      log_pages(context.loop, 1 + share(context.settings, block_bytes, 96, 128), block_bytes),
      bases(context.loop, share(context.settings, block_bytes, 96, 128), block_bytes),
      serving(context.loop, share(context.settings, block_bytes, 48, 256), block_bytes),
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

}  // namespace epocharray
