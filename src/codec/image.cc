// A compressed image is, in this order:
//   the planes of each whole tile
//   the bytes after the last whole tile, as they are
//   a base for each column, a mask for each column, and the number of columns: a word each
// The description comes last so that no part lies later in the image than in the block, which lets
// both directions work in place.
#include "codec/image.h"

#include <bit>
#include <cstring>
#include <optional>

#include "codec/bit_planes.h"

namespace epocharray {
namespace {

using codec::Columns;
using codec::kWordBytes;

static_assert(std::endian::native == std::endian::little);

/// A smaller saving would not pay for expanding the block at every load.
constexpr double kLeastSaving = 1.0 / 8;

/// Where the parts of a compressed image lie.
struct Shape {
  Shape(const Columns& columns, size_t block_bytes)
      : tiles(block_bytes / columns.tile_bytes()),
        rest_bytes(block_bytes % columns.tile_bytes()),
        rest_offset(tiles * columns.packed_tile_bytes()),
        image_bytes(rest_offset + rest_bytes + description_bytes(columns.count)) {}

  static size_t description_bytes(size_t columns) { return (2 * columns + 1) * kWordBytes; }

  size_t tiles;
  size_t rest_bytes;
  size_t rest_offset;
  size_t image_bytes;
};

void write_description(const Columns& columns, void* into) {
  into = mempcpy(into, columns.bases.data(), columns.count * kWordBytes);
  into = mempcpy(into, columns.masks.data(), columns.count * kWordBytes);
  std::memcpy(into, &columns.count, kWordBytes);
}

/// Empty unless the description accounts for every byte of a compressed image.
std::optional<Columns> read_description(std::span<const std::byte> image, size_t block_bytes) {
  if (image.size() < kWordBytes || image.size() >= block_bytes) return std::nullopt;
  Columns columns;
  std::memcpy(&columns.count, image.last(kWordBytes).data(), kWordBytes);
  if (columns.count == 0 || columns.count % codec::kLanes != 0 ||
      columns.count > codec::kMaxColumns ||
      image.size() < Shape::description_bytes(columns.count)) {
    return std::nullopt;
  }
  const std::byte* bases = image.last(Shape::description_bytes(columns.count)).data();
  const size_t list_bytes = columns.count * kWordBytes;
  std::memcpy(columns.bases.data(), bases, list_bytes);
  std::memcpy(columns.masks.data(), bases + list_bytes, list_bytes);
  if (Shape(columns, block_bytes).image_bytes != image.size()) return std::nullopt;
  return columns;
}

/// Empty if the block is not worth compressing.
std::optional<Columns> describe(std::span<const std::byte> block) {
  const uint32_t count = codec::fastest_kernels().guess_columns(block, kLeastSaving);
  if (count == 0) return std::nullopt;
  Columns columns{count};
  codec::fastest_kernels().measure(block.data(), block.size() / columns.tile_bytes(), columns);
  const auto most_bytes =
      static_cast<size_t>(static_cast<double>(block.size()) * (1 - kLeastSaving));
  if (Shape(columns, block.size()).image_bytes > most_bytes) return std::nullopt;
  return columns;
}

}  // namespace

Buffer compress(const std::byte* block, const Buffer& into) {
  const std::optional<Columns> columns = describe({block, into.size()});
  if (!columns) {
    if (block != into.data()) std::memcpy(into.data(), block, into.size());
    return into;
  }
  const Shape shape(*columns, into.size());
  codec::fastest_kernels().pack(block, shape.tiles, *columns, into.data());
  std::byte* rest = into.data() + shape.rest_offset;
  std::memmove(rest, block + into.size() - shape.rest_bytes, shape.rest_bytes);
  write_description(*columns, rest + shape.rest_bytes);
  return into.first(shape.image_bytes);
}

bool is_image(std::span<const std::byte> bytes, size_t block_bytes) {
  return bytes.size() == block_bytes || read_description(bytes, block_bytes).has_value();
}

bool expand(std::span<std::byte> block, size_t image_bytes) {
  if (image_bytes >= block.size()) return image_bytes == block.size();
  const std::optional<Columns> columns = read_description(block.first(image_bytes), block.size());
  if (!columns) return false;
  const Shape shape(*columns, block.size());
  std::memmove(block.last(shape.rest_bytes).data(), block.data() + shape.rest_offset,
               shape.rest_bytes);
  codec::fastest_kernels().unpack(block.data(), shape.tiles, *columns);
  return true;
}

}  // namespace epocharray
