// One worker's disk: shadow-paged, checksummed blocks, and the manifest that says what they are.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/counters.h"
#include "base/ids.h"
#include "base/interval_set.h"
#include "io/disk_meter.h"
#include "io/task.h"

namespace epocharray {

/// The disk failed, or hung. The worker must stop; its last commit stands.
class DiskFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Bytes that were staged in this epoch can't be read back, and there is no other copy of them.
/// The epoch has to be tried again.
class StagedBlockLost : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A store is at one commit. It *holds* some extents, each complete as of that commit, and keeps
/// the job's metadata (the map, the catalogue, saved results) as bytes that it does not interpret:
/// a snapshot, and a delta for each later commit. Writes of the running epoch are *staged* beside
/// all that, and `prepare`, then `commit` or `rollback`, end the epoch.
///
/// Any task here may be cancelled at any wait. Any task may throw DiskFailure, and those that take
/// up space may throw OutOfDisk. Block buffers must be aligned, and exactly one block long. The
/// store keeps encoded blocks (storage/codec/encoded_block.h) exactly as they are given to it. Each
/// must lie at the start of a block buffer.
class Store {
 public:
  struct Options {
    std::string worker_name;  ///< For messages.
    uint64_t quota_bytes = 0;
    /// A disk on which one operation stays the oldest under way for this long has failed.
    Duration hang_timeout{};
    /// The store wants a new checkpoint once the manifest's log has reached this size, or the size
    /// of the last checkpoint if that is larger.
    uint64_t log_bytes = 256 << 10;
    /// Called once if the disk fails. An exception alone would not do, because there may be no task
    /// to throw it in: the hung requests of cancelled tasks can hold all the buffers that new tasks
    /// are waiting for.
    std::function<void(const DiskFailure&)> on_failure = nullptr;
    /// Called just before each `record_commit` returns.
    std::function<void()> on_commit_recorded = [] {};
    /// If given, the bytes of encoded blocks that are read and written are counted here.
    Counters* counters = nullptr;
    /// How often to look whether the files were removed or truncated. Zero leaves it to `prepare`.
    Duration watch_period{};
    /// The memory for the checksums of pages, and again for the places of deltas. A store that gets
    /// small reads or writes may take a few MiB for them, even if this is less.
    uint64_t table_bytes = 1 << 20;
  };

  struct Metadata {
    std::string snapshot;
    std::vector<std::string> deltas;
    std::string prepared_delta;  ///< If `prepared()`.
  };

  /// Throws UsageError for an unknown format. A manifest that is damaged beyond a torn tail leaves
  /// the store empty or at an earlier commit, never wrong; `damage()` then says so.
  static Task<std::unique_ptr<Store>> open(Loop& loop, Disk& disk, Options options);
  virtual ~Store() = default;

  /// StoreId::none if the disk is empty. Then only `install_snapshot` may be called.
  virtual StoreId id() const = 0;
  virtual uint32_t block_bytes() const = 0;
  virtual Stamp committed() const = 0;
  virtual std::optional<Stamp> prepared() const = 0;
  /// Whether an earlier process has recorded `prepared()` as a tentative commit.
  virtual bool has_recorded_prepared() const = 0;
  virtual std::string damage() const = 0;
  /// Whether `open` found that the blocks file is empty, short, older than the manifest, or another
  /// worker's. The disk must then not count as a copy before every block has been read, and mended
  /// if need be. After that, call `clear_suspicion`.
  virtual bool is_suspect() const = 0;
  virtual void clear_suspicion() = 0;
  /// The metadata that `open` found. Call it only once.
  virtual Metadata take_metadata() = 0;

  /// Asks that the old files be kept, under another path (base/set_aside.h). It is called with that
  /// path once they are there. Files in which nothing was ever saved are not kept.
  using KeepOldFiles = std::function<void(const std::string& path)>;
  /// Forgets everything, and durably becomes a store at `commit` that holds no extent. The old
  /// files are erased if `keep` is null.
  virtual Task<> install_snapshot(StoreId id, uint32_t block_bytes, Stamp commit,
                                  std::string snapshot, KeepOldFiles keep) = 0;
  /// Durably moves to a later commit that has the same blocks, and forgets what is prepared. Call
  /// `quiesce` first.
  virtual Task<> skip_to(Stamp commit, std::string snapshot) = 0;

