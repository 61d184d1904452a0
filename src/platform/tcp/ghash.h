// GCM's hash (NIST SP 800-38D), for processors that multiply two of its blocks at once. OpenSSL 3.0
// multiplies one at a time, which takes as long as copying the bytes through the kernel.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>

namespace epocharray::tcp {

using GcmBlock = std::array<std::byte, 16>;

/// The GHASH of `bytes` as additional data, with their length, and no ciphertext. Empty on other
/// processors. Its time depends only on that length.
std::optional<GcmBlock> try_wide_ghash(const GcmBlock& hash_key, std::span<const std::byte> bytes);

}  // namespace epocharray::tcp
