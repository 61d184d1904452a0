#pragma once

#include <string_view>

#include "storage/store/frame.h"
#include "storage/store/quota.h"
#include "storage/store/replay.h"
#include "storage/store/watched_disk.h"

namespace epocharray::store {

/// Writes the two manifest files. One file holds a checkpoint and the log after it. The next
/// checkpoint overwrites the other file. Both files keep the same space allocated, so that the log
/// can be replaced by a checkpoint even on a full disk. Only one task at a time may use this
/// object, and that task must not be cancelled.
class ManifestWriter {
 public:
  struct Checkpoint {
    StoreId store;
    uint32_t block_bytes;
    Stamp commit;
    /// Must not change while it is being written.
    const BlockTable& held;
    std::string_view snapshot;
    uint64_t blocks_label;
    /// The new log's first record. It takes effect together with the checkpoint.
    std::optional<record::Record> prepare = std::nullopt;
  };

  ManifestWriter(Loop& loop, WatchedDisk& disk, Quota& quota, uint64_t min_log_bytes);
  /// Continues from the state that `replay` found in the files, and makes sure that it is durable.
  /// No byte of them changes yet.
  Task<> resume(const Replayed& found, std::span<const uint64_t> file_bytes,
                const ManifestBytes& files);

  /// The room in the log that an epoch needs to drop `held_extents` extents, including its delta.
  /// It is kept in reserve, so that a full store can still drop arrays.
  static uint64_t drop_reserve_bytes(size_t held_extents);

  /// Whether so many bytes can be appended, if need be after growing the files.
  Task<bool> make_room(uint64_t bytes);
  uint64_t missing_bytes(uint64_t bytes) const;
  /// Appends the record and syncs it. `stamp` is the commit that the store is at.
  Task<> append(Stamp stamp, const record::Record& record);

  /// Names the commit once more, in the last page of the spare file. A lost last record looks like
  /// one that was never written, unless this one tells. Call `make_room` first.
  Task<> repeat_in_spare(Stamp commit);
  /// Both at once. Either may become durable first.
  Task<> append_and_repeat(Stamp commit, const record::Record& record);

  /// Unlike the other tasks, this one may run beside them, and may be cancelled.
  Task<Store::ManifestCheck> check_next_record();

  bool wants_checkpoint(size_t held_extents) const;
  /// False if there is no room. The log then goes on as it was.
  Task<bool> write_checkpoint(const Checkpoint& checkpoint);

  bool has_latest_format() const { return position_.format_version == kFormatVersion; }
  /// The file in use.
  FileId file() const { return position_.file; }
  /// Whether the file still holds what was written to it. With `is_whole` it checks the whole file.
  /// Otherwise it checks from the last page that the previous such call saw. Two calls may run
  /// concurrently.
  Task<bool> reads_back(bool is_whole);
  /// Whether the other file's head is as it was left. Another head might win at the next start.
  Task<bool> spare_reads_back();

  /// Durably empties both files, after which the store counts as empty.
  Task<> erase();

 private:
  uint64_t log_allowance_bytes() const;
  Task<> write_to_spare(Stamp commit);
  Task<> write_last_frame_again(std::string_view file);
  Task<bool> pages_read_back(FileId file, uint64_t begin, uint64_t end);
  void note_head(FileId file, std::string_view bytes);
  void note_pages(FileId file, uint64_t offset, std::string_view pages);
  void set_capacity(uint64_t bytes);
  Task<bool> grow_to(uint64_t bytes);
  Task<bool> reserve_up_to(uint64_t offset);
  Task<> fit_capacity(size_t held_extents);
  Task<> cut(FileId file, uint64_t bytes);
  Task<> remove_damage();
  Task<std::optional<uint64_t>> read_back(ManifestPosition position, uint64_t offset);
  Task<> write_frame(ManifestPosition& position, StoreId store, Stamp stamp,
                     const record::Record& record);

  Loop& loop_;
  WatchedDisk& disk_;
  Quota& quota_;
  uint64_t min_log_bytes_;
  StoreId store_ = StoreId::none;
  ManifestPosition position_;
  bool is_damaged_ = false;
  /// How far the file with this salt has been read back, and whether it was corrupt.
  struct {
    uint64_t salt = 0;
    uint64_t offset = 0;
    bool is_corrupt = false;
  } checked_;
  uint64_t capacity_bytes_ = 0;  ///< Of each file.
  std::array<uint64_t, kManifestFiles> written_bytes_{};
  std::array<std::vector<uint32_t>, kManifestFiles> page_checksums_;
  uint64_t read_back_from_ = 0;  ///< An offset in the file in use.
};

}  // namespace epocharray::store
