#include "storage/store/manifest_recorder.h"

namespace epocharray::store {
namespace {

/// An outcome waits this long for the next prepare to record it, so a job that syncs often pays for
/// only one fdatasync of the manifest per epoch. If an epoch has retired more than a few slots, its
/// outcome is recorded at once, so that those slots can be reused.
constexpr auto kOutcomeDelay = std::chrono::milliseconds(200);
constexpr size_t kFewRetiredSlots = 16;
/// A placeholder for the label, for measuring a record before its real label is known.
constexpr uint64_t kLongestLabel = UINT64_MAX;

record::Record seals_record(const BlockTable& extents) {
  record::Record record;
  record::Seals& seals = *record.mutable_seals();
  for (const auto& [extent, blocks] : extents) seals.add_extents(encode_extent(extent, blocks));
  return record;
}

record::Record heals_record(const BlockTable& blocks) {
  record::Record record;
  for (const auto& [extent, some] : blocks)
    record.mutable_heals()->add_extents(encode_extent(extent, some));
  return record;
}

bool is_held_afterwards(ExtentId extent, const Changes& changes, const BlockTable& held) {
  const bool stays = held.contains(extent) && !std::ranges::binary_search(changes.dropped, extent);
  return stays || std::ranges::binary_search(changes.gained, extent);
}

record::Record prepare_record(Stamp commit, const Changes& changes, const BlockTable& held,
                              std::string delta) {
  record::Record record;
  record::Prepare& prepare = *record.mutable_prepare();
  prepare.set_generation(raw(commit.generation));
  prepare.set_epoch(raw(commit.epoch));
  prepare.set_delta(std::move(delta));
  for (const ExtentId extent : changes.dropped) {
    if (held.contains(extent)) prepare.add_dropped(raw(extent));
  }
  for (const ExtentId extent : changes.gained) prepare.add_gained(raw(extent));
  for (const auto& [extent, blocks] : changes.staged) {
    if (is_held_afterwards(extent, changes, held))
      prepare.add_staged(encode_extent(extent, blocks));
  }
  return record;
}

bool stores_blocks(const Changes& changes, const BlockTable& held) {
  return std::ranges::any_of(changes.staged, [&](const auto& staged) {
    const auto& [extent, blocks] = staged;
    return (blocks.stored() != 0 || !blocks.deltas().empty()) &&
           is_held_afterwards(extent, changes, held);
  });
}

}  // namespace

ManifestRecorder::ManifestRecorder(Loop& loop, WatchedDisk& disk, Quota& quota, SlotPool& slots,
                                   DeltaPages& delta_pages, Contents& contents,
                                   uint64_t min_log_bytes)
    : loop_(loop),
      disk_(disk),
      quota_(quota),
      slots_(slots),
      delta_pages_(delta_pages),
      contents_(contents),
      manifest_(loop, disk, quota, min_log_bytes),
      guard_(loop, disk, quota, slots, manifest_, contents),
      recorded_(loop) {}

// ---- What callers ask for

Task<> ManifestRecorder::install_snapshot(StoreId id, uint32_t block_bytes, Stamp commit,
                                          std::string snapshot, Epoch old_epoch,
                                          Store::KeepOldFiles keep) {
  installing_ = std::make_shared<InstallJob>();
  *installing_ = {{},   id,        block_bytes,    commit, std::move(snapshot),
                  true, old_epoch, std::move(keep)};
  co_await result_of(installing_);
}

Task<> ManifestRecorder::skip_to(Stamp commit, std::string snapshot) {
  installing_ = std::make_shared<InstallJob>();
  *installing_ = {{}, contents_.id, contents_.block_bytes, commit, std::move(snapshot), false};
  co_await result_of(installing_);
}

Task<> ManifestRecorder::seal(ExtentId extent, BlockTable& restored) {
  auto job = seal_job_of(extent);
  if (!job) {
    if (!next_sealing_) next_sealing_ = std::make_shared<SealJob>();
    job = next_sealing_;
    job->extents[extent] = std::move(restored[extent]);
    restored.erase(extent);
  }
  co_await result_of(job);
}

std::shared_ptr<ManifestRecorder::SealJob> ManifestRecorder::seal_job_of(ExtentId extent) const {
  if (sealing_ && sealing_->extents.contains(extent)) return sealing_;
  return next_sealing_ && next_sealing_->extents.contains(extent) ? next_sealing_ : nullptr;
}

std::vector<ExtentId> ManifestRecorder::being_sealed() const {
  std::vector<ExtentId> extents;
  for (const auto& job : {sealing_, next_sealing_}) {
    if (!job) continue;
    for (const auto& [extent, blocks] : job->extents) extents.push_back(extent);
  }
  return extents;
}

Task<> ManifestRecorder::heal(const BlockTable& blocks) {
  EA_CHECK(!is_preparing() && !contents_.prepared);
  if (!next_healing_) next_healing_ = std::make_shared<HealJob>();
  apply_changes({.gained = extents_in(blocks), .staged = blocks}, next_healing_->changes.staged,
                [this](Slot slot) { slots_.free(slot); });
  Task<> result = result_of(next_healing_);
  wake();
  return result;
}

Task<> ManifestRecorder::prepare(Stamp commit, std::string delta) {
  preparing_ = std::make_shared<PrepareJob>();
  *preparing_ = {{}, commit, std::move(delta)};
  co_await result_of(preparing_);
}

Task<> ManifestRecorder::check_committed() {
  if (!checking_) checking_ = std::make_shared<Job>();
  co_await result_of(checking_);
}

void ManifestRecorder::record_outcome_soon() {
  outcome_ = Outcome::can_wait;
  if (slots_.retired_count() > kFewRetiredSlots) return record_outcome_now();
  outcome_timer_ = loop_.after(kOutcomeDelay, [this] { record_outcome_now(); });
}

void ManifestRecorder::withhold_outcome() {
  outcome_ = Outcome::withheld;
  slots_.withhold_retired();
}

void ManifestRecorder::release_outcome() {
  if (!withholds_outcome()) return;
  record_outcome_soon();
  slots_.stop_withholding();
}

void ManifestRecorder::record_outcome_now() {
  if (outcome_ != Outcome::can_wait) return;
  outcome_ = Outcome::wanted;
  wake();
}

Task<> ManifestRecorder::record_outcome_and_wait() {
  record_outcome_now();
  disk_.throw_if_failed();
  while (outcome_ != Outcome::recorded && !withholds_outcome()) {
    co_await recorded_.wait();
    disk_.throw_if_failed();
  }
}

Task<> ManifestRecorder::record_commit() {
  const bool was_tentative = withholds_outcome();
  while (repeated_ != contents_.committed) {
    if (!repeating_) repeating_ = std::make_shared<Job>();
    co_await result_of(repeating_);
  }
  if (!was_tentative) co_await record_outcome_and_wait();
}

bool ManifestRecorder::wants_checkpoint() const {
  return !checkpoint_snapshot_ && !withholds_outcome() &&
         manifest_.wants_checkpoint(contents_.held.size());
}

void ManifestRecorder::checkpoint(std::string snapshot) {
  if (checkpoint_snapshot_) return;
  checkpoint_snapshot_ = std::move(snapshot);
  wake();
}

Task<> ManifestRecorder::checkpoint_and_wait(std::string snapshot, std::string prepared_delta) {
  co_await quiesce();
  checkpoint_delta_ = std::move(prepared_delta);
  const uint64_t snapshot_bytes = snapshot.size();
  checkpoint(std::move(snapshot));
  co_await quiesce();
  if (!last_checkpoint_had_room_) throw quota_.refusal(manifest_.missing_bytes(snapshot_bytes));
}

Task<> ManifestRecorder::result_of(std::shared_ptr<const Job> job) {
  wake();
  while (!job->done) {
    disk_.throw_if_failed();
    co_await recorded_.wait();
  }
  if (job->refusal) std::rethrow_exception(job->refusal);
}

Task<> ManifestRecorder::quiesce() {
  disk_.throw_if_failed();
  while (is_running_) {
    co_await recorded_.wait();
    disk_.throw_if_failed();
  }
}

// ---- The recorder's own task

void ManifestRecorder::wake() {
  if (!is_running_) scope_.spawn(run());
}

Task<> ManifestRecorder::run() {
  is_running_ = true;
  try {
    while (true) {
      if (inherited_commit_ && (!has_recorded_prepared() || checkpoint_snapshot_)) {
        co_await retract_commit();
      } else if (installing_) {
        co_await finish(*installing_, record_install(*installing_));
        installing_.reset();
      } else if (checkpoint_snapshot_) {
        co_await record_checkpoint();
      } else if (repeating_) {
        co_await finish(*repeating_, repeat_commit());
        repeating_.reset();
      } else if (next_sealing_) {
        sealing_ = std::move(next_sealing_);
        co_await finish(*sealing_, record_seals(*sealing_));
        for_each_slot(sealing_->extents, [this](Slot slot) { slots_.free(slot); });
        sealing_.reset();
      } else if (next_healing_) {
        const std::shared_ptr<HealJob> job = std::move(next_healing_);
        co_await finish(*job, record_heals(*job));
        for_each_slot(job->changes.staged, [this](Slot slot) { slots_.free(slot); });
      } else if (preparing_) {
        co_await finish(*preparing_, record_prepare(*preparing_));
        preparing_.reset();
      } else if (checking_) {
        co_await finish(*checking_, guard_.check_committed());
        checking_.reset();
      } else if (outcome_ == Outcome::wanted) {
        co_await record_outcome();
      } else {
        break;
      }
    }
  } catch (const DiskFailure&) {
    // WatchedDisk throws the failure to every caller. They may still roll back, which requires that
    // no prepare is under way.
    preparing_.reset();
  }
  is_running_ = false;
  recorded_.notify_all();
}

Task<> ManifestRecorder::finish(Job& job, Task<> work) {
  try {
    co_await work;
  } catch (const OutOfDisk&) {
    job.refusal = std::current_exception();
  }
  job.done = true;
  recorded_.notify_all();
}

Task<> ManifestRecorder::erase_files(uint32_t block_bytes) {
  co_await manifest_.erase();
  outcome_is_recorded();
  co_await slots_.quiet();
  slots_.reset(block_bytes, 0);
  co_await disk_.truncate(kBlocksFile, 0);
  const DiskRequest room_for_labels{DiskRequest::Kind::allocate, kBlocksFile, 0, kLabelSlot.bytes};
  const bool has_room = co_await disk_.take_space(room_for_labels);
  if (!has_room) throw quota_.refusal(kLabelSlot.bytes);
  slots_.mark_taken(kLabelSlot);
  co_await guard_.reset();
}

Task<> ManifestRecorder::record_install(const InstallJob& job) {
  if (job.keep) {
    co_await slots_.quiet();
    co_await disk_.set_aside(raw(job.old_epoch), job.keep);
  }
  if (job.erases) co_await erase_files(job.block_bytes);
  const ManifestWriter::Checkpoint first{job.id,         job.block_bytes, job.commit,
                                         contents_.held, job.snapshot,    guard_.label()};
  if (!co_await manifest_.write_checkpoint(first)) {
    throw quota_.refusal(manifest_.missing_bytes(job.snapshot.size() + 2 * kPageBytes));
  }
  outcome_is_recorded();
  contents_.id = job.id;
  contents_.block_bytes = job.block_bytes;
  contents_.committed = job.commit;
}

Task<> ManifestRecorder::record_checkpoint() {
  ManifestWriter::Checkpoint now{contents_.id,   contents_.block_bytes, contents_.committed,
                                 contents_.held, *checkpoint_snapshot_, guard_.label()};
  if (contents_.prepared) {
    now.prepare = prepare_record(*contents_.prepared, contents_.changes, contents_.held,
                                 std::exchange(checkpoint_delta_, {}));
  }
  last_checkpoint_had_room_ = co_await manifest_.write_checkpoint(now);
  if (last_checkpoint_had_room_) outcome_is_recorded();
  checkpoint_snapshot_.reset();
}

Task<> ManifestRecorder::record_seals(SealJob& job) {
  Task<> appending = append_copies(seals_record(job.extents), job.extents);
  co_await appending;
  contents_.held.merge(job.extents);
}

Task<> ManifestRecorder::record_heals(HealJob& job) {
  Task<> appending = append_copies(heals_record(job.changes.staged), job.changes.staged);
  co_await appending;
  delta_pages_.apply(std::exchange(job.changes, {}), contents_.held,
                     [this](Slot slot) { slots_.free(slot); });
}

/// For a record that names new copies of committed blocks.
Task<> ManifestRecorder::append_copies(record::Record record, const BlockTable& copies) {
  record.set_blocks_label(kLongestLabel);
  const uint64_t reserve =
      ManifestWriter::drop_reserve_bytes(contents_.held.size() + copies.size());
  co_await make_room(frame_bytes(record), reserve, false);
  co_await sync_blocks();
  co_await guard_.check_blocks(copies, FolderGuard::Record::seals);
  co_await append(record);
  // Check now: two more labels would overwrite both pages, and hide a replaced file.
  co_await guard_.check_label();
}

Task<> ManifestRecorder::record_prepare(PrepareJob& job) {
  record::Record record =
      prepare_record(job.commit, contents_.changes, contents_.held, std::move(job.delta));
  record.set_blocks_label(kLongestLabel);
  const bool has_blocks = stores_blocks(contents_.changes, contents_.held);
  const uint64_t reserve =
      ManifestWriter::drop_reserve_bytes(contents_.held.size() + contents_.changes.gained.size());
  // One page more, for the outcome.
  co_await make_room(frame_bytes(record) + kPageBytes, reserve,
                     !has_blocks && contents_.changes.gained.empty());
  // The record's label vouches for mended blocks whether or not the epoch commits.
  const bool vouches = has_mended_blocks_ || guard_.lacks_label();
  if (vouches) co_await sync_blocks();
  // A check comes last, so that it shows that the files were still in place after everything had
  // become durable.
  if (has_blocks || vouches) {
    co_await append_with_staged_blocks(record);
    co_await guard_.check();
  } else {
    co_await append(record);
    co_await guard_.check_without_new_blocks();
  }
  contents_.prepared = job.commit;
}

/// The record may become durable before the blocks that it names. That does no harm: an epoch is
/// committed only if its prepare has returned.
Task<> ManifestRecorder::append_with_staged_blocks(record::Record& record) {
  TaskGroup steps(loop_);
  if (std::exchange(has_unsynced_blocks_, false)) {
    steps.spawn(disk_.sync(kBlocksFile));
    co_await guard_.write_new_label();
  }
  steps.spawn(append(record));
  steps.spawn(guard_.check_blocks(contents_.changes.staged, FolderGuard::Record::prepare));
  co_await steps.wait();
}

Task<> ManifestRecorder::record_outcome() {
  record::Record record;
  record.mutable_outcome();
  co_await append(record);
}

/// A crash may leave only the spare's record. That looks like a lost last record, and counts too.
Task<> ManifestRecorder::repeat_commit() {
  // The spare lacks room only if someone has cut it short, on a disk that is full.
  bool has_spare = false;
  if (contents_.id != StoreId::none) has_spare = co_await manifest_.make_room(0);
  const Stamp commit = contents_.committed;
  if (withholds_outcome()) {
    co_await record_tentatively(has_spare);
  } else if (outcome_ == Outcome::recorded) {
    if (has_spare) co_await manifest_.repeat_in_spare(commit);
  } else if (has_spare) {
    record::Record record;
    record.mutable_outcome();
    record.set_blocks_label(guard_.label());
    co_await manifest_.append_and_repeat(commit, record);
    outcome_is_recorded();
  } else {
    co_await record_outcome();
  }
  repeated_ = commit;
}

Task<> ManifestRecorder::record_tentatively(bool has_spare) {
  record::Record record;
  record.mutable_outcome()->set_is_tentative(true);
  record.set_blocks_label(guard_.label());
  if (!has_spare) co_return co_await manifest_.append(contents_.committed, record);
  co_await manifest_.append_and_repeat(contents_.committed, record);
}

/// An opening may have undone that commit. If a frame went on naming it, the log would seem to
/// have lost records.
Task<> ManifestRecorder::retract_commit() {
  const bool is_committed = std::exchange(inherited_commit_, std::nullopt) == contents_.committed;
  if (is_committed || contents_.id == StoreId::none) co_return;
  const bool has_spare = co_await manifest_.make_room(0);
  co_await record_tentatively(has_spare);
}

Task<> ManifestRecorder::make_room(uint64_t bytes, uint64_t reserve_bytes, bool may_use_reserve) {
  bool has_room = co_await manifest_.make_room(bytes + reserve_bytes);
  if (has_room) co_return;
  if (outcome_ != Outcome::recorded) co_await record_outcome();  // That frees the retired slots.
  co_await slots_.release_unused(quota_.slot_bytes);
  has_room = co_await manifest_.make_room(bytes + reserve_bytes);
  if (!has_room && may_use_reserve) has_room = co_await manifest_.make_room(bytes);
  if (!has_room) throw quota_.refusal(manifest_.missing_bytes(bytes + reserve_bytes));
}

Task<> ManifestRecorder::sync_blocks() {
  if (!std::exchange(has_unsynced_blocks_, false) && !guard_.lacks_label()) co_return;
  has_mended_blocks_ = false;
  TaskGroup both(loop_);
  both.spawn(guard_.write_new_label());
  both.spawn(disk_.sync(kBlocksFile));
  co_await both.wait();
}

Task<> ManifestRecorder::append(record::Record& record) {
  record.set_blocks_label(guard_.label());
  co_await manifest_.append(contents_.committed, record);
  outcome_is_recorded();
}

/// Every record names the commit that the store is at, and so gives the outcome of the prepare
/// before it. No later prepare can have been committed or rolled back while the record was being
/// written, because only the recorder's own task writes prepares.
void ManifestRecorder::outcome_is_recorded() {
  outcome_ = Outcome::recorded;
  outcome_timer_.reset();
  slots_.free_retired();
  recorded_.notify_all();
}

}  // namespace epocharray::store
