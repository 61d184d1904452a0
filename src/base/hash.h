#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace epocharray {

/// CRC32C, for everything that crosses a disk or the network. To continue a checksum over more
/// bytes, pass it as `so_far`.
uint32_t checksum(std::span<const std::byte> bytes, uint32_t so_far = 0);

/// Scatters a number's bits (the SplitMix64 finalizer). The same on every worker and in every run.
constexpr uint64_t scramble(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

}  // namespace epocharray
