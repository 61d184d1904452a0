// A block's *encoded form* is the form in which it crosses the network and lies on the disks: the
// block itself or, if it is shorter than that, the block compressed. A part of a block is sent
// likewise, as if it were a block of its own length.
//
// The checksums in messages and manifests are those of encoded blocks, so they can't show a fault
// in the codec. A compressed encoded block therefore also holds the checksum of the block that it
// was made from.
//
// The same block always gives the same encoded block, on any processor. Healing and `verify` rely
// on that, so a change to any of the codec's choices needs a new codec id. All of this is
// thread-safe.
#pragma once

#include <cstddef>
#include <span>

#include "base/buffer.h"

namespace epocharray {

/// Makes the encoded form of `block` at the start of `into`, which is one block long, and may be
/// `block`. It expands the result once as a check. If that does not give the block back, the
/// encoded block is the block itself, so a fault in the codec costs space but never data. Returns
/// the encoded block's length.
size_t compress(const std::byte* block, std::span<std::byte> into);
inline Buffer compress(const std::byte* block, const Buffer& into) {
  return into.first(compress(block, into.span()));
}

/// Whether these bytes have the form of an encoded block. It looks at no more than about 1 KiB of
/// them.
bool is_encoded_block(std::span<const std::byte> bytes, size_t block_bytes);

/// Turns the encoded block at the start of `block` into the block. Any bytes at all are safe. It
/// returns false if they are no encoded block, or if the result is not the block that was
/// compressed; `block` then holds nothing of use.
[[nodiscard]] bool expand(std::span<std::byte> block, size_t encoded_bytes);
/// The same for an encoded block that lies elsewhere, and stays as it is.
[[nodiscard]] bool expand(std::span<const std::byte> encoded, std::span<std::byte> block);

}  // namespace epocharray
