#include "store/shadow_store.h"

#include "base/hash.h"
#include "base/settings.h"
#include "codec/image.h"

namespace epocharray {

Task<std::unique_ptr<Store>> Store::open(Loop& loop, Disk& disk, Options options) {
  auto store = std::make_unique<store::ShadowStore>(loop, disk, std::move(options));
  co_await store->load();
  co_return store;
}

}  // namespace epocharray

namespace epocharray::store {
namespace {

using Kind = DiskRequest::Kind;

/// The next prepare records an outcome for nothing, so a job that syncs often pays one fdatasync
/// for each. One that frees many slots should not have to wait for them.
constexpr auto kOutcomeDelay = std::chrono::milliseconds(200);
constexpr size_t kFewRetiredSlots = 16;

Task<Buffer> read_durably(WatchedDisk& disk, FileId file, uint64_t bytes) {
  // The last process may have died before its sync. What is acted on must outlast a power loss,
  // even if it is only that the file is empty.
  co_await disk.sync(file);
  if (bytes == 0) co_return Buffer();
  const DiskRequest request{Kind::read, file, 0, 0, page_buffer(round_up_to_page(bytes))};
  co_await disk.require(request);
  co_return request.buffer;
}

DiskRequest request_for(Kind kind, Slot slot, const Buffer& buffer) {
  return {kind, kBlocksFile, slot.offset(), 0, buffer.resized(round_up_to_page(slot.bytes))};
}

void sort_without_repeats(std::vector<ExtentId>& extents) {
  std::ranges::sort(extents);
  extents.erase(std::unique(extents.begin(), extents.end()), extents.end());
}

}  // namespace

ShadowStore::ShadowStore(Loop& loop, Disk& disk, Options options)
    : loop_(loop),
      counters_(options.counters),
      quota_{options.worker_name, options.quota_bytes},
      disk_(loop, disk, options.worker_name, options.hang_timeout),
      slots_(loop, disk_, quota_, [this] { record_outcome_now(); }),
      manifest_(loop, disk_, quota_, options.log_bytes),
      recorded_(loop) {
  disk_.on_failure([this, tell = options.on_failure](const std::string& why) {
    recorded_.notify_all();
    slots_.wake_waiters();
    if (tell) tell(DiskFailure(why));
  });
}

Task<> ShadowStore::load() {
  const std::vector<uint64_t> file_bytes = co_await disk_.open();
  const Buffer first = co_await read_durably(disk_, FileId{0}, file_bytes[0]);
  const Buffer second = co_await read_durably(disk_, FileId{1}, file_bytes[1]);
  Replayed found = replay({first.view(), second.view()}, "worker " + quota_.worker_name);
  manifest_.resume(found, file_bytes);
  id_ = found.id;
  block_bytes_ = found.block_bytes;
  committed_ = found.committed;
  held_ = std::move(found.held);
  prepared_ = found.prepared;
  changes_ = std::move(found.prepared_changes);
  damage_ = std::move(found.damage);
  metadata_ = std::move(found.metadata);

  slots_.reset(std::max(block_bytes_, kMinBlockBytes), file_bytes[raw(kBlocksFile)]);
  const auto mark_taken = [this](Slot slot) { slots_.mark_taken(slot); };
  for_each_slot(held_, mark_taken);
  for_each_slot(changes_.staged, mark_taken);
  // The quota may have been lowered, and filling the file's unknown holes must not exceed it
  // either. In a damaged store, though, the slots that look spare may be all that is left of some
  // data.
  if (quota_.used_bytes() > quota_.limit_bytes && damage_.empty()) {
    co_await slots_.release_spare(quota_.used_bytes() - quota_.limit_bytes);
  }
}

uint64_t ShadowStore::stored_bytes(ExtentId extent) const {
  uint64_t bytes = 0;
  for_each_slot(held_.at(extent), [&](Slot slot) { bytes += round_up_to_page(slot.bytes); });
  return bytes;
}

bool ShadowStore::is_staged(BlockId block) const {
  const auto found = changes_.staged.find(extent_of(block));
  return found != changes_.staged.end() &&
         ((found->second.stored() | found->second.zeroed()) & mask_of(block)) != 0;
}

Task<Store::Read> ShadowStore::read(BlockId block, Version version, Buffer into) {
  Read read = co_await read_image(block, version, into);
  if (read.status == Read::Status::data && !expand(into.span(), read.image_bytes)) {
    read.status = Read::Status::corrupt;
  }
  co_return read;
}

Task<Store::Read> ShadowStore::read_image(BlockId block, Version version, Buffer into) {
  disk_.throw_if_failed();
  const bool is_committed = version == Version::committed;
  EA_CHECK(is_committed ? holds(extent_of(block)) : is_staged(block));
  EA_CHECK(into.size() == block_bytes_);
  const auto location = locate(is_committed ? held_ : changes_.staged, block);
  if (!location) co_return Read{Read::Status::zeros};

  const Slot slot = location->slot;
  const DiskRequest request = request_for(Kind::read, slot, into);
  if (counters_ != nullptr) counters_->add(Counter::disk_bytes_read, request.buffer.size());
  auto unpin = slots_.pin(slot);
  const std::error_code error = co_await disk_.attempt(request, std::move(unpin));
  const bool is_intact = !error && checksum(into.span().first(slot.bytes)) == location->checksum;
  co_return Read{is_intact ? Read::Status::data : Read::Status::corrupt, location->checksum,
                 slot.bytes};
}

Task<> ShadowStore::write_image(Slot slot, Buffer image) {
  const DiskRequest request = request_for(Kind::write, slot, image);
  // What the buffer held before, perhaps of an array that was dropped, is not to reach the disk.
  std::ranges::fill(request.buffer.span().subspan(slot.bytes), std::byte{0});
  if (counters_ != nullptr) counters_->add(Counter::disk_bytes_written, request.buffer.size());
  auto unpin = slots_.pin(slot);
  if (!co_await disk_.take_space(request, std::move(unpin))) throw quota_.refusal(0);
}

Task<> ShadowStore::write_block(BlockTable& table, BlockId block, Buffer image, uint32_t checksum) {
  disk_.throw_if_failed();
  EA_CHECK(id_ != StoreId::none && image.size() > 0 && image.size() <= block_bytes_);
  const uint64_t attempt = attempt_;
  std::optional<Slot> unused = co_await slots_.take(static_cast<uint32_t>(image.size()));
  const Finally free_unused([&] {
    if (unused) slots_.free(*unused);
  });

  const Slot slot = *unused;
  co_await write_image(slot, std::move(image));
  if (attempt != attempt_) co_return;
  has_unsynced_blocks_ = true;
  unused = table[extent_of(block)].put(position_in_extent(block), {slot, checksum});
}

Task<> ShadowStore::stage(BlockId block, Buffer image, uint32_t checksum) {
  EA_CHECK(!is_epoch_ending());
  ++stages_under_way_;
  const Finally count_out([this] { --stages_under_way_; });
  co_await write_block(changes_.staged, block, std::move(image), checksum);
}

void ShadowStore::stage_zeros(BlockId block) {
  EA_CHECK(!is_epoch_ending());
  const auto before = changes_.staged[extent_of(block)].put_zeros(position_in_extent(block));
  if (before) slots_.free(*before);
}

Task<> ShadowStore::restore(BlockId block, Buffer image, uint32_t checksum) {
  return write_block(restored_, block, std::move(image), checksum);
}

Task<> ShadowStore::heal(BlockId block, Buffer bytes) {
  disk_.throw_if_failed();
  const auto location = locate(held_, block);
  if (!location) co_return;
  Buffer image = bytes;
  if (location->slot.bytes < block_bytes_)
    image = compress(bytes.data(), page_buffer(block_bytes_));
  if (image.size() != location->slot.bytes || checksum(image.span()) != location->checksum)
    co_return;
  // In place: these are the bytes that the manifest says are there, so a torn write loses nothing.
  co_await write_image(location->slot, std::move(image));
  co_await disk_.sync(kBlocksFile);
}

Task<> ShadowStore::adopt(StoreId id, uint32_t block_bytes, Stamp commit, std::string snapshot) {
  EA_CHECK(id != StoreId::none && block_bytes > 0 && block_bytes % kPageBytes == 0);
  co_await settle();
  forget_attempt();
  id_ = StoreId::none;
  committed_ = {};
  held_.clear();
  const auto job = std::make_shared<AdoptJob>();
  *job = {{}, id, block_bytes, commit, std::move(snapshot)};
  adopting_ = job;
  co_await result_of(job);
}

std::shared_ptr<ShadowStore::SealJob> ShadowStore::seal_job_of(ExtentId extent) const {
  if (sealing_ && sealing_->extents.contains(extent)) return sealing_;
  return next_sealing_ && next_sealing_->extents.contains(extent) ? next_sealing_ : nullptr;
}

Task<> ShadowStore::seal(ExtentId extent) {
  disk_.throw_if_failed();
  EA_CHECK(id_ != StoreId::none);
  if (holds(extent) || is_epoch_ending()) co_return;
  auto job = seal_job_of(extent);
  if (!job) {
    if (!next_sealing_) next_sealing_ = std::make_shared<SealJob>();
    job = next_sealing_;
    job->extents[extent] = std::move(restored_[extent]);
    restored_.erase(extent);
  }
  co_await result_of(job);
}

Task<> ShadowStore::prepare(Prepare prepare) {
  disk_.throw_if_failed();
  EA_CHECK(id_ != StoreId::none && !is_epoch_ending() && stages_under_way_ == 0);
  EA_CHECK(prepare.commit != committed_);
  sort_without_repeats(prepare.dropped);
  std::erase_if(prepare.gained, [&](ExtentId extent) {
    return holds(extent) || std::ranges::binary_search(prepare.dropped, extent);
  });
  // The caller takes an extent whose seal is still under way for one that is not held, and so does
  // not keep it up to date. It is good for this commit, but must not pass into the next.
  for (const auto& job : {sealing_, next_sealing_}) {
    if (!job) continue;
    for (const auto& [extent, blocks] : job->extents) prepare.dropped.push_back(extent);
  }
  sort_without_repeats(prepare.dropped);
  sort_without_repeats(prepare.gained);
  changes_.dropped = std::move(prepare.dropped);
  changes_.gained = std::move(prepare.gained);

  const auto job = std::make_shared<PrepareJob>();
  *job = {{}, prepare.commit, std::move(prepare.delta)};
  preparing_ = job;
  co_await result_of(job);
}

Task<> ShadowStore::result_of(std::shared_ptr<const Job> job) {
  wake_recorder();
  while (!job->done) {
    disk_.throw_if_failed();
    co_await recorded_.wait();
  }
  if (job->refusal) std::rethrow_exception(job->refusal);
}

Task<> ShadowStore::settle() {
  for (disk_.throw_if_failed(); is_recording_; disk_.throw_if_failed()) co_await recorded_.wait();
}

Task<> ShadowStore::close() {
  record_outcome_now();
  co_await settle();
  co_await slots_.finish_releasing();
  co_await slots_.quiet();
}

void ShadowStore::commit() {
  EA_CHECK(prepared_.has_value());
  uint64_t written_pages = 0;
  for_each_slot(changes_.staged, [&](Slot slot) { written_pages += slot.run().pages; });
  const uint64_t retired_before = slots_.retired_pages();
  apply_changes(changes_, held_, [this](Slot slot) { slots_.retire(slot); });
  const uint64_t freed_pages = slots_.retired_pages() - retired_before;
  committed_ = *prepared_;
  forget_attempt();
  await_record();
  slots_.after_commit(written_pages, freed_pages);
}

void ShadowStore::rollback() {
  EA_CHECK(!preparing_);
  const bool was_prepared = prepared_.has_value();
  for_each_slot(changes_.staged,
                [&](Slot slot) { was_prepared ? slots_.retire(slot) : slots_.free(slot); });
  forget_attempt();
  if (was_prepared) await_record();
}

void ShadowStore::forget_attempt() {
  for_each_slot(restored_, [this](Slot slot) { slots_.free(slot); });
  restored_.clear();
  changes_ = {};
  prepared_.reset();
  ++attempt_;
}

void ShadowStore::await_record() {
  outcome_ = Outcome::can_wait;
  if (slots_.retired_count() > kFewRetiredSlots) return record_outcome_now();
  outcome_timer_ = loop_.after(kOutcomeDelay, [this] { record_outcome_now(); });
}

bool ShadowStore::wants_checkpoint() const {
  return id_ != StoreId::none && !checkpoint_snapshot_ && manifest_.wants_checkpoint(held_.size());
}

void ShadowStore::checkpoint(std::string snapshot) {
  if (id_ == StoreId::none || checkpoint_snapshot_ || is_epoch_ending()) return;
  checkpoint_snapshot_ = std::move(snapshot);
  wake_recorder();
}

}  // namespace epocharray::store
