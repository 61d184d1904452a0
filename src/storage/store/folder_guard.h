// Finds out whether a worker's files are still the ones that it wrote.
#pragma once

#include <array>

#include "storage/store/block_table.h"
#include "storage/store/manifest_writer.h"
#include "storage/store/slot_pool.h"

namespace epocharray::store {

/// The start of each of the blocks file's first two pages.
struct LabelPage {
  uint64_t label = 0;
  uint64_t previous_label = 0;
  friend bool operator==(const LabelPage&, const LabelPage&) = default;
};

/// Whether a blocks file that begins with these bytes belongs to a manifest that names `label`.
bool has_label(std::span<const std::byte, kLabelSlot.bytes> start_of_file, uint64_t label);

/// Writes and fsyncs go on succeeding after someone has removed, replaced or truncated a file, so
/// the store has to look. Reading every block back would cost too much, and the guard checks this:
///
/// - Each file's name still leads to the open file, and the file is as long as we made it.
/// - The blocks file has the right *label*. That is a random number, which is chosen anew for each
///   manifest record that names new blocks, and is written to both the record and the blocks file.
///   So an older or foreign blocks file has the wrong label. The file keeps the last two labels, in
///   its first two pages, because a crash can come between writing a label and its record. Each
///   label names the one before it, so writing the next label into the wrong file does not make
///   that file pass.
/// - The manifest still holds the records that were written since the last check, and the spare
///   manifest's head has not changed.
/// - No other program has written to the files, or has them open for writing. A copy from the same
///   epoch has the right label, so after such a writer every block is read, and the whole manifest.
///   If the disk can't tell, every new block is.
/// - No block lies in a hole. A file that was truncated and then extended again has holes, but
///   listing them is slow. That is done only if the file's allocated size is not what we expect,
///   or if our own writes may have filled holes that we did not know of.
///
/// A blocks file that fails these checks when the store is opened is *suspect*. It is not given the
/// manifest's label until every block has been checked, so it stays suspect across a restart.
class FolderGuard {
 public:
  FolderGuard(Loop& loop, WatchedDisk& disk, Quota& quota, SlotPool& slots,
              ManifestWriter& manifest, const Contents& contents);

  /// Call it after the manifest has been read. `label` is the label that the manifest names.
  Task<> resume(uint64_t label);
  /// For a blocks file that has just been emptied.
  Task<> reset();

  bool is_suspect() const { return is_suspect_; }
  void clear_suspicion();

  /// Zero if no block has ever been recorded.
  uint64_t label() const { return label_; }
  /// Whether the next record needs a new label even if it names no blocks.
  bool lacks_label() const { return lacks_label_; }
  /// Call it when all the blocks of the next record have been written. It does not sync the file:
  /// if a power loss undoes the label, the file merely becomes suspect.
  Task<> write_new_label();

  /// Each of these fails the disk if it finds damage. The contents must not change during `check`.
  Task<> check();
  /// In place of `check_blocks` and `check`, after a prepare that has written no label.
  Task<> check_without_new_blocks();
  Task<> check_label();
  /// Call it after writing the label of the record that names the `fresh` blocks. A copy that is
  /// put back after that has the wrong label.
  enum class Record { seals, prepare };
  Task<> check_blocks(const BlockTable& fresh, Record record);
  /// For a job's end, which has no prepare. Blocks may be staged meanwhile.
  Task<> check_committed();
  /// Checks the files' names and lengths once per period, so that damage is found before a long
  /// epoch ends.
  void start_watching(Duration period);
  void stop_watching() { watching_.clear(); }

 private:
  Task<> check_files();
  Task<> check_manifest(bool is_whole);
  Task<> check_spare_manifest();
  Task<> require_intact(const BlockTable& table, size_t stride);
  static Task<> note_if_lost(Task<bool> is_intact, bool& has_lost_block);
  Task<> make_suspect();
  Task<> watch(Duration period);
  Task<bool> has_block_in_a_hole();
  Task<bool> is_intact(Location location);
  Task<bool> is_intact(BlockDelta delta);
  Task<> write_unrecorded_label();
  Task<> write_label_page(size_t page, LabelPage contents);
  int64_t unexplained_bytes(const std::vector<Disk::FileState>& files) const;

  Loop& loop_;
  WatchedDisk& disk_;
  Quota& quota_;
  SlotPool& slots_;
  ManifestWriter& manifest_;
  const Contents& contents_;

  uint64_t label_ = 0;
  /// What the label pages should hold. It is empty for a page that could not be written.
  std::array<std::optional<LabelPage>, kLabelPages> pages_;
  size_t newest_page_ = 0;
  bool is_suspect_ = false;
  bool lacks_label_ = false;

  /// As of the last check: the manifest files' sizes, and the difference between the blocks file's
  /// allocated size and what the Quota has counted for it.
  std::array<Disk::FileState, kManifestFiles> manifest_states_{};
  int64_t unexplained_bytes_ = 0;
  // WatchedDisk::changes_of_blocks_file, at the start of the last check.
  uint64_t changes_seen_ = 0;
  // Disk::Examined::other_writers, before all blocks were last found intact.
  uint64_t other_writers_checked_ = 0;
  std::optional<uint64_t> other_writers_seen_;  // By the last check of the files.
  Time read_back_due_{};
  Scope watching_;
};

}  // namespace epocharray::store
