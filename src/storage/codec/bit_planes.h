// The loops of the codec. They take a block for a table of 32-bit words, whose columns, in an array
// of records, are the records' fields. Of each word they keep only the bits that can differ from
// its column's base. journal/compression.md has the measurements.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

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
  /// What the planes that `masks` name take, for one tile.
  size_t packed_tile_bytes() const;
};

/// One set of the loops, compiled for some processors. All sets give the same results.
struct Kernels {
  /// Guesses the length of a row from the block's first few. 0 if none seems to save
  /// `least_saving` of the bytes.
  uint32_t (*guess_columns)(std::span<const std::byte> block, double least_saving);
  /// Fills in the bases and masks for `columns.count`.
  void (*measure)(const std::byte* block, size_t tiles, Columns& columns);
  /// Writes the tiles' planes back to back. `into` has room for the whole tiles, and does
  /// not overlap `block`. What lies in that room after the planes is overwritten with anything.
  void (*pack)(const std::byte* block, size_t tiles, const Columns& columns, std::byte* into);
  /// Undoes that. `planes` may be `block`. It may read up to 32 bytes beyond the last plane.
  void (*unpack)(const std::byte* planes, size_t tiles, const Columns& columns, std::byte* block);
};

const Kernels& portable_kernels();
const Kernels& fastest_kernels();

}  // namespace epocharray::codec
