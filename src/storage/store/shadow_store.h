// The only implementation of Store. It has its own header, so that users of store.h don't depend on
// the headers that it includes.
#pragma once

#include "storage/store/manifest_recorder.h"
#include "storage/store/page_index.h"
#include "storage/store/read_back.h"
#include "storage/store/slot_pool.h"
#include "storage/store/store.h"

namespace epocharray::store {

/// A block with so many deltas gets no further one, but has its newest joined.
constexpr size_t kLongestChain = 10;
static_assert(kLongestChain <= kMaxDeltas);

/// Moves blocks between buffers and slots, and keeps the tables that say which block is where. New
/// versions go to free slots, so the committed ones stay intact. SlotPool finds the space, and
/// ManifestRecorder makes the tables durable.
class ShadowStore final : public Store {
 public:
  ShadowStore(Loop& loop, Disk& disk, Options options);
  Task<> load();

  StoreId id() const override { return contents_.id; }
  uint32_t block_bytes() const override { return contents_.block_bytes; }
  Stamp committed() const override { return contents_.committed; }
  std::optional<Stamp> prepared() const override { return contents_.prepared; }
  bool has_recorded_prepared() const override { return recorder_.has_recorded_prepared(); }
  std::string damage() const override { return damage_; }
  bool is_suspect() const override { return recorder_.guard().is_suspect(); }
  void clear_suspicion() override { recorder_.guard().clear_suspicion(); }
  Metadata take_metadata() override { return std::exchange(metadata_, {}); }

  bool holds(ExtentId extent) const override { return contents_.held.contains(extent); }
  std::vector<ExtentId> held() const override { return extents_in(contents_.held); }
  BlockMask stored(ExtentId extent) const override { return stored_in(contents_.held, extent); }
  uint64_t stored_bytes(ExtentId extent) const override;
  std::optional<BlockId> next_stored(BlockId block) const override;
  FileRange place_of(BlockId block) const override;
  std::vector<ExtentId> staged_extents() const override;
  uint32_t checksum_after_commit(ExtentId extent, bool ignores_zeros) const override;
  bool has_corrupt_block(ExtentId extent) const override { return corrupt_.contains(extent); }
  std::vector<ExtentId> prepared_extents() const override;
  bool is_staged(BlockId block) const override;
  bool is_staged_whole(BlockId block) const override;
  uint64_t allocated_bytes() const override { return quota_.used_bytes(); }
  uint64_t unused_bytes() const override { return slots_.unused_pages() * kPageBytes; }
  uint64_t bytes_of_blocks() const override { return quota_.slot_bytes - unused_bytes(); }

  Task<Read> read(BlockId block, Version version, Buffer into) override;
  Task<Read> read_encoded(BlockId block, Version version, Buffer into) override;
  Task<Read::Status> read_part(BlockId block, IntervalSet bytes, Buffer into) override;
  std::unique_ptr<Frozen> freeze(std::span<const ExtentId> extents) override;
  Task<> stage(BlockId block, Buffer encoded, uint32_t checksum) override;
  void stage_zeros(BlockId block) override;
  Task<bool> stage_delta(BlockId block, IntervalSet changed, Buffer contents) override;
  bool needs_check_for_delta(BlockId block) const override;
  Task<> write_deltas() override;
  Task<> restore(BlockId block, Buffer encoded, uint32_t checksum) override;
  Task<> heal(BlockId block, Buffer bytes) override;
  Task<bool> mend(BlockId block, Buffer encoded) override;

  Task<> install_snapshot(StoreId id, uint32_t block_bytes, Stamp commit, std::string snapshot,
                          KeepOldFiles keep) override;
  Task<> skip_to(Stamp commit, std::string snapshot) override;
  Task<> seal(ExtentId extent) override;
  void stage_restored(ExtentId extent) override;
  Task<> prepare(Prepare prepare) override;
  Task<> confirm_copies() override;
  Task<> quiesce() override { return recorder_.quiesce(); }
  void commit() override {
    commit_tentatively();
    confirm_commit();
  }
  void commit_tentatively() override;
  void confirm_commit() override;
  void adopt_commit() override { recorder_.adopt_commit(); }
  Task<> record_commit() override {
    co_await recorder_.record_commit();
    on_commit_recorded_();
  }
  void rollback() override;
  Task<> give_back_space() override;
  Task<ManifestCheck> check_manifest_record() override { return recorder_.check_next_record(); }
  bool wants_checkpoint() const override;
  void checkpoint(std::string snapshot) override;
  Task<> replace_snapshot(std::string snapshot, std::string prepared_delta) override;
  DiskMeter& disk_meter() override { return disk_.meter(); }
  Task<> close() override;

 private:
  class FrozenExtents;
  /// A staged delta that has no place yet.
  struct UnwrittenDelta {
    BlockId block{};
    BlockDelta delta;
    std::string parts;
  };
  /// Deltas that are written together.
  struct Pack {
    std::vector<std::shared_ptr<const UnwrittenDelta>> deltas;
    uint64_t bytes = 0;
  };
  /// All that makes up one version of a block, from the bottom up. Zeros have no `base`.
  struct Chain {
    std::optional<Location> base;
    absl::InlinedVector<BlockDelta, 4> deltas;
    std::shared_ptr<const UnwrittenDelta> unwritten;
  };

