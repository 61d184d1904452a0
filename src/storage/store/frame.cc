#include "storage/store/frame.h"

#include <algorithm>
#include <climits>
#include <cstring>
#include <new>

#include "base/hash.h"
#include "io/buffer_pool.h"
#include "io/disk.h"

namespace epocharray::store {
namespace {

constexpr uint64_t kMagic = 0x31727261'68637065;  // "epcharr1"

/// Every later format must keep this header, so that this code can tell a newer format from damage.
struct Header {
  uint64_t magic;
  uint32_t checksum;  ///< Of all that follows it, to the end of the body.
  uint32_t format_version;
  uint64_t body_bytes;
  StoreId store;
  uint64_t salt;
  Stamp stamp;
  uint64_t offset;
};
static_assert(sizeof(Header) == 64 && std::endian::native == std::endian::little);

uint32_t checksum_of(const void* frame, uint64_t body_bytes) {
  const std::span bytes(static_cast<const std::byte*>(frame), sizeof(Header) + body_bytes);
  return checksum(bytes.subspan(offsetof(Header, format_version)));
}

constexpr size_t kZoneBitmapBytes = kDeltaZones / 8;

std::string encode_zones(const Zones& zones) {
  std::string numbers, bitmap(kZoneBitmapBytes, '\0');
  for (size_t zone = 0; zone < kDeltaZones; ++zone) {
    if (!zones[zone]) continue;
    numbers += static_cast<char>(zone);
    bitmap[zone / 8] = static_cast<char>(bitmap[zone / 8] | 1 << zone % 8);
  }
  return numbers.size() < kZoneBitmapBytes ? numbers : bitmap;
}

Zones decode_zones(std::string_view bytes) {
  Zones zones;
  if (bytes.size() < kZoneBitmapBytes) {
    for (const char zone : bytes) zones.set(static_cast<uint8_t>(zone));
  } else {
    for (size_t zone = 0; zone < kDeltaZones; ++zone)
      zones[zone] = (bytes[zone / 8] >> zone % 8 & 1) != 0;
  }
  return zones;
}

bool decode_delta(const record::Delta& delta, ExtentBlocks& into) {
  if (delta.position() >= kExtentBlocks || delta.kept() >= kMaxDeltas || delta.bytes() == 0 ||
      delta.offset() / kPageBytes >= kMaxPages ||
      into.deltas_of(delta.position()).size() == kMaxDeltas) {
    return false;
  }
  into.add_delta({decode_zones(delta.zones()), static_cast<uint32_t>(delta.offset() / kPageBytes),
                  delta.bytes(), delta.checksum(),
                  static_cast<uint16_t>(delta.offset() % kPageBytes),
                  static_cast<uint8_t>(delta.position()), static_cast<uint8_t>(delta.kept())});
  return true;
}

void encode_delta(const BlockDelta& delta, record::Delta& into) {
  into.set_position(delta.position);
  into.set_kept(delta.kept);
  into.set_offset(delta.offset());
  into.set_bytes(delta.bytes);
  into.set_checksum(delta.checksum);
  into.set_zones(encode_zones(delta.zones));
}

bool decode_extent(const record::Extent& extent, ExtentBlocks& into) {
  const int count = std::popcount(extent.stored());
  if (extent.first_pages_size() != count || extent.encoded_bytes_size() != count ||
      extent.checksums_size() != count) {
    return false;
  }
  if ((extent.stored() & extent.zeroed()) != 0) return false;
  int index = 0;
  for_each_position(extent.stored(), [&](uint32_t position) {
    into.put(position,
             {{extent.first_pages(index), extent.encoded_bytes(index)}, extent.checksums(index)});
    ++index;
  });
  for_each_position(extent.zeroed(), [&](uint32_t position) { into.put_zeros(position); });
  return std::ranges::all_of(extent.deltas(),
                             [&](const record::Delta& delta) { return decode_delta(delta, into); });
}

}  // namespace

uint64_t frame_bytes(const record::Record& record) {
  return round_up_to_page(sizeof(Header) + record.ByteSizeLong());
}

Buffer encode_frame(const FrameLabel& label, const record::Record& record, uint64_t padding_bytes) {
  Header header{.magic = kMagic,
                .format_version = label.format_version,
                .body_bytes = record.ByteSizeLong(),
                .store = label.store,
                .salt = label.salt,
                .stamp = label.stamp,
                .offset = label.offset};
  Buffer frame = page_buffer(round_up_to_page(sizeof header + header.body_bytes) + padding_bytes);
  record.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(frame.data() + sizeof header));
  std::memcpy(frame.data(), &header, sizeof header);
  header.checksum = checksum_of(frame.data(), header.body_bytes);
  std::memcpy(frame.data(), &header, sizeof header);
  return frame;
}

std::optional<Frame> decode_frame(std::string_view file, uint64_t offset) {
  return offset > file.size() ? std::nullopt : decode_frame_from(file.substr(offset), offset);
}

uint64_t stated_frame_bytes(std::string_view first_page) {
  Header header{};
  std::memcpy(&header, first_page.data(), sizeof header);
  return round_up_to_page(sizeof header + std::min<uint64_t>(header.body_bytes, INT_MAX));
}

std::optional<Frame> decode_frame_from(std::string_view bytes, uint64_t offset) {
  Header header{};
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::string_view rest = bytes.substr(sizeof header, INT_MAX - sizeof header);
  if (header.magic != kMagic || header.offset != offset || header.body_bytes > rest.size() ||
      header.checksum != checksum_of(bytes.data(), header.body_bytes)) {
    return std::nullopt;
  }
  return Frame{.label = {header.format_version, header.store, header.salt, header.stamp, offset},
               .body = rest.substr(0, header.body_bytes),
               .end_offset = offset + round_up_to_page(sizeof header + header.body_bytes)};
}

std::string encode_extent(ExtentId extent, const ExtentBlocks& blocks) {
  record::Extent into;
  into.set_id(raw(extent));
  into.set_stored(blocks.stored());
  into.set_zeroed(blocks.zeroed());
  into.mutable_first_pages()->Reserve(std::popcount(blocks.stored()));
  into.mutable_encoded_bytes()->Reserve(std::popcount(blocks.stored()));
  into.mutable_checksums()->Reserve(std::popcount(blocks.stored()));
  for (const Location& location : blocks.locations()) {
    into.add_first_pages(location.slot.first_page);
    into.add_encoded_bytes(location.slot.bytes);
    into.add_checksums(location.checksum);
  }
  for (const BlockDelta& delta : blocks.deltas()) encode_delta(delta, *into.add_deltas());
  return into.SerializeAsString();
}

bool decode_extents(const google::protobuf::RepeatedPtrField<std::string>& extents,
                    BlockTable& into) {
  record::Extent extent;
  for (const std::string& serialized : extents) {
    if (!extent.ParseFromString(serialized)) return false;
    const auto [place, is_new] = into.try_emplace(ExtentId{extent.id()});
    if (!is_new || !decode_extent(extent, place->second)) return false;
  }
  return true;
}

Buffer page_buffer(uint64_t bytes) {
  // The heap would keep a large buffer's memory after it is freed.
  constexpr uint64_t kLargeBytes = 64 << 10;
  if (bytes > kLargeBytes) return {map_memory(bytes), bytes};
  constexpr auto kAlignment = std::align_val_t{kPageBytes};
  auto* data = static_cast<std::byte*>(std::memset(operator new(bytes, kAlignment), 0, bytes));
  return {{data, [](std::byte* freed) { operator delete(freed, kAlignment); }}, bytes};
}

}  // namespace epocharray::store
