#pragma once

#include <cstring>

#include "base/hash.h"
#include "storage/cache/cache.h"
#include "unit/io/manual_loop.h"

namespace epocharray {

/// Drives a cache as a worker does. A frame's first bytes name its block.
struct CacheUser {
  explicit CacheUser(size_t frames) : cache(loop, frames, sizeof(uint64_t)) {}

  static uint64_t contents(Cache::Pin pin) {
    uint64_t block = 0;
    std::memcpy(&block, pin.data, sizeof block);
    return block;
  }

  /// Null if no frame can be had.
  Cache::Entry* load(uint64_t block, Arrival arrival = Arrival::demand) {
    if (Cache::Entry* entry = cache.find(BlockId{block})) return entry;
    Buffer frame = cache.try_allocate();
    if (!frame) return nullptr;
    ++loads;
    std::memcpy(frame.data(), &block, sizeof block);
    Cache::Entry& entry = cache.insert(BlockId{block}, std::move(frame), arrival);
    cache.make_visible(entry);
    return &entry;
  }
  void prefetch(uint64_t block) { load(block, Arrival::prefetch); }

  Cache::Pin hold(uint64_t block) {
    const Cache::Pin pin = cache.try_pin(BlockId{block});
    return pin ? pin : cache.pin(*load(block));
  }

  /// Whether it was a hit.
  bool read(uint64_t block) {
    const uint64_t loads_before = loads;
    Cache::unpin(hold(block).count);
    return loads == loads_before;
  }

  ManualLoop loop;
  Cache cache;
  uint64_t loads = 0;
};

}  // namespace epocharray