  virtual bool holds(ExtentId extent) const = 0;
  /// In ascending order.
  virtual std::vector<ExtentId> held() const = 0;
  /// Which committed blocks of a held extent take up space. The others are zeros.
  virtual BlockMask stored(ExtentId extent) const = 0;
  virtual uint64_t stored_bytes(ExtentId extent) const = 0;
  /// The first committed block from `block` on that takes up space.
  virtual std::optional<BlockId> next_stored(BlockId block) const = 0;
  /// Where a committed block lies in the blocks file. `encoded_bytes` is 0 if the block is zeros.
  struct FileRange {
    uint64_t offset = 0;
    uint32_t encoded_bytes = 0;
    uint32_t checksum = 0;
    bool has_deltas = false;  ///< If so, the range holds an older version.
  };
  virtual FileRange place_of(BlockId block) const = 0;
  /// The extents that the prepared epoch gains, drops or changes, in no order and with repeats.
  virtual std::vector<ExtentId> prepared_extents() const = 0;
  virtual bool is_staged(BlockId block) const = 0;
  /// Staged, and not as a delta.
  virtual bool is_staged_whole(BlockId block) const = 0;
  /// In ascending order.
  virtual std::vector<ExtentId> staged_extents() const = 0;
  /// Of the extent's encoded blocks, with the staged ones in place of the committed ones.
  /// If it `ignores_zeros`, a stored block of zeros counts as absent, and an extent of zeros has 0.
  virtual uint32_t checksum_after_commit(ExtentId extent, bool ignores_zeros) const = 0;
  /// Whether a read has found one of the extent's committed blocks corrupt, since the store gained
  /// it.
  virtual bool has_corrupt_block(ExtentId extent) const = 0;
  virtual uint64_t allocated_bytes() const = 0;
  /// The part of `allocated_bytes` that is kept for future blocks.
  virtual uint64_t unused_bytes() const = 0;
  uint64_t bytes_in_use() const { return allocated_bytes() - unused_bytes(); }
  /// The part that blocks take up, in all their versions.
  virtual uint64_t bytes_of_blocks() const = 0;

  enum class Version { committed, staged };
  struct Read {
    enum class Status { data, zeros, corrupt };
    Status status = Status::zeros;  ///< Only `data` says anything about the buffer's bytes.
    uint32_t checksum = 0;          ///< Of the encoded block, after `read_encoded`.
    uint32_t encoded_bytes = 0;
  };
  /// For Version::committed the block's extent must be held, and for Version::staged the block must
  /// be staged. The read returns the block as it was at the time of the call, whatever is staged or
  /// committed meanwhile. A block that the disk can't read counts as corrupt. The store then tests
  /// the disk in the background, and declares it failed if it can't read back a new write either.
  virtual Task<Read> read(BlockId block, Version version, Buffer into) = 0;
  /// Like `read`, but does not expand the block. The encoded block lies at the start of `into`.
  /// A block that has deltas is merged and encoded anew, so all replicas give the same bytes.
  virtual Task<Read> read_encoded(BlockId block, Version version, Buffer into) = 0;
  /// Like `read` of the committed version, but only `bytes` of `into` are valid afterwards. As a
  /// rule only their pages are read, and verified.
  virtual Task<Read::Status> read_part(BlockId block, IntervalSet bytes, Buffer into) = 0;

  /// Some extents as they were at one commit, whatever has been committed since. It must not
  /// outlive the store. A write that finds no other room waits for the space that this keeps.
  class Frozen {
   public:
    virtual ~Frozen() = default;
    virtual BlockMask stored(ExtentId extent) const = 0;
    /// Like `read_encoded`, for a stored block. It frees the block's space, so call it only once.
    virtual Task<Read> take(BlockId block, Buffer into) = 0;
  };
  /// The extents must be held.
  virtual std::unique_ptr<Frozen> freeze(std::span<const ExtentId> extents) = 0;

  /// Stages a block's new bytes, in any extent. Calls for one block must not overlap.
  virtual Task<> stage(BlockId block, Buffer encoded, uint32_t checksum) = 0;
  virtual void stage_zeros(BlockId block) = 0;
  /// Stages the `changed` bytes of `contents` as a *delta* over the block's present version, which
  /// is not read. The other bytes of `contents` may be overwritten. Returns false if the caller
  /// must stage the whole block instead, as when its deltas have grown too large.
  virtual Task<bool> stage_delta(BlockId block, IntervalSet changed, Buffer contents) = 0;
  /// Whether the block might get a delta, although this process is not known to have written it or
  /// found it intact. A `read`, or a `read_part` of all its bytes, settles that.
  virtual bool needs_check_for_delta(BlockId block) const = 0;
  /// Deltas wait in memory until they fill a block. Call this before `prepare`, when all calls of
  /// `stage_delta` have returned, to write the rest. If either is cancelled or throws, roll back.
  virtual Task<> write_deltas() = 0;

