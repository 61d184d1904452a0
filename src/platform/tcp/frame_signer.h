#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace epocharray::tcp {

using Digest = std::array<unsigned char, 32>;
using Tag = std::array<std::byte, 16>;

/// Makes the tags that authenticate the frames of one direction of one connection. A tag is an
/// AES-GMAC whose nonce is the frame's position in the stream. So without the key, nobody can add,
/// alter, repeat, reorder or leave out a frame unnoticed. Any thread may use it.
struct FrameSigner {
  /// A frame's payload has a tag of its own, because its reader must trust the head before it
  /// places the payload, and may skip the payload.
  Tag head_tag(uint64_t position, std::span<const std::byte> header,
               std::span<const std::byte> head) const;
  Tag payload_tag(uint64_t position, std::span<const std::byte> payload) const;

  Digest key{};
  /// False under TLS, which authenticates every byte anyway. All tags are then zeros.
  bool is_needed = true;
};

/// Takes the same time wherever they differ.
bool are_equal(const Tag& a, const Tag& b);

/// Those of one end of a connection.
struct FrameSigners {
  FrameSigner sending;
  FrameSigner receiving;
};

}  // namespace epocharray::tcp
