// A checkpoint's large files: extents of encoded blocks, and then an index.
//
// The manifest has the checksum of the index, the index has that of each extent's table, and the
// table has that of each block. So every byte is verified, and no other file passes for this one.
#pragma once

#include <array>

#include "base/ids.h"
#include "checkpoint/format/checkpoint.pb.h"
#include "io/shared_folder.h"

namespace epocharray::checkpoint {

/// Makes a data file's bytes, and does no I/O. Each call appends to `out`. Between calls the caller
/// may move any of those bytes to the end of the file. It keeps 24 bytes for each extent.
class DataFileBuilder {
 public:
  /// An extent's blocks come in ascending order, without those that are zeros.
  void add_block(BlockId block, std::span<const std::byte> encoded, std::string& out);
  /// Follows the extent's blocks, even if it has none. Extents may come in any order.
  void end_extent(ExtentId extent, std::string& out);
  /// Returns the file's entry in the manifest.
  DataFile finish(const FileName& name, std::string& out);

 private:
  struct Entry {
    ExtentId extent;
    uint64_t table_offset;
    uint32_t table_bytes;
    uint32_t table_checksum;
  };

  uint64_t bytes_ = 0;
  BlockTable table_;  // Of the extent that has not ended yet,
  BlockId last_{};    // and its last block.
  std::vector<Entry> entries_;
};

/// Where a block lies in its file. An extent's blocks lie back to back, so one read can get many.
struct BlockPlace {
  uint64_t offset = 0;
  uint32_t encoded_bytes = 0;  ///< 0 if the block is zeros.
  uint32_t checksum = 0;       ///< CRC32C of the encoded block.
};
using ExtentPlaces = std::array<BlockPlace, kExtentBlocks>;

/// Tasks throw DataUnavailable, naming the file, if it is missing, damaged or can't be read. They
/// may run side by side. The reader keeps the file open, and 24 bytes for each of its extents.
class DataFileReader {
 public:
  static Task<DataFileReader> open(SharedFolder& folder, const DataFile& file, uint32_t block_bytes,
                                   Caching caching = Caching::allowed);

  Task<ExtentPlaces> locate(ExtentId extent) const;
  /// Reads and verifies consecutive blocks of one extent. They stay encoded, and lie back to back
  /// at the start of `into`.
  Task<> read(std::span<const BlockPlace> blocks, Buffer into) const;
  /// Reads all of the extent, only to verify it.
  Task<> verify(ExtentId extent) const;

  [[noreturn]] void throw_damaged(std::string_view why) const;

 private:
  DataFileReader() = default;
  Task<> read_exactly(uint64_t offset, Buffer into) const;
  Task<> read_record(BlockPlace place, google::protobuf::MessageLite& record) const;

  std::string path_;
  std::unique_ptr<SharedFile> file_;
  uint32_t block_bytes_ = 0;
  Index index_;
};

}  // namespace epocharray::checkpoint
