// The form in which parts of blocks travel, and in which they wait at their replicas.
//
// A *fragment* is a block's number, a length, and that many bytes of parts (codec/parts.h). The
// numbers are varints.
#pragma once

#include <string>
#include <string_view>

#include "storage/codec/parts.h"

namespace epocharray {

/// The most bytes of parts in one fragment. Fragments are never split, so they must be small
/// enough to fill a message or a page with little waste.
constexpr uint32_t max_fragment_bytes(uint32_t block_bytes) { return block_bytes / 4 - 16; }

struct Fragment {
  BlockId block{};
  std::string_view parts;
};

/// Appends as many fragments as it takes to hold `bytes` of the block. `contents` is the whole
/// block, uncompressed.
void append_fragments(std::string& out, BlockId block, const IntervalSet& bytes,
                      std::span<const std::byte> contents);

/// Cuts the first fragment off `bytes`. Throws Malformed.
Fragment take_fragment(std::string_view& bytes, uint32_t block_bytes);

}  // namespace epocharray
