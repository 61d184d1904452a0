// Decides what goes into the manifest, and in which order.
#pragma once

#include "storage/store/block_table.h"
#include "storage/store/delta_pages.h"
#include "storage/store/folder_guard.h"

namespace epocharray::store {

/// A single task, which belongs to this object, writes all records. Callers hand their records to
/// that task and wait for it, so a caller that is cancelled never leaves a record half written.
/// When a record is durable, the task changes `contents` to match. The held blocks change only
/// between the task's steps, so it can write a checkpoint without copying them.
///
/// Each wait may throw DiskFailure, and OutOfDisk if the record found no room.
class ManifestRecorder {
 public:
  ManifestRecorder(Loop& loop, WatchedDisk& disk, Quota& quota, SlotPool& slots,
                   DeltaPages& delta_pages, Contents& contents, uint64_t min_log_bytes);
  /// Continues from the state that `replay` found in the files.
  Task<> resume(const Replayed& found, std::span<const uint64_t> file_bytes,
                const ManifestBytes& files) {
    repeated_ = found.committed;
    // Any write to a damaged manifest would cut off what lies past the damage.
    inherits_one_record_ = found.is_named_once && found.damage.empty();
    if (found.has_recorded_prepared() && found.damage.empty()) inherited_commit_ = found.prepared;
    return manifest_.resume(found, file_bytes, files);
  }
  FolderGuard& guard() { return guard_; }
  const FolderGuard& guard() const { return guard_; }

  /// The blocks file must be synced along with the next record that names a block.
  void note_unsynced_blocks() { has_unsynced_blocks_ = true; }
  /// The blocks file must be synced before the next prepare, even if that names no block.
  void note_mended_block() { has_unsynced_blocks_ = has_mended_blocks_ = true; }
  bool has_mended_blocks() const { return has_mended_blocks_; }

  /// Empties all files, and writes a first checkpoint. With `keep`, the old files, which are at
  /// `old_epoch`, are set aside first.
  Task<> install_snapshot(StoreId id, uint32_t block_bytes, Stamp commit, std::string snapshot,
                          Epoch old_epoch, Store::KeepOldFiles keep);
  /// Writes a checkpoint of the held extents as those of `commit`.
  Task<> skip_to(Stamp commit, std::string snapshot);

  /// Moves the extent from `restored` to the held extents. If the extent is being sealed already,
  /// this waits for that seal.
  Task<> seal(ExtentId extent, BlockTable& restored);
  std::vector<ExtentId> being_sealed() const;

  /// Puts these whole blocks in the place of committed ones. Their slots are the recorder's from
  /// the call on, even if the task never runs. Nothing may be prepared, or being prepared.
  Task<> heal(const BlockTable& blocks);

  /// Records the contents' changes, which must stay as they are until the epoch has ended.
  Task<> prepare(Stamp commit, std::string delta);
  bool is_preparing() const { return preparing_ != nullptr; }
  /// Runs `FolderGuard::check_committed` between two records.
  Task<> check_committed();

  /// Call it when the prepared epoch has been committed or rolled back. The slots that this retired
  /// are freed once a record gives that *outcome*. Usually that record is the next prepare.
  void record_outcome_soon();
  /// In its place, for a tentative commit: the log gets no outcome, and so no slot is freed, before
  /// `release_outcome`.
  void withhold_outcome();
  void release_outcome();
  bool withholds_outcome() const { return outcome_ == Outcome::withheld; }
  bool has_recorded_prepared() const {
    return inherited_commit_ && inherited_commit_ == contents_.prepared;
  }
  /// Starts to record a pending outcome, instead of leaving it to the next prepare.
  void record_outcome_now();
  Task<> record_outcome_and_wait();
  /// Like that, but a commit that this process has made is then named in both files.
  Task<> record_commit();
  void adopt_commit() {
    if (std::exchange(inherits_one_record_, false)) repeated_ = {};
  }

