// The types and constants that all parts of the cache share.
#pragma once

#include <cstddef>
#include <cstdint>

namespace epocharray {

/// A frame's position in its cache. All per-frame state lies in arrays that are indexed by it.
using FrameIndex = uint32_t;
constexpr FrameIndex kNoFrame = ~FrameIndex{0};

constexpr size_t kCacheLineBytes = 64;

}  // namespace epocharray
