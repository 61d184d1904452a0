// One worker's disk: shadow-paged, checksummed blocks, and the manifest that says what they are.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/counters.h"
#include "base/ids.h"
#include "io/task.h"

namespace epocharray {

class Disk;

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
/// Any task here may be cancelled at any wait. Any may throw DiskFailure, and those that take up
/// space may throw OutOfDisk. Block buffers are aligned and exactly one block long. Blocks are
/// kept as the encoded blocks (storage/codec/encoded_block.h) that are given, each at the start of
/// such a buffer.
class Store {
 public:
  struct Options {
    std::string worker_name;  ///< For messages.
    uint64_t quota_bytes = 0;
    /// A disk on which one operation stays the oldest under way for this long has failed.
    Duration hang_timeout{};
    /// The manifest's log may grow to this, or to its checkpoint's size, before it wants a new one.
    uint64_t log_bytes = 256 << 10;
    /// Called once if the disk fails. No task may be there to throw it: the requests of cancelled
    /// ones can hang with all the buffers that new ones are waiting for.
    std::function<void(const DiskFailure&)> on_failure = nullptr;
    /// If given, the bytes of encoded blocks that are read and written are counted here.
    Counters* counters = nullptr;
    /// How often to look whether the files were removed or truncated. Zero leaves it to `prepare`.
    Duration watch_period{};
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
  virtual std::string damage() const = 0;
  /// Whether `open` found that the blocks file is empty, short, older than the manifest, or another
  /// worker's. The disk must then not count as a copy before every block has been read, and mended
  /// if need be. After that, call `clear_suspicion`.
  virtual bool is_suspect() const = 0;
  virtual void clear_suspicion() = 0;
  /// What `open` found. Once only.
  virtual Metadata take_metadata() = 0;

  /// Forgets everything, and durably becomes a store at `commit` that holds no extent.
  virtual Task<> install_snapshot(StoreId id, uint32_t block_bytes, Stamp commit,
                                  std::string snapshot) = 0;

  virtual bool holds(ExtentId extent) const = 0;
  /// In ascending order.
  virtual std::vector<ExtentId> held() const = 0;
  /// Which committed blocks of a held extent take up space. The others are zeros.
  virtual BlockMask stored(ExtentId extent) const = 0;
  virtual uint64_t stored_bytes(ExtentId extent) const = 0;
  /// The first committed block from `block` on that takes up space.
  virtual std::optional<BlockId> next_stored(BlockId block) const = 0;
  /// Where a committed block's encoded form lies in the file of blocks. It has no bytes if it is
  /// zeros.
  struct FileRange {
    uint64_t offset = 0;
    uint32_t encoded_bytes = 0;
    uint32_t checksum = 0;
  };
  virtual FileRange place_of(BlockId block) const = 0;
  /// The extents that the prepared epoch gains, drops or changes, in no order and with repeats.
  virtual std::vector<ExtentId> prepared_extents() const = 0;
  virtual bool is_staged(BlockId block) const = 0;
  virtual uint64_t allocated_bytes() const = 0;
  /// The part of that which is kept for blocks to come.
  virtual uint64_t unused_bytes() const = 0;

  enum class Version { committed, staged };
  struct Read {
    enum class Status { data, zeros, corrupt };
    Status status = Status::zeros;  ///< Only `data` says anything about the buffer's bytes.
    uint32_t checksum = 0;          ///< Of the encoded block.
    uint32_t encoded_bytes = 0;
  };
  /// The block's extent must be held, or the block staged, according to `version`. The block is
  /// the one at the time of the call, whatever is staged or committed meanwhile. A block that the
  /// disk can't read is corrupt. The store then tests the disk in the background, and the disk
  /// fails if it can't read back what is newly written to it either.
  virtual Task<Read> read(BlockId block, Version version, Buffer into) = 0;
  /// Likewise, but leaves the encoded block as it is, at the start of `into`.
  virtual Task<Read> read_encoded(BlockId block, Version version, Buffer into) = 0;

  /// Stages a block's new bytes, in any extent. Calls for one block must not overlap.
  virtual Task<> stage(BlockId block, Buffer encoded, uint32_t checksum) = 0;
  virtual void stage_zeros(BlockId block) = 0;

  /// Rebuilding an extent that is not held: restore its stored blocks, then seal it. Once the seal
  /// is durable the extent is held. Seals survive a rollback; restored blocks without one don't,
  /// nor a commit or an OutOfDisk from `seal`. From `prepare` to the epoch's end, `seal` does
  /// nothing.
  virtual Task<> restore(BlockId block, Buffer encoded, uint32_t checksum) = 0;
  virtual Task<> seal(ExtentId extent) = 0;
  /// Replaces a corrupt committed block by a good copy, which is expanded. Does nothing unless that
  /// is still the committed block. The disk fails if it can't read the good copy back.
  virtual Task<> heal(BlockId block, Buffer bytes) = 0;
  /// The same for an encoded block, and says whether it was written. It is durable with the next
  /// `prepare`.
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
  /// Makes the staged blocks and the prepare record durable, and then fails the disk if someone has
  /// removed, replaced or truncated one of its files. All calls of `stage` must have
  /// returned. There is always room for an epoch that only drops things. An extent whose seal is
  /// still under way counts as not held.
  virtual Task<> prepare(Prepare prepare) = 0;
  /// Waits for what cancelled tasks left under way, so that `prepared()` and `held()` are final.
  virtual Task<> quiesce() = 0;
  /// Puts the prepared epoch in force at once. Its old slots are freed when that is recorded and
  /// no read of them is under way; a `stage` that needs them waits rather than fail or grow a file.
  virtual void commit() = 0;
  /// Returns once the manifest durably says that the store is at `committed()`. Without this call
  /// the next prepare says so, or a record of its own a moment later.
  virtual Task<> record_commit() = 0;
  /// Forgets what is staged or prepared. Call `quiesce` first.
  virtual void rollback() = 0;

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
  /// once it is durable. Nothing may be prepared.
  virtual Task<> replace_snapshot(std::string snapshot) = 0;

  /// Finishes the work in the background, so that the files show the last commit and have given
  /// back their space. Destroying a store without this is as safe as a crash.
  virtual Task<> close() = 0;
};

}  // namespace epocharray
