// Reading many small pieces with as few requests as there are blocks among them.
#pragma once

#include <vector>

#include "view/view.h"

namespace epocharray {

/// Some bytes of a block, and where they are wanted.
struct WantedBytes {
  BlockId block{};
  Interval bytes;
  std::byte* into = nullptr;
};

/// Copies them all, `window` blocks at a time. Pieces that touch travel together.
Task<> read_scattered(Loop& loop, View& view, std::vector<WantedBytes> wanted, uint32_t block_bytes,
                      size_t window);

}  // namespace epocharray
