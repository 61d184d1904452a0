// The form in which parts of blocks travel, and in which they wait at their replicas.
//
// A *part* is an offset in a block, a size, and that many bytes. A *fragment* is a block's number,
// a length, and that many bytes of parts. All numbers are varints. Parts apply in their order, so
// those of one block can be joined by putting them back to back.
#pragma once

#include <string>
#include <string_view>

#include "base/interval_set.h"
#include "base/varint.h"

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

/// Calls `visit(offset, bytes)` for each part. Throws Malformed.
template <class Visitor>
void for_each_part(std::string_view parts, uint32_t block_bytes, const Visitor& visit) {
  while (!parts.empty()) {
    const uint64_t offset = take_varint(parts);
    const uint64_t size = take_varint(parts);
    if (size > parts.size() || offset > block_bytes || size > block_bytes - offset) {
      throw Malformed("part of a block");
    }
    visit(static_cast<uint32_t>(offset), parts.substr(0, size));
    parts.remove_prefix(size);
  }
}

/// Copies the parts into the block.
void apply_parts(std::string_view parts, std::span<std::byte> block);

}  // namespace epocharray
