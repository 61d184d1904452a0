// This worker's copy of the last commit: its store, and the metadata that the store keeps.
#pragma once

#include "base/disk_position.h"
#include "cluster/metadata/metadata.h"
#include "epocharray/errors.hpp"
#include "io/context.h"
#include "ledger/record/incarnation.h"
#include "storage/store/store.h"

namespace epocharray {

/// Moves the store and the metadata together from one commit to the next, and keeps them in line
/// with the ledger.
class DurableState {
 public:
  /// Hears of each position that the disk has durably reached, before any other worker can.
  using Reached = std::function<void(DiskPosition)>;

  /// `block_bytes` is the ledger's.
  DurableState(Context& context, std::unique_ptr<Store> store, uint32_t block_bytes,
               Reached reached = nullptr);

  Store& store() { return *store_; }
  const Metadata& metadata() const { return metadata_; }

  /// Commits or drops what is prepared, if the record says which. Returns whether this disk is then
  /// at the record's last commit. Throws UsageError, and changes nothing, if the disk's commit is
  /// not in the ledger's history.
  bool reconcile(const wire::LedgerRecord& record);
  bool has_last_commit(const wire::LedgerRecord& record) const;
  /// The name of the commit that this disk is at.
  CommitId committed() const { return commit_id(incarnation(), store_->committed()); }
  /// For a disk that is behind: whether its blocks are those of the commit that `later` describes.
  /// If they will be so once what is prepared is committed, this commits it.
  bool keeps_blocks_for(const Metadata& later);
  /// Moves to the record's last commit, with that commit's metadata. No blocks are left, unless
  /// `keeps_blocks_for` says so. The old files are erased only if `is_written_by_present_job`,
  /// and otherwise set aside.
  Task<> install_snapshot(const wire::LedgerRecord& record, Metadata metadata);
  /// Says that the present job has made every commit after `epoch`, and returns the earliest such
  /// epoch so far. Only processes remember it, and tell each other. It is on no disk and in no
  /// ledger, because a job on a copy of those would inherit it.
  Epoch note_job_began_by(Epoch epoch);
  /// For a disk at the record's last commit: brings its copy of the record up to date, durably.
  /// After a reopening, this is what moves the disk to the new incarnation. What is prepared
  /// stays so.
  Task<> copy_ledger(const wire::LedgerRecord& record);
  /// Whether an opening has undone the prepared epoch. Until a quorum's disks have recorded that
  /// opening, the next one may choose the epoch after all.
  bool has_undone_prepare(const wire::LedgerRecord& record) const;
  /// For a disk at the last commit, in a generation that can run: frees what an earlier process
  /// left unused. That is its last epoch, prepared or not, and holes that would otherwise be filled
  /// without a look at the free space.
  Task<> give_back_inherited_space();
  /// Durably notes that the last commit's run has finished. A ledger that is rebuilt needs to know.
  Task<> finish_run();

  /// For a restore: staged blocks outlast aborts from now on, until they are prepared or dropped.
  void keep_staged() { keeps_staged_ = true; }
  bool keeps_staged() const { return keeps_staged_; }
  /// Call it only while no block is being staged.
  void drop_staged();

  Task<> prepare(Stamp commit, wire::Delta delta, std::vector<ExtentId> gained,
                 std::vector<ExtentId> dropped);
  /// The disk can go back to the commit before, until this one is confirmed.
  void commit();
  /// Replaces the manifest's log by a checkpoint, in the background, if the store wants that.
  void checkpoint_if_wanted();

  /// How many times `commit` has run, and the outcome of the latest commit.
  uint64_t commits() const { return commits_; }
  const wire::Outcome& last_outcome() const { return last_outcome_; }
  /// Whether that commit is known to be recorded on enough machines (commit_confirmation.h).
  bool is_confirmed() const { return is_confirmed_; }
  void note_confirmed();
  /// What the old and the new blocks took together, when this process last prepared an epoch.
  uint64_t bytes_at_last_prepare() const { return bytes_at_last_prepare_; }
  /// Calls `Reached`. For whoever has had the store record its commit.
  void tell_position() const;

 private:
  const wire::Incarnation& incarnation() const { return metadata_.ledger().incarnation(); }
  std::optional<CommitId> prepared() const;
  void check_belongs_to(const wire::LedgerRecord& record) const;
  bool is_written_by_present_job(const wire::LedgerRecord& record) const;
  Store::KeepOldFiles keeper_of_old_files(const wire::LedgerRecord& record);
  void drop_prepared();

  Context& context_;
  std::unique_ptr<Store> store_;
  const Reached reached_;
  Metadata metadata_;
  wire::Delta prepared_;
  uint64_t bytes_at_last_prepare_ = 0;
  uint64_t commits_ = 0;
  wire::Outcome last_outcome_;
  Epoch job_began_at_{context_.settings.job_began_at};
  bool keeps_staged_ = false;
  bool is_confirmed_ = false;
  bool is_inherited_ = true;  ///< Until the disk has first caught up with a generation.
  bool is_ledger_copy_durable_ = true;
};

}  // namespace epocharray
