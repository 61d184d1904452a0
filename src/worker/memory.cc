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

uint64_t claims_share(const Settings& settings) {
  return settings.cache_bytes < kLargeCacheBytes ? 0 : settings.cache_bytes / 64;
}

size_t budget_blocks(const Settings& settings, uint32_t block_bytes) {
  if (settings.cache_bytes / block_bytes < kMinCacheBlocks) {
    throw UsageError(fmt::format("a cache of {} bytes is too small: it must hold {} blocks of {}",
                                 settings.cache_bytes, kMinCacheBlocks, block_bytes));
  }
  // With small blocks the cache's own tables would outgrow what a worker may use beside it.
  const uint64_t tables = settings.cache_bytes / block_bytes * Cache::kBookkeepingBytesPerFrame;
  const uint64_t others = tables - std::min(tables, kFreeBookkeepingBytes) +
                          claims_share(settings) +
                          (settings.cache_bytes < kLargeCacheBytes ? 0 : kDiskTransferBytes);
  return (settings.cache_bytes - others) / block_bytes;
}

/// One part in `divisor` of the budget, but at most `most` blocks.
size_t share(const Settings& settings, uint32_t block_bytes, size_t divisor, size_t most) {
  return std::clamp<size_t>(budget_blocks(settings, block_bytes) / divisor, 1, most);
}

}  // namespace

Memory::Memory(Context& context, uint32_t block_bytes)
    : claim_bytes(context.settings.claim_bytes + claims_share(context.settings)),
      outgoing(context.loop, share(context.settings, block_bytes, 32, 256), block_bytes),
      overlays(context.loop, share(context.settings, block_bytes, 512, 16), block_bytes),
      incoming(context.loop, share(context.settings, block_bytes, 48, 128), block_bytes),
      merging(context.loop, share(context.settings, block_bytes, 64, 256), block_bytes),
      segments(context.loop, 1 + share(context.settings, block_bytes, 96, 128), block_bytes),
      bases(context.loop, share(context.settings, block_bytes, 96, 128), block_bytes),
      serving(context.loop, share(context.settings, block_bytes, 48, 256), block_bytes),
      cache(context.loop,
            budget_blocks(context.settings, block_bytes) - outgoing.count() - overlays.count() -
                incoming.count() - merging.count() - segments.count() - bases.count() -
                serving.count(),
            block_bytes),
      write_buffers(context.loop, cache, block_bytes) {}

}  // namespace epocharray
