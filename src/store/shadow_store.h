#pragma once

#include "store/manifest_writer.h"
#include "store/slot_pool.h"
#include "store/store.h"

namespace epocharray::store {

/// Callers' tasks move blocks. Everything that goes into the manifest is handed to one task of the
/// store's own, the recorder, so that no cancellation can leave a record half done. The held blocks
/// change only between its steps, which lets it write a checkpoint without copying them.
class ShadowStore final : public Store {
 public:
  ShadowStore(Loop& loop, Disk& disk, Options options);
  Task<> load();

  StoreId id() const override { return id_; }
  uint32_t block_bytes() const override { return block_bytes_; }
  Stamp committed() const override { return committed_; }
  std::optional<Stamp> prepared() const override { return prepared_; }
  std::string damage() const override { return damage_; }
  Metadata take_metadata() override { return std::exchange(metadata_, {}); }

  bool holds(ExtentId extent) const override { return held_.contains(extent); }
  std::vector<ExtentId> held() const override { return extents_in(held_); }
  BlockMask stored(ExtentId extent) const override { return stored_in(held_, extent); }
  uint64_t stored_bytes(ExtentId extent) const override;
  bool is_staged(BlockId block) const override;
  uint64_t allocated_bytes() const override { return quota_.used_bytes(); }
  uint64_t spare_bytes() const override { return slots_.spare_pages() * kPageBytes; }

  Task<Read> read(BlockId block, Version version, Buffer into) override;
  Task<Read> read_image(BlockId block, Version version, Buffer into) override;
  Task<> stage(BlockId block, Buffer image, uint32_t checksum) override;
  void stage_zeros(BlockId block) override;
  Task<> restore(BlockId block, Buffer image, uint32_t checksum) override;
  Task<> heal(BlockId block, Buffer bytes) override;

  Task<> adopt(StoreId id, uint32_t block_bytes, Stamp commit, std::string snapshot) override;
  Task<> seal(ExtentId extent) override;
  Task<> prepare(Prepare prepare) override;
  Task<> settle() override;
  void commit() override;
  void rollback() override;
  bool wants_checkpoint() const override;
  void checkpoint(std::string snapshot) override;
  Task<> close() override;

 private:
  /// Work for the recorder. It is shared with the callers, who may go away.
  struct Job {
    bool done = false;
    std::exception_ptr refusal;
  };
  struct AdoptJob : Job {
    StoreId id{};
    uint32_t block_bytes = 0;
    Stamp commit;
    std::string snapshot;
  };
  struct SealJob : Job {
    BlockTable extents;
  };
  struct PrepareJob : Job {
    Stamp commit;
    std::string delta;
  };

  // shadow_store.cc: blocks, and the ends of epochs.
  Task<> write_image(Slot slot, Buffer image);
  Task<> write_block(BlockTable& table, BlockId block, Buffer image, uint32_t checksum);
  bool is_epoch_ending() const { return preparing_ || prepared_; }
  std::shared_ptr<SealJob> seal_job_of(ExtentId extent) const;
  void forget_attempt();
  void await_record();
  Task<> result_of(std::shared_ptr<const Job> job);

  // recorder.cc
  void wake_recorder();
  void record_outcome_now();
  Task<> run_recorder();
  Task<> finish(Job& job, Task<> work);
  Task<> record_adoption(const AdoptJob& job);
  Task<> record_checkpoint();
  Task<> record_seals(SealJob& job);
  Task<> record_prepare(PrepareJob& job);
  Task<> record_outcome();
  Task<> make_room(uint64_t bytes, uint64_t reserve_bytes, bool may_use_reserve);
  Task<> sync_blocks();
  Task<> append(const record::Record& record);
  void outcome_is_recorded();

  Loop& loop_;
  Counters* counters_;
  Quota quota_;
  WatchedDisk disk_;
  SlotPool slots_;
  ManifestWriter manifest_;

  StoreId id_ = StoreId::none;
  uint32_t block_bytes_ = 0;
  Stamp committed_;
  BlockTable held_;
  std::string damage_;
  Metadata metadata_;

  /// Counts commits and rollbacks, so that a write can tell that its epoch is over.
  uint64_t attempt_ = 0;
  Changes changes_;
  BlockTable restored_;
  std::optional<Stamp> prepared_;
  uint64_t stages_under_way_ = 0;
  bool has_unsynced_blocks_ = false;

  // The recorder's work, in the order in which it is taken up.
  std::shared_ptr<AdoptJob> adopting_;
  std::optional<std::string> checkpoint_snapshot_;
  std::shared_ptr<SealJob> sealing_;
  std::shared_ptr<SealJob> next_sealing_;  ///< Gathers seals while the disk is busy.
  std::shared_ptr<PrepareJob> preparing_;
  /// The last prepare was committed or rolled back, and no record says so yet.
  enum class Outcome { recorded, can_wait, wanted } outcome_ = Outcome::recorded;
  std::unique_ptr<Pending> outcome_timer_;

  bool is_recording_ = false;
  Signal recorded_;
  Scope recorder_;
};

}  // namespace epocharray::store
