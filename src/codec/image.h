// A block's *image* is the form in which it crosses the network and lies on the disks: the block
// itself or, if it is shorter than that, the block compressed. Checksums are those of images.
// A part of a block is sent likewise, as if it were a block of its own length.
// The same block always gives the same image, on any processor. Healing and `verify` rely on that,
// so changing any choice of the codec's changes the disk format. Nothing here keeps any state.
#pragma once

#include <cstddef>
#include <span>

#include "base/buffer.h"

namespace epocharray {

/// Makes the image of `block` at the start of `into`, which is one block long, and may be `block`.
Buffer compress(const std::byte* block, const Buffer& into);

/// Whether `expand` would accept these bytes. It looks at no more than about 1 KiB of them.
bool is_image(std::span<const std::byte> bytes, size_t block_bytes);

/// Turns the image at the start of `block` into the block. Any bytes at all are safe: if they are
/// no image, it returns false and changes nothing.
[[nodiscard]] bool expand(std::span<std::byte> block, size_t image_bytes);

}  // namespace epocharray
