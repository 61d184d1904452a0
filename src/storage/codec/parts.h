// Some bytes of a block, as they travel to its replicas and lie in its deltas.
//
// A *part* is an offset in a block, a size, and that many bytes. The numbers are varints. Parts
// apply in their order, so those of one block can be joined by putting them back to back.
#pragma once

#include <cstring>
#include <span>
#include <string>
#include <string_view>

#include "base/interval_set.h"
#include "base/varint.h"

namespace epocharray {

inline void append_part(std::string& out, Interval bytes, std::span<const std::byte> block) {
  append_varint(out, bytes.begin);
  append_varint(out, bytes.size());
  out.append(reinterpret_cast<const char*>(block.data()) + bytes.begin, bytes.size());
}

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

/// Copies the parts into the block. Throws Malformed.
inline void apply_parts(std::string_view parts, std::span<std::byte> block) {
  for_each_part(parts, static_cast<uint32_t>(block.size()),
                [&](uint32_t offset, std::string_view bytes) {
                  std::memcpy(block.data() + offset, bytes.data(), bytes.size());
                });
}

}  // namespace epocharray
