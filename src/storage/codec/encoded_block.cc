// A compressed block is, in this order:
//   the planes of each whole tile
//   the bytes after the last whole tile, as they are
//   a base for each column and a mask for each column: a word each
//   the trailer
// The description comes last so that no section starts later in the compressed block than in the
// original. That allows a block to be expanded in place.
#include "storage/codec/encoded_block.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "storage/codec/bit_planes.h"

namespace epocharray {
namespace {

using codec::Columns;
using codec::kWordBytes;

static_assert(std::endian::native == std::endian::little);

/// A smaller saving would not pay for expanding the block at every load.
constexpr double kLeastSaving = 1.0 / 8;

enum class CodecId : uint16_t { bit_planes = 1 };

/// The end of a compressed block. Any other codec must keep its id in the same last two bytes.
struct Trailer {
  uint32_t block_checksum = 0;
  uint16_t columns = 0;
  CodecId codec = CodecId::bit_planes;
};
static_assert(sizeof(Trailer) == kTrailerBytes);

struct Description {
  Columns columns;
  uint32_t block_checksum = 0;
};

/// Where the sections of a compressed block lie.
struct Shape {
  Shape(const Columns& columns, size_t block_bytes)
      : tiles(block_bytes / columns.tile_bytes()),
        rest_bytes(block_bytes % columns.tile_bytes()),
        rest_offset(tiles * columns.packed_tile_bytes()),
        encoded_bytes(rest_offset + rest_bytes + description_bytes(columns.count)) {}

  static size_t description_bytes(size_t columns) {
    return 2 * columns * kWordBytes + sizeof(Trailer);
  }

  size_t tiles;
  size_t rest_bytes;
  size_t rest_offset;
  size_t encoded_bytes;
};

void write_description(const Description& description, void* into) {
  const Columns& columns = description.columns;
  const Trailer trailer{description.block_checksum, static_cast<uint16_t>(columns.count)};
  into = mempcpy(into, columns.bases.data(), columns.count * kWordBytes);
  into = mempcpy(into, columns.masks.data(), columns.count * kWordBytes);
  std::memcpy(into, &trailer, sizeof trailer);
}

/// Empty unless `encoded` ends as a compressed block does, and has room for its description.
std::optional<Trailer> read_trailer(std::span<const std::byte> encoded, size_t block_bytes) {
  Trailer trailer;
  if (encoded.size() < sizeof trailer || encoded.size() >= block_bytes) return std::nullopt;
  std::memcpy(&trailer, encoded.last(sizeof trailer).data(), sizeof trailer);
  if (trailer.codec != CodecId::bit_planes || trailer.columns == 0 ||
      trailer.columns % codec::kLanes != 0 || trailer.columns > codec::kMaxColumns ||
      encoded.size() < Shape::description_bytes(trailer.columns)) {
    return std::nullopt;
  }
  return trailer;
}

/// Empty unless `encoded` is a compressed block whose description accounts for every byte.
std::optional<Description> read_description(std::span<const std::byte> encoded,
                                            size_t block_bytes) {
  const std::optional<Trailer> trailer = read_trailer(encoded, block_bytes);
  if (!trailer) return std::nullopt;
  Description description{{trailer->columns}, trailer->block_checksum};
  Columns& columns = description.columns;
  const std::byte* bases = encoded.last(Shape::description_bytes(columns.count)).data();
  const size_t list_bytes = columns.count * kWordBytes;
  std::memcpy(columns.bases.data(), bases, list_bytes);
  std::memcpy(columns.masks.data(), bases + list_bytes, list_bytes);
  if (Shape(columns, block_bytes).encoded_bytes != encoded.size()) return std::nullopt;
  return description;
}

/// Empty if the block is not worth compressing.
std::optional<Columns> describe(std::span<const std::byte> block) {
  const uint32_t count = codec::fastest_kernels().guess_columns(block, kLeastSaving);
  if (count == 0) return std::nullopt;
  Columns columns{count};
  codec::fastest_kernels().measure(block.data(), block.size() / columns.tile_bytes(), columns);
  const auto most_bytes =
      static_cast<size_t>(static_cast<double>(block.size()) * (1 - kLeastSaving));
  if (Shape(columns, block.size()).encoded_bytes > most_bytes) return std::nullopt;
  return columns;
}

/// Returns the encoded block, which lies at the start of `into`.
std::span<std::byte> pack(std::span<const std::byte> block, const Columns& columns,
                          std::span<std::byte> into) {
  const Description description{columns, checksum(block)};
  const Shape shape(columns, block.size());
  codec::fastest_kernels().pack(block.data(), shape.tiles, columns, into.data());
  std::byte* rest = into.data() + shape.rest_offset;
  std::memcpy(rest, block.last(shape.rest_bytes).data(), shape.rest_bytes);
  write_description(description, rest + shape.rest_bytes);
  return into.first(shape.encoded_bytes);
}

/// Room that the calling thread keeps from one block to the next.
std::span<std::byte> scratch(size_t bytes) {
  thread_local std::vector<std::byte> memory;
  if (memory.size() < bytes) memory.resize(bytes);
  return {memory.data(), bytes};
}

/// Returns the length of the compressed block in `into`, or nothing if the block is to stay
/// uncompressed. In place, the block is overwritten only once the result is known to be good.
std::optional<size_t> try_to_compress(std::span<const std::byte> block, std::span<std::byte> into) {
  const std::optional<Columns> columns = describe(block);
  if (!columns) return std::nullopt;
  const bool is_in_place = block.data() == into.data();
  const std::span<std::byte> room = scratch(block.size() * (is_in_place ? 2 : 1));
  const std::span<std::byte> encoded =
      pack(block, *columns, is_in_place ? room.last(block.size()) : into);
  if (!expand(encoded, room.first(block.size()))) return std::nullopt;
  if (is_in_place) std::memcpy(into.data(), encoded.data(), encoded.size());
  return encoded.size();
}

static_assert(kLongestTailBytes == 2 * 16 * kWordBytes + sizeof(Trailer));

size_t column_count(std::span<const std::byte> tail) {
  Trailer trailer;
  std::memcpy(&trailer, tail.last(sizeof trailer).data(), sizeof trailer);
  return trailer.columns;
}

/// Where the tiles of a compressed block lie. All are packed to one size, so its outline tells.
/// The bytes after the last whole tile count as one more tile.
struct Tiling {
  explicit Tiling(const Outline& outline)
      : tile_bytes(codec::kTileRows * column_count(outline.tail) * kWordBytes),
        tiles(outline.block_bytes / tile_bytes),
        end(outline.encoded_bytes - Shape::description_bytes(column_count(outline.tail))),
        packed_bytes((end - outline.block_bytes % tile_bytes) / tiles) {}

