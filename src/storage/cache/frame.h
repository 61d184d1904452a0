// What all parts of the cache call a frame.
#pragma once

#include <cstddef>
#include <cstdint>

namespace epocharray {

/// A frame's place in its cache. All that the cache knows of frames lies in arrays by this number.
using FrameIndex = uint32_t;
constexpr FrameIndex kNoFrame = ~FrameIndex{0};

constexpr size_t kCacheLineBytes = 64;

}  // namespace epocharray