  Task<> test_disk_if_unreadable();
  enum class Form { encoded, expanded };
  Task<Read> read_and_verify(BlockId block, Version version, Buffer into, Form form);
  Task<Read> read_slot(Location location, int tries, Buffer into, Form form);
  void note_corrupt(BlockId block);
  void note_checked(Slot slot) {
    if (slot.first_page < is_unchecked_.size()) is_unchecked_[slot.first_page] = false;
  }
  Task<> write_encoded(Slot slot, Buffer encoded);
  Task<> write_block(BlockTable& table, BlockId block, Buffer encoded, uint32_t checksum);
  bool is_epoch_ending() const { return recorder_.is_preparing() || contents_.prepared; }
  void forget_attempt();
  void count(Counter counter, uint64_t amount = 1) const {
    if (counters_ != nullptr) counters_->add(counter, amount);
  }

  // page_reads.cc
  /// Pages that fail their check are `unproven`, since the fault may be their checksums'.
  enum class PageRead { intact, unproven, corrupt };
  Task<bool> read_bytes_of_slot(Location location, const IntervalSet& bytes, Buffer into);
  Task<PageRead> read_pages_of(Location location, const IntervalSet& bytes, Buffer into);
  Task<PageRead> read_and_check_pages(Location location, const IntervalSet& pages, Buffer into);
  Task<> read_pages(Slot slot, Interval pages, Buffer into, bool& is_intact);
  Task<bool> read_and_index_slot(Location location, Buffer into);

  // delta_chains.cc
  static Chain chain_in(const BlockTable& table, BlockId block);
  Chain staged_chain(BlockId block) const;
  Task<Read> read_chain(Chain chain, int tries, Buffer into, Form form);
  Task<bool> read_whole_slot(Location location, int tries, Buffer into);
  Task<bool> read_bytes_of_chain(Chain chain, const IntervalSet& bytes, Buffer into);
  Task<bool> read_deltas_first(Chain chain, const IntervalSet& bytes, Buffer into);
  Task<bool> lay_deltas_over(Task<bool> read_base, Chain chain, Buffer into);
  Task<> read_parts(BlockDelta delta, Buffer& parts);
  uint64_t pack_bytes() const;
  bool has_room_for_deltas() const;
  size_t longest_chain(BlockId block) const;
  bool may_have_delta(BlockId block) const;
  Task<bool> join_deltas(Chain chain, IntervalSet& changed, Buffer contents);
  Task<> add_to_pack(std::shared_ptr<const UnwrittenDelta> delta);
  Task<> write_pack(Pack pack);
  void note_written(const UnwrittenDelta& unwritten, uint64_t offset);
  void forget_staged_delta(BlockId block);

  // chain_merging.cc
  Task<bool> replace_chain(BlockId block, Buffer encoded);
  Task<bool> record_replacements(BlockTable& fresh, uint64_t attempt);
  bool has_deltas_in_the_way(uint64_t wanted_bytes) const;
  Task<> merge_chains_if_short_of_room();
  Task<> merge_chains_of_next_extent();

  Loop& loop_;
  Counters* counters_;
  Duration watch_period_;
  std::function<void()> on_commit_recorded_;
  Contents contents_;
  std::string damage_;
  /// The files that `load` found may have saved data of which the manifest no longer tells.
  bool may_have_unlisted_data_ = false;
  Metadata metadata_;

  /// Counts commits and rollbacks, so that a write can tell that its epoch is over.
  uint64_t attempt_ = 0;
  BlockTable restored_;  ///< Blocks of extents that are being rebuilt, and have no seal yet.
  uint64_t stages_under_way_ = 0;
  absl::btree_set<ExtentId> corrupt_;  ///< Only extents that are held.
  /// The blocks with deltas that reads have found corrupt since the last commit.
  absl::btree_set<BlockId> corrupt_chains_;

  absl::btree_map<BlockId, std::shared_ptr<const UnwrittenDelta>> unwritten_;
  Pack pack_;                          ///< The one that is being filled.
  uint64_t committed_slot_bytes_ = 0;  ///< As of the epoch's start.
  /// In one epoch, each extent's chains are merged at most once. Empty after the last extent.
  std::optional<ExtentId> next_to_merge_ = ExtentId{};
  bool is_merging_ = false;

  /// By first page: the slots that this process has found on the disk, and not yet read whole.
  std::vector<bool> is_unchecked_;

  Quota quota_;
  WatchedDisk disk_;
  PageIndex page_index_;
  SlotPool slots_;
  DeltaPages delta_pages_;
  SharedDeltaReads delta_reads_;
  uint64_t table_bytes_;
  Signal epoch_ended_;
  Signal merge_ended_;
  ManifestRecorder recorder_;
  ReadBack read_back_;
  mutable std::vector<uint32_t> checksums_of_zeros_;  // Of a block of them, in either encoding.
};

}  // namespace epocharray::store
