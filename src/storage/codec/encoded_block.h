// An *encoded block* is the form in which a block crosses the network and lies on the disks. If it
// is as long as a block, it is the block itself. If it is shorter, it is the block compressed. A
// part of a block is sent in the same way, as if it were a block of its own length.
//
// The checksums in messages and manifests cover encoded blocks, so they can't reveal a fault in the
// codec. A compressed block therefore also holds the checksum of the original block.
//
// A block always has the same encoding, on any processor. Healing and `verify` rely on that, so a
// change to any of the codec's choices needs a new codec id. All functions here are thread-safe.
#pragma once

#include <cstddef>
#include <span>

#include "base/buffer.h"
#include "base/interval_set.h"

namespace epocharray {

/// Encodes `block` at the start of `into`, and returns the encoded length. `into` is one block
/// long, and may be `block`. The result is expanded once as a check. If that does not give the
/// block back, the block is left uncompressed, so a fault in the codec costs space but never data.
size_t compress(const std::byte* block, std::span<std::byte> into);
inline Buffer compress(const std::byte* block, const Buffer& into) {
  return into.first(compress(block, into.span()));
}

/// Whether these bytes have the form of an encoded block. It looks at no more than about 1 KiB of
/// them.
bool is_encoded_block(std::span<const std::byte> bytes, size_t block_bytes);

/// Expands the encoded block at the start of `block`, in place. It is safe on any input. It returns
/// false if the input is not an encoded block, or if the result is not the block that was
/// compressed. `block` then holds nothing of use.
[[nodiscard]] bool expand(std::span<std::byte> block, size_t encoded_bytes);
/// Like the above, for an encoded block that lies elsewhere and is left unchanged.
[[nodiscard]] bool expand(std::span<const std::byte> encoded, std::span<std::byte> block);

// ---- Expanding only some bytes of a block

/// A longer description would take too much memory for each block. The tail is then just the
/// trailer, and the description is read with the tiles.
constexpr size_t kLongestTailBytes = 136;
constexpr size_t kTrailerBytes = 8;

/// The last few words of an encoded block, which tell where any of its bytes lie. A block that is
/// not compressed needs none. This looks at only the last `kTrailerBytes`.
std::span<const std::byte> tail_of(std::span<const std::byte> encoded, size_t block_bytes);

/// What is known of an encoded block before any of it is read.
struct Outline {
  size_t block_bytes = 0;
  size_t encoded_bytes = 0;
  std::span<const std::byte> tail;  ///< From `tail_of`.
};

/// The bytes of the encoded block that `expand_part` needs for the `wanted` bytes of the block.
IntervalSet encoded_bytes_for(const IntervalSet& wanted, const Outline& outline);
/// Like `expand` in place, given only those bytes, each at its own offset in `block`. Afterwards
/// only the `wanted` bytes are valid. The original's checksum can't be compared here, but
/// `compress` has done that.
[[nodiscard]] bool expand_part(std::span<std::byte> block, const IntervalSet& wanted,
                               const Outline& outline);

}  // namespace epocharray