  /// The numbers of the tiles that hold these bytes of the block.
  IntervalSet tiles_of(const IntervalSet& bytes) const {
    IntervalSet numbers;
    for (const Interval interval : bytes) {
      numbers.add({static_cast<uint32_t>(interval.begin / tile_bytes),
                   static_cast<uint32_t>((interval.end - 1) / tile_bytes + 1)});
    }
    return numbers;
  }

  Interval packed(Interval numbers) const {
    return {static_cast<uint32_t>(numbers.begin * packed_bytes),
            static_cast<uint32_t>(numbers.end > tiles ? end : numbers.end * packed_bytes)};
  }

  size_t tile_bytes;
  size_t tiles;
  size_t end;  ///< Where the description begins.
  size_t packed_bytes;
};

}  // namespace

size_t compress(const std::byte* block, std::span<std::byte> into) {
  if (const auto bytes = try_to_compress({block, into.size()}, into)) return *bytes;
  if (block != into.data()) std::memcpy(into.data(), block, into.size());
  return into.size();
}

bool is_encoded_block(std::span<const std::byte> bytes, size_t block_bytes) {
  return bytes.size() == block_bytes || read_description(bytes, block_bytes).has_value();
}

bool expand(std::span<std::byte> block, size_t encoded_bytes) {
  return encoded_bytes <= block.size() && expand(block.first(encoded_bytes), block);
}

bool expand(std::span<const std::byte> encoded, std::span<std::byte> block) {
  if (encoded.size() == block.size()) {
    if (encoded.data() != block.data()) std::memcpy(block.data(), encoded.data(), encoded.size());
    return true;
  }
  const std::optional<Description> description = read_description(encoded, block.size());
  if (!description) return false;
  const Shape shape(description->columns, block.size());
  std::memmove(block.last(shape.rest_bytes).data(), encoded.data() + shape.rest_offset,
               shape.rest_bytes);
  codec::fastest_kernels().unpack(encoded.data(), shape.tiles, description->columns, block.data());
  return checksum(block) == description->block_checksum;
}

std::span<const std::byte> tail_of(std::span<const std::byte> encoded, size_t block_bytes) {
  const std::optional<Trailer> trailer = read_trailer(encoded, block_bytes);
  if (!trailer) return {};
  const size_t bytes = Shape::description_bytes(trailer->columns);
  const size_t tile_bytes = codec::kTileRows * trailer->columns * kWordBytes;
  if (tile_bytes > block_bytes || encoded.size() < bytes + block_bytes % tile_bytes) return {};
  return encoded.last(bytes <= kLongestTailBytes ? bytes : sizeof(Trailer));
}

IntervalSet encoded_bytes_for(const IntervalSet& wanted, const Outline& outline) {
  if (outline.encoded_bytes == outline.block_bytes) return wanted;
  if (outline.tail.empty()) return {};
  const Tiling tiling(outline);
  IntervalSet needed;
  for (const Interval numbers : tiling.tiles_of(wanted)) {
    if (const Interval packed = tiling.packed(numbers); packed.size() > 0) needed.add(packed);
  }
  if (const size_t tail = outline.encoded_bytes - outline.tail.size(); tail > tiling.end) {
    needed.add({static_cast<uint32_t>(tiling.end), static_cast<uint32_t>(tail)});
  }
  return needed;
}

bool expand_part(std::span<std::byte> block, const IntervalSet& wanted, const Outline& outline) {
  if (outline.encoded_bytes == block.size()) return true;
  if (outline.tail.empty()) return false;
  const std::span<std::byte> encoded = block.first(outline.encoded_bytes);
  std::ranges::copy(outline.tail, encoded.last(outline.tail.size()).begin());
  const std::optional<Description> description = read_description(encoded, block.size());
  if (!description) return false;
  const Tiling tiling(outline);
  const IntervalSet runs = tiling.tiles_of(wanted);
  // Tiles move toward the end of the block, so the last goes first.
  for (size_t left = runs.count(); left > 0; --left) {
    const Interval run = runs.begin()[left - 1];
    const Interval packed = tiling.packed(run);
    const std::span<std::byte> copy = scratch(packed.size() + codec::kLanes * kWordBytes);
    std::memcpy(copy.data(), block.data() + packed.begin, packed.size());
    const size_t whole = std::min<size_t>(run.end, tiling.tiles) - run.begin;
    std::byte* const into = block.data() + run.begin * tiling.tile_bytes;
    codec::fastest_kernels().unpack(copy.data(), whole, description->columns, into);
    std::memcpy(into + whole * tiling.tile_bytes, copy.data() + whole * tiling.packed_bytes,
                packed.size() - whole * tiling.packed_bytes);
  }
  return true;
}

}  // namespace epocharray
