// The inner loops of the codec. They treat a block as a table of 32-bit words. In an array of
// records, the table's columns are the records' fields. A *base* is subtracted from each word of a
// column, and only the bits that can then be set are kept. journal/compression.md has the
// measurements.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace epocharray::codec {

/// A row is a multiple of this many words long, so it may hold several records.
constexpr size_t kLanes = 8;
constexpr size_t kMaxColumns = 128;
/// A *tile* is this many rows. One bit of one column, taken from each of them, is a *plane*.
constexpr size_t kTileRows = 32;
constexpr size_t kWordBytes = sizeof(uint32_t);

struct Columns {
  uint32_t count = 0;
  std::array<uint32_t, kMaxColumns> bases{};
  /// The bits that are set in some word of the column, once its base has been subtracted.
  std::array<uint32_t, kMaxColumns> masks{};

  size_t tile_bytes() const { return kTileRows * count * kWordBytes; }
  /// The size of one packed tile, which has a plane for each bit that is set in `masks`.
  size_t packed_tile_bytes() const;
};

/// One set of the loops, compiled for some processors. All sets give the same results.
struct Kernels {
  /// Guesses the number of columns from the block's first few rows. Returns 0 if no number seems to
  /// save the fraction `least_saving` of the bytes.
  uint32_t (*guess_columns)(std::span<const std::byte> block, double least_saving);
  /// Fills in the bases and masks for `columns.count`.
  void (*measure)(const std::byte* block, size_t tiles, Columns& columns);
  /// Writes the tiles' planes back to back. `into` must have room for the unpacked tiles, and must
  /// not overlap `block`. The rest of that room, after the planes, may be overwritten.
  void (*pack)(const std::byte* block, size_t tiles, const Columns& columns, std::byte* into);
  /// Undoes `pack`. `planes` may equal `block`. It may read up to 32 bytes beyond the last plane.
  void (*unpack)(const std::byte* planes, size_t tiles, const Columns& columns, std::byte* block);
};

/// The sets that this processor can run: the portable one first, and the fastest last.
std::vector<Kernels> supported_kernels();
const Kernels& fastest_kernels();

}  // namespace epocharray::codec
