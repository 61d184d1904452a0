// A manifest file is a sequence of frames. Each frame starts on a page of its own, so that writing
// it can't tear another frame. It holds one record under one checksum, so the record counts wholly
// or not at all. These frames are unrelated to the cache's frames.
#pragma once

#include <optional>
#include <string_view>

#include "base/buffer.h"
#include "base/ids.h"
#include "storage/store/block_table.h"
#include "storage/store/manifest.pb.h"

namespace epocharray::store {

constexpr uint32_t kFormatVersion = 6;
/// Formats 3 to 5 have the same frames. But readers of 5 would take a long chain of deltas for
/// damage, those of 4 would overlook deltas, and those of 3 would take a derived array's lost
/// extents for zeros. So they must refuse what this one writes.
constexpr uint32_t kFormatWithoutDeltas = 4;
constexpr bool is_known_format(uint32_t version) {
  return version >= 3 && version <= kFormatVersion;
}

struct FrameLabel {
  uint32_t format_version = kFormatVersion;
  StoreId store{};
  /// A random number, new for each checkpoint. Files are overwritten in place, so the salt is
  /// needed to tell a file's current frames from earlier ones, and from users' bytes that look like
  /// frames.
  uint64_t salt = 0;
  /// The commit that the store was at.
  Stamp stamp;
  /// The frame's own place in its file.
  uint64_t offset = 0;
};

struct Frame {
  FrameLabel label;
  std::string_view body;
  uint64_t end_offset = 0;  ///< Where the next frame starts.
};

/// The size of the record's frame, rounded up to whole pages.
uint64_t frame_bytes(const record::Record& record);
/// Aligned for the disk, and followed by `padding_bytes` of zeros.
Buffer encode_frame(const FrameLabel& label, const record::Record& record,
                    uint64_t padding_bytes = 0);
/// Empty unless an intact frame that was written for `offset` lies there.
std::optional<Frame> decode_frame(std::string_view file, uint64_t offset);
/// Like `decode_frame`, given only the file's bytes from `offset` on.
std::optional<Frame> decode_frame_from(std::string_view bytes, uint64_t offset);
/// A frame's length according to its header, which has not been verified yet.
uint64_t stated_frame_bytes(std::string_view first_page);

/// A serialized record::Extent.
std::string encode_extent(ExtentId extent, const ExtentBlocks& blocks);
/// Adds the extents to `into`. Returns false if one of them is malformed or is there already.
bool decode_extents(const google::protobuf::RepeatedPtrField<std::string>& extents,
                    BlockTable& into);

/// Zeros, aligned for the disk.
Buffer page_buffer(uint64_t bytes);

}  // namespace epocharray::store
