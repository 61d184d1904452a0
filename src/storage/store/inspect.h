// Looks into a worker's folder without a loop, a lock or any change to it, and past the page cache.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/files.h"
#include "storage/store/store.h"

namespace epocharray {

namespace store {
struct BlockDelta;
struct Replayed;
}  // namespace store

/// The manifest is read once, at construction. If the folder's worker is running and commits after
/// that, blocks that it has replaced may read as corrupt. Use an inspector from one thread at a
/// time.
class StoreInspector {
 public:
  /// Where a block's encoded form lies, without its deltas.
  struct FileRange {
    std::filesystem::path file;
    uint64_t offset = 0;
    uint32_t bytes = 0;
    uint32_t checksum = 0;
  };

  /// A folder that is missing or empty has the id `none`. A worker that was killed may not have
  /// recorded its last commit. So if `ledger_commit` is the commit that it had prepared, that
  /// commit counts as made. Given any `ledger_commit`, so does a tentative commit, which may show
  /// that the ledger is old. Throws UsageError for an unknown format, or for files that can't be
  /// read.
  explicit StoreInspector(const std::filesystem::path& folder,
                          std::optional<Stamp> ledger_commit = std::nullopt);
  /// Lets the prepared epoch count as committed, if it is `commit`.
  void advance_to(Stamp commit);
  ~StoreInspector();

  /// These mean what they do in Store.
  StoreId id() const;
  uint32_t block_bytes() const;
  Stamp committed() const;
  std::optional<Stamp> prepared() const;
  const std::string& damage() const;
  const Store::Metadata& metadata() const;
  bool holds(ExtentId extent) const;
  /// All of the above, and what a prepared epoch would change.
  const store::Replayed& manifest() const { return *found_; }
  /// If the blocks file is short or does not belong to the manifest, this reads all of it, and
  /// returns the offsets of the blocks and deltas that it has lost, committed or prepared.
  std::set<uint64_t> find_lost_offsets();

  /// Empty if the block is zeros, or its extent not held.
  std::optional<FileRange> place_of(BlockId block) const;
  /// Reads and verifies a committed block of a held extent. Unlike Store::read, it fills `into` for
  /// a block of zeros too. A block that has deltas counts as uncompressed, with no checksum.
  Store::Read read(BlockId block, std::span<std::byte> into);
  /// For readers that want the bytes, and not a verdict on the disk. `read` is thread-safe then.
  void use_page_cache();

 private:
  bool has_suspect_blocks_file();
  /// Empty if the delta is corrupt.
  std::string read_delta(const store::BlockDelta& delta);
  bool read_bytes(uint64_t offset, std::span<std::byte> into);

  std::filesystem::path folder_;
  std::unique_ptr<store::Replayed> found_;
  Descriptor blocks_;
  bool is_cached_ = false;
  Buffer pages_;  ///< Aligned for the disk.
};

}  // namespace epocharray