  Task<Store::ManifestCheck> check_next_record() { return manifest_.check_next_record(); }
  /// False until a store that an older version wrote has had a checkpoint.
  bool has_latest_format() const { return manifest_.has_latest_format(); }
  bool wants_checkpoint() const;
  /// Works in the background. Does nothing while another checkpoint is under way.
  void checkpoint(std::string snapshot);
  /// Waits for any other checkpoint, and then for this one.
  Task<> checkpoint_and_wait(std::string snapshot, std::string prepared_delta);

  /// Waits until nothing is left to record.
  Task<> quiesce();
  /// For when the disk has failed.
  void wake_waiters() { recorded_.notify_all(); }

 private:
  /// Shared with the callers, who may be cancelled before it is done.
  struct Job {
    bool done = false;
    std::exception_ptr refusal;
  };
  struct InstallJob : Job {
    StoreId id{};
    uint32_t block_bytes = 0;
    Stamp commit;
    std::string snapshot;
    bool erases = true;
    Epoch old_epoch{};
    Store::KeepOldFiles keep;
  };
  struct SealJob : Job {
    BlockTable extents;
  };
  struct HealJob : Job {
    Changes changes;
  };
  struct PrepareJob : Job {
    Stamp commit;
    std::string delta;
  };
  enum class Outcome { recorded, withheld, can_wait, wanted };

  std::shared_ptr<SealJob> seal_job_of(ExtentId extent) const;
  Task<> result_of(std::shared_ptr<const Job> job);

  void wake();
  Task<> run();
  Task<> finish(Job& job, Task<> work);
  Task<> erase_files(uint32_t block_bytes);
  Task<> record_install(const InstallJob& job);
  Task<> record_checkpoint();
  Task<> record_seals(SealJob& job);
  Task<> record_heals(HealJob& job);
  Task<> append_copies(record::Record record, const BlockTable& copies);
  Task<> record_prepare(PrepareJob& job);
  Task<> append_with_staged_blocks(record::Record& record);
  Task<> record_outcome();
  Task<> repeat_commit();
  Task<> record_tentatively(bool has_spare);
  Task<> retract_commit();
  Task<> make_room(uint64_t bytes, uint64_t reserve_bytes, bool may_use_reserve);
  Task<> sync_blocks();
  Task<> append(record::Record& record);
  void outcome_is_recorded();

  Loop& loop_;
  WatchedDisk& disk_;
  Quota& quota_;
  SlotPool& slots_;
  DeltaPages& delta_pages_;
  Contents& contents_;
  ManifestWriter manifest_;
  FolderGuard guard_;
  bool has_unsynced_blocks_ = false;
  bool last_checkpoint_had_room_ = true;
  bool has_mended_blocks_ = false;
  bool inherits_one_record_ = false;
  Stamp repeated_;  ///< The last commit that needs no record in the spare file.
  /// A prepared epoch whose commit an earlier process has recorded tentatively, or only in the
  /// spare file.
  std::optional<Stamp> inherited_commit_;

  // The work, in the order in which it is taken up.
  std::shared_ptr<InstallJob> installing_;
  std::optional<std::string> checkpoint_snapshot_;
  std::string checkpoint_delta_;  ///< That of a prepared epoch, which outlasts the checkpoint.
  std::shared_ptr<Job> repeating_;
  std::shared_ptr<SealJob> sealing_;
  std::shared_ptr<SealJob> next_sealing_;  ///< Gathers seals while the disk is busy.
  std::shared_ptr<HealJob> next_healing_;
  std::shared_ptr<PrepareJob> preparing_;
  std::shared_ptr<Job> checking_;
  Outcome outcome_ = Outcome::recorded;
  std::unique_ptr<Pending> outcome_timer_;

  bool is_running_ = false;
  Signal recorded_;
  Scope scope_;
};

}  // namespace epocharray::store