  /// To rebuild an extent that is not held, `restore` each of its stored blocks, and then `seal`
  /// it. Once the seal is durable, the extent is held, and stays so through a rollback. Restored
  /// blocks without a seal are lost in a rollback, in a commit, and if `seal` throws OutOfDisk.
  /// From `prepare` to the epoch's end, `seal` does nothing.
  virtual Task<> restore(BlockId block, Buffer encoded, uint32_t checksum) = 0;
  virtual Task<> seal(ExtentId extent) = 0;
  /// In place of a seal: stages the extent's restored blocks, except where a block is staged
  /// already.
  virtual void stage_restored(ExtentId extent) = 0;
  /// Replaces a corrupt committed block by a good copy, which is given uncompressed. Does nothing
  /// unless that copy is still the committed version. The disk is declared failed if it can't read
  /// the good copy back. A block that has deltas is replaced only if a read has found it corrupt
  /// since the last commit, and not between `prepare` and the epoch's end, for which this waits.
  virtual Task<> heal(BlockId block, Buffer bytes) = 0;
  /// Like `heal`, for an encoded block, but without a sync or a read back: the block becomes
  /// durable with the next `prepare`. Returns whether it was written.
  virtual Task<bool> mend(BlockId block, Buffer encoded) = 0;

  struct Prepare {
    Stamp commit;  ///< The commit that this would become; its parent is `committed()`.
    /// Extents to be held from then on. In one that is not held now, unstaged blocks are zeros.
    std::vector<ExtentId> gained;
    /// Extents to be given up. What is staged in these, or in any that will not be held, is
    /// dropped.
    std::vector<ExtentId> dropped;
    std::string delta;
  };
  /// Makes the staged blocks and the prepare record durable. It then checks the store's files, and
  /// declares the disk failed if one was removed, replaced or truncated. All calls of `stage` must
  /// have returned. There is always room for an epoch that only drops things. An extent whose seal
  /// is still under way counts as not held.
  virtual Task<> prepare(Prepare prepare) = 0;
  /// For a job's end, which has no `prepare`: makes mended blocks durable, and declares the disk
  /// failed if one of its files was removed, replaced, truncated or overwritten.
  virtual Task<> confirm_copies() = 0;
  /// Waits for what cancelled tasks left under way, so that `prepared()` and `held()` are final.
  virtual Task<> quiesce() = 0;
  /// Commits the prepared epoch at once. The slots of the old versions are freed once the manifest
  /// has recorded the commit and no read of them is under way. A `stage` that needs those slots
  /// waits for them, rather than fail or grow the file.
  virtual void commit() = 0;
  /// For a commit that an opening may yet undo. The disk keeps the old versions too, and `open`
  /// would find the epoch prepared, until `confirm_commit` is called or the next epoch writes.
  virtual void commit_tentatively() = 0;
  virtual void confirm_commit() = 0;
  /// Returns once the manifest durably records that the store is at `committed()`. A new commit
  /// is then named in both of its files, so the loss of a last record does not undo it. Without
  /// this call, the next prepare records the commit, or else a separate record a moment later.
  virtual Task<> record_commit() = 0;
  /// Lets the commit that was found on the disk count as new, if only one record names it.
  virtual void adopt_commit() = 0;
  /// Forgets what is staged or prepared. Call `quiesce` first.
  virtual void rollback() = 0;
  /// Returns all unused space to the file system. A damaged or suspect store keeps it, because it
  /// may hold the last copy of some data.
  virtual Task<> give_back_space() = 0;

  virtual DiskMeter& disk_meter() = 0;

  struct ManifestCheck {
    uint64_t bytes_read = 0;
    bool is_corrupt = false;
    bool is_last = false;  ///< The next call begins with the first record again.
  };
  /// Reads the manifest's next record back from the disk.
  virtual Task<ManifestCheck> check_manifest_record() = 0;

  /// Whether the manifest is corrupt, or its log has grown enough to be worth replacing. If so,
  /// call `checkpoint` with the metadata as of the last commit. That works in the background, and
  /// does nothing from `prepare` to the epoch's end.
  virtual bool wants_checkpoint() const = 0;
  virtual void checkpoint(std::string snapshot) = 0;
  /// A checkpoint that must be made, because the metadata has changed without a commit. Returns
  /// once it is durable. A prepared epoch stays so, with `prepared_delta`, but is no longer
  /// recorded as a tentative commit.
  virtual Task<> replace_snapshot(std::string snapshot, std::string prepared_delta) = 0;

  /// Finishes the work in the background, so that the files show the last commit and have given
  /// back their space. Destroying a store without this is as safe as a crash.
  virtual Task<> close() = 0;
};

}  // namespace epocharray
