// A worker's directory: which committed blocks it holds, in shared memory for its neighbours.
//
// It lists frames of the cache, by address, and the held extents, with each block's place in the
// file of blocks. Only the worker that it describes (the writer) changes it. Readers write nothing,
// so no process ever waits for another. They validate what they have read, as with a seqlock:
//
// - Each listed frame has a version, which the writer increments before it changes or reuses
//   the frame.
// - The whole directory has a version and a stamp. The writer increments that version before a
//   commit or an abort, and so before any slot of its file can be reused.
// - A reader notes the versions, copies the bytes out, and then compares versions and checksum.
//
// A version is odd while its fields are changing, so a writer that stops or dies at any instruction
// leaves nothing that passes for valid. The directory is a cache: what does not fit is left out.
#pragma once

#include <optional>
#include <vector>

#include "io/shared_memory.h"
#include "storage/store/store.h"

namespace epocharray {

/// Where things lie in a directory, in words.
struct DirectoryShape {
  /// Room for a cache of so many frames, and for so many held extents.
  static DirectoryShape for_room(size_t frames, size_t extents);

  size_t frame_set_of(BlockId block) const;
  size_t extent_set_of(ExtentId extent) const;
  size_t row(size_t index) const;
  size_t words() const { return row(rows); }

  size_t frame_sets = 0;
  size_t extent_sets = 0;
  size_t rows = 0;  ///< Each has the places of one extent's blocks.
};

/// The writer's side. It lasts as long as the worker.
class DirectoryWriter {
 public:
  /// `table` is zeros, and has `shape.words()`. `process` is the id that the ledger lists.
  DirectoryWriter(std::span<uint64_t> table, DirectoryShape shape, uint64_t process);

  /// Declares all entries to be of the epoch `stamp`.
  void open(Stamp stamp);
  /// Makes all entries invalid until the next `open`, also for readers that are copying now.
  void close();

  void list_frame(BlockId block, std::span<const std::byte> frame);
  /// Says that this worker is fetching the block, until `list_frame` or `remove_frame`.
  void list_fetch(BlockId block);
  /// Call it before the frame's bytes change. Does nothing if the block is not listed.
  void remove_frame(BlockId block);

  /// Call these two only while the directory is closed. They list extents as the store holds them
  /// now.
  void update_extent(ExtentId extent, const Store& store);
  void update_all_extents(const Store& store);

 private:
  void set_frame(BlockId block, uint64_t address, uint32_t checksum);
  void write_frame_slot(size_t slot, uint64_t key, uint64_t address, uint32_t checksum);
  void remove_extent(size_t slot);

  std::span<uint64_t> table_;
  const DirectoryShape shape_;
  std::vector<uint32_t> free_rows_;
  uint32_t rows_used_ = 0;  // Later rows have never been touched, and take no memory.
};

/// A neighbour's side. A lookup finds nothing unless the directory is open for the epoch that the
/// caller names.
class DirectoryReader {
 public:
  /// Returns nothing unless the neighbour's table is a directory that `process` has written.
  static std::optional<DirectoryReader> of(std::unique_ptr<Neighbour> neighbour, uint64_t process);

  /// An entry, with the versions under which it was read.
  struct Frame {
    uint64_t address = 0;  ///< 0 while the neighbour is fetching the block.
    uint32_t checksum = 0;
    size_t slot = 0;
    uint64_t slot_version = 0;
    uint64_t version = 0;
  };
  std::optional<Frame> find_frame(BlockId block, Stamp stamp) const;

  enum class Copy { valid, changed, refused };
  /// Unless the result is `valid`, `into` holds nothing of use.
  Task<Copy> copy(Frame frame, std::span<std::byte> into);

  struct Stored {
    Store::FileRange place;
    uint64_t version = 0;
  };
  std::optional<Stored> find_stored(BlockId block, Stamp stamp);
  /// Whether `encoded`, which has been read from that place, is the block's.
  bool is_valid(const Stored& stored, std::span<const std::byte> encoded) const;

  Neighbour& neighbour() { return *neighbour_; }

 private:
  DirectoryReader(std::unique_ptr<Neighbour> neighbour, DirectoryShape shape);
  std::optional<uint64_t> version_at(Stamp stamp) const;
  bool is_still(size_t word, uint64_t version) const;

  std::unique_ptr<Neighbour> neighbour_;
  std::span<const uint64_t> table_;
  DirectoryShape shape_;
};

}  // namespace epocharray
