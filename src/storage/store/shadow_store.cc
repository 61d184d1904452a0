#include "storage/store/shadow_store.h"

#include <map>

#include "base/hash.h"
#include "base/settings.h"
#include "io/off_loop.h"
#include "storage/codec/encoded_block.h"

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

/// The pause between two tries to read something back is the hang timeout divided by this.
constexpr int kPausesPerHang = 100;
/// Enough for the pages of 3 GB.
constexpr uint64_t kLeastPageIndexBytes = 4 << 20;

/// `errors` gets an entry if some page can't be read.
Task<Buffer> read_durably(WatchedDisk& disk, FileId file, uint64_t bytes,
                          std::map<FileId, std::error_code>& errors) {
  // The previous process may have died before it synced the file. Whatever this process reads and
  // acts on must survive a power loss, even the fact that the file is empty. So sync first.
  co_await disk.sync(file);
  if (bytes == 0) co_return Buffer();
  const DiskRequest whole{Kind::read, file, 0, 0, page_buffer(round_up_to_page(bytes))};
  const std::error_code first_error = co_await disk.attempt(whole);
  for (uint64_t offset = 0; first_error && offset < bytes; offset += kPageBytes) {
    const DiskRequest page{Kind::read, file, offset, 0,
                           whole.buffer.after(offset).first(kPageBytes)};
    const std::error_code error = co_await disk.read_patiently(page);
    if (!error) continue;
    errors[file] = error;
    mark_unreadable(page.buffer);
  }
  co_return whole.buffer;
}

DiskRequest request_for(Kind kind, Slot slot, const Buffer& buffer) {
  return {kind, kBlocksFile, slot.offset(), 0, buffer.resized(round_up_to_page(slot.bytes))};
}

std::optional<Location> any_location(const BlockTable& table) {
  for (const auto& [extent, blocks] : table) {
    if (!blocks.locations().empty()) return blocks.locations().front();
  }
  return std::nullopt;
}

void sort_without_repeats(std::vector<ExtentId>& extents) {
  std::ranges::sort(extents);
  extents.erase(std::unique(extents.begin(), extents.end()), extents.end());
}

}  // namespace

ShadowStore::ShadowStore(Loop& loop, Disk& disk, Options options)
    : loop_(loop),
      counters_(options.counters),
      watch_period_(options.watch_period),
      on_commit_recorded_(options.on_commit_recorded),
      quota_{options.worker_name, options.quota_bytes},
      disk_(loop, disk, options.worker_name, options.hang_timeout, options.counters),
      page_index_(loop, disk_, quota_, options.counters, options.table_bytes,
                  std::max(options.table_bytes, kLeastPageIndexBytes)),
      slots_(
          loop, disk_, quota_, [this] { recorder_.record_outcome_now(); },
          [this](Slot slot) {
            page_index_.erase(slot);
            note_checked(slot);
          }),
      delta_pages_(options.counters),
      delta_reads_(loop, disk_, slots_, options.counters),
      table_bytes_(options.table_bytes),
      epoch_ended_(loop),
      merge_ended_(loop),
      recorder_(loop, disk_, quota_, slots_, delta_pages_, contents_, options.log_bytes),
      read_back_(loop, disk_, slots_, options.hang_timeout / kPausesPerHang) {
  disk_.on_failure([this, tell = options.on_failure](const std::string& why) {
    recorder_.wake_waiters();
    slots_.wake_waiters();
    if (tell) tell(DiskFailure(why));
  });
}

Task<> ShadowStore::load() {
  const std::vector<uint64_t> file_bytes = co_await disk_.open();
  quota_.page_sum_bytes = round_up_to_page(file_bytes[raw(kPageSumsFile)]);
  std::map<FileId, std::error_code> errors;
  const Buffer first = co_await read_durably(disk_, FileId{0}, file_bytes[0], errors);
  const Buffer second = co_await read_durably(disk_, FileId{1}, file_bytes[1], errors);
  const ManifestBytes manifests{first.view(), second.view()};
  Replayed found = replay(manifests, "worker " + quota_.worker_name);
  for (const auto& [file, error] : errors) {
    if (!is_spare(file, found)) disk_.fail_for_damage(file, "can't be read: " + error.message());
  }
  co_await recorder_.resume(found, file_bytes, manifests);
  damage_ = std::move(found.damage);
  may_have_unlisted_data_ = !damage_.empty() || (found.id == StoreId::none &&
                                                 file_bytes[raw(kBlocksFile)] > kLabelSlot.bytes);
  metadata_ = std::move(found.metadata);
  contents_ = std::move(static_cast<Contents&>(found));

  slots_.reset(std::max(contents_.block_bytes, kMinBlockBytes), file_bytes[raw(kBlocksFile)]);
  const auto mark_taken = [this](Slot slot) {
    slots_.mark_taken(slot);
    is_unchecked_.resize(std::max<size_t>(is_unchecked_.size(), slot.run().end()));
    is_unchecked_[slot.first_page] = true;
  };
  if (contents_.id != StoreId::none) mark_taken(kLabelSlot);
  for_each_slot(contents_.held, mark_taken);
  committed_slot_bytes_ = bytes_of_blocks();
  for_each_slot(contents_.changes.staged, mark_taken);
  delta_pages_.add_all(contents_, mark_taken);
  co_await recorder_.guard().resume(found.blocks_label);
  if (watch_period_ > Duration::zero()) recorder_.guard().start_watching(watch_period_);
  // The counted space can exceed the quota: the quota may have been lowered, and the file's holes
  // count as unused pages until they are released. But a damaged store releases nothing, because
  // slots that look unused may hold the last copy of some data.
  if (quota_.used_bytes() > quota_.limit_bytes && damage_.empty()) {
    co_await slots_.release_unused(quota_.used_bytes() - quota_.limit_bytes);
  }
  if (damage_.empty()) co_await test_disk_if_unreadable();
}

/// Keeps a worker that was restarted because of an unreadable disk from joining the job again. The
/// test writes to the disk, so it is skipped if a sample block can be read: the disk may be
/// failing, and still hold the only copy of some blocks.
Task<> ShadowStore::test_disk_if_unreadable() {
  std::optional<Location> sample = any_location(contents_.held);
  if (!sample) sample = any_location(contents_.changes.staged);
  if (!sample) co_return;
  const bool is_readable = co_await read_back_.is_readable(sample->slot, sample->checksum);
  if (!is_readable) co_await read_back_.test_disk();
}

uint64_t ShadowStore::stored_bytes(ExtentId extent) const {
  uint64_t bytes = 0;
  for_each_slot(contents_.held.at(extent),
                [&](Slot slot) { bytes += round_up_to_page(slot.bytes); });
  for (const BlockDelta& delta : contents_.held.at(extent).deltas()) bytes += delta.bytes;
  return bytes;
}

std::optional<BlockId> ShadowStore::next_stored(BlockId block) const {
  const ExtentId first = extent_of(block);
  for (auto held = contents_.held.lower_bound(first); held != contents_.held.end(); ++held) {
    const uint32_t skipped = held->first == first ? position_in_extent(block) : 0;
    const BlockMask candidates = held->second.stored() & (kAllBlocks << skipped);
    if (candidates != 0) return block_at(held->first, std::countr_zero(candidates));
  }
  return std::nullopt;
}

Store::FileRange ShadowStore::place_of(BlockId block) const {
  const auto location = locate(contents_.held, block);
  if (!location) return {};
  return {location->slot.offset(), location->slot.bytes, location->checksum,
          !deltas_in(contents_.held, block).empty()};
}

std::vector<ExtentId> ShadowStore::prepared_extents() const {
  const Changes& changes = contents_.changes;
  std::vector<ExtentId> extents = extents_in(changes.staged);
  extents.insert(extents.end(), changes.gained.begin(), changes.gained.end());
  extents.insert(extents.end(), changes.dropped.begin(), changes.dropped.end());
  return extents;
}

std::vector<ExtentId> ShadowStore::staged_extents() const {
  return extents_in(contents_.changes.staged);
}

uint32_t ShadowStore::checksum_after_commit(ExtentId extent, bool ignores_zeros) const {
  if (checksums_of_zeros_.empty()) {
    const Buffer zeros = page_buffer(contents_.block_bytes);
    std::fill_n(zeros.data(), contents_.block_bytes, std::byte{});
    const Buffer compressed = compress(zeros.data(), page_buffer(contents_.block_bytes));
    checksums_of_zeros_ = {checksum(zeros.span()), checksum(compressed.span())};
  }
  uint64_t digest = 0;
  bool is_empty = ignores_zeros;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(extent, position);
    const auto location =
        locate(is_staged(block) ? contents_.changes.staged : contents_.held, block);
    const bool counts = location && !(ignores_zeros && std::ranges::count(checksums_of_zeros_,
                                                                          location->checksum) > 0);
    is_empty &= !counts;
    digest = scramble(digest + (counts ? location->checksum + uint64_t{2} : 1));
  }
  return is_empty ? 0 : static_cast<uint32_t>(digest);
}

bool ShadowStore::is_staged(BlockId block) const {
  return is_staged_whole(block) || unwritten_.contains(block) ||
         !deltas_in(contents_.changes.staged, block).empty();
}

bool ShadowStore::is_staged_whole(BlockId block) const {
  const auto found = contents_.changes.staged.find(extent_of(block));
  return found != contents_.changes.staged.end() &&
         ((found->second.stored() | found->second.zeroed()) & mask_of(block)) != 0;
}

Task<Store::Read> ShadowStore::read(BlockId block, Version version, Buffer into) {
  return read_and_verify(block, version, std::move(into), Form::expanded);
}

Task<Store::Read> ShadowStore::read_encoded(BlockId block, Version version, Buffer into) {
  return read_and_verify(block, version, std::move(into), Form::encoded);
}

Task<Store::Read> ShadowStore::read_and_verify(BlockId block, Version version, Buffer into,
                                               Form form) {
  disk_.throw_if_failed();
  const bool is_committed = version == Version::committed;
  EA_CHECK(is_committed ? holds(extent_of(block)) : is_staged(block));
  EA_CHECK(into.size() == contents_.block_bytes);
  Chain chain = is_committed ? chain_in(contents_.held, block) : staged_chain(block);
  if (!chain.base) co_return Read{Read::Status::zeros};
  // A staged block can be made again, but a committed one may have no other copy.
  const bool needs_committed = is_committed || !is_staged_whole(block);
  const int tries = needs_committed ? SlotPool::kReadTries : 1;
  const Read read = co_await read_chain(std::move(chain), tries, std::move(into), form);
  if (read.status == Read::Status::corrupt && needs_committed) note_corrupt(block);
  co_return read;
}

Task<Store::Read::Status> ShadowStore::read_part(BlockId block, IntervalSet bytes, Buffer into) {
  disk_.throw_if_failed();
  EA_CHECK(holds(extent_of(block)) && into.size() == contents_.block_bytes);
  Chain chain = chain_in(contents_.held, block);
  if (!chain.base) co_return Read::Status::zeros;
  const bool is_intact = co_await read_bytes_of_chain(std::move(chain), bytes, std::move(into));
  if (!is_intact) note_corrupt(block);
  co_return is_intact ? Read::Status::data : Read::Status::corrupt;
}

void ShadowStore::note_corrupt(BlockId block) {
  if (holds(extent_of(block))) corrupt_.insert(extent_of(block));
  if (!deltas_in(contents_.held, block).empty()) corrupt_chains_.insert(block);
}

Task<Store::Read> ShadowStore::read_slot(Location location, int tries, Buffer into, Form form) {
  const Slot slot = location.slot;
  const DiskRequest request = request_for(Kind::read, slot, into);
  count(Counter::disk_bytes_read, request.buffer.size());
  const std::error_code error = co_await slots_.read(slot, request, tries);
  bool is_intact = false;
  const auto verify = [&] {
    is_intact = !error && checksum(into.span().first(slot.bytes)) == location.checksum &&
                (form == Form::encoded || expand(into.span(), slot.bytes));
  };
  OffLoop verifying(loop_, slot.bytes, std::cref(verify));  // A copy would be allocated.
  co_await verifying.done();
  if (!is_intact) read_back_.start_test();
  if (is_intact && form == Form::expanded) note_checked(slot);
  co_return Read{is_intact ? Read::Status::data : Read::Status::corrupt, location.checksum,
                 slot.bytes};
}

Task<> ShadowStore::write_encoded(Slot slot, Buffer encoded) {
  const DiskRequest request = request_for(Kind::write, slot, encoded);
  // Zero the rest of the last page. The buffer's earlier contents, perhaps of an array that was
  // dropped, must not reach the disk.
  std::ranges::fill(request.buffer.span().subspan(slot.bytes), std::byte{0});
  count(Counter::disk_bytes_written, request.buffer.size());
  auto unpin = slots_.pin(slot);
  if (!co_await disk_.take_space(request, std::move(unpin))) throw quota_.refusal(0);
}

Task<> ShadowStore::write_block(BlockTable& table, BlockId block, Buffer encoded,
                                uint32_t checksum) {
  disk_.throw_if_failed();
  EA_CHECK(contents_.id != StoreId::none && encoded.size() > 0 &&
           encoded.size() <= contents_.block_bytes);
  const uint64_t attempt = attempt_;
  std::optional<Slot> unused = co_await slots_.take(static_cast<uint32_t>(encoded.size()));
  const Finally free_unused([&] {
    if (unused) slots_.free(*unused);
  });

  const Slot slot = *unused;
  RunningChecksums checksums;
  const auto sum = [&] { checksums = running_checksums(encoded.span()); };
  OffLoop summing(loop_, slot.bytes, std::cref(sum));
  co_await write_encoded(slot, encoded);
  co_await summing.done();
  if (attempt != attempt_) co_return;
  page_index_.insert({slot, checksum}, std::move(checksums));
  if (page_index_.has_room_for_tails())
    page_index_.insert_tail({slot, checksum}, tail_of(encoded.span(), contents_.block_bytes));
  recorder_.note_unsynced_blocks();
  if (&table == &contents_.changes.staged) forget_staged_delta(block);
  unused = table[extent_of(block)].put(position_in_extent(block), {slot, checksum});
}

Task<> ShadowStore::stage(BlockId block, Buffer encoded, uint32_t checksum) {
  EA_CHECK(!is_epoch_ending());
  confirm_commit();
  ++stages_under_way_;
  const Finally count_out([this] { --stages_under_way_; });
  const uint64_t attempt = attempt_;
  co_await merge_chains_if_short_of_room();
  if (attempt != attempt_) co_return;
  co_await write_block(contents_.changes.staged, block, std::move(encoded), checksum);
}

void ShadowStore::stage_zeros(BlockId block) {
  EA_CHECK(!is_epoch_ending());
  forget_staged_delta(block);
  const auto before =
      contents_.changes.staged[extent_of(block)].put_zeros(position_in_extent(block));
  if (before) slots_.free(*before);
}

Task<> ShadowStore::restore(BlockId block, Buffer encoded, uint32_t checksum) {
  const uint64_t attempt = attempt_;
  co_await merge_chains_if_short_of_room();
  if (attempt != attempt_) co_return;
  co_await write_block(restored_, block, std::move(encoded), checksum);
}

Task<> ShadowStore::heal(BlockId block, Buffer bytes) {
  disk_.throw_if_failed();
  const auto location = locate(contents_.held, block);
  if (!location) co_return;
  const bool has_deltas = place_of(block).has_deltas;
  Buffer encoded = bytes;
  if (has_deltas || location->slot.bytes < contents_.block_bytes) {
    encoded = compress(bytes.data(), page_buffer(contents_.block_bytes));
  }
  const bool is_written = co_await mend(block, std::move(encoded));
  if (!is_written || has_deltas) co_return;  // A record makes a new slot durable.
  co_await disk_.sync(kBlocksFile);
  if (locate(contents_.held, block) != location) co_return;
  co_await read_back_.require_readable(location->slot, location->checksum);
}

Task<bool> ShadowStore::mend(BlockId block, Buffer encoded) {
  disk_.throw_if_failed();
  if (place_of(block).has_deltas) co_return co_await replace_chain(block, std::move(encoded));
  const auto location = locate(contents_.held, block);
  if (!location || encoded.size() != location->slot.bytes ||
      checksum(encoded.span()) != location->checksum) {
    co_return false;
  }
  // In place: these are the bytes that the manifest says are there, so a torn write loses nothing.
  co_await write_encoded(location->slot, std::move(encoded));
  recorder_.note_mended_block();
  co_return true;
}

Task<> ShadowStore::install_snapshot(StoreId id, uint32_t block_bytes, Stamp commit,
                                     std::string snapshot, KeepOldFiles keep) {
  EA_CHECK(id != StoreId::none && block_bytes > 0 && block_bytes % kPageBytes == 0);
  read_back_.cancel_test();
  co_await page_index_.sums().erase();
  is_unchecked_ = {};
  co_await quiesce();
  const Epoch old_epoch = contents_.committed.epoch;
  const bool has_unlisted_data = std::exchange(may_have_unlisted_data_, false);
  if (old_epoch == Epoch{} && !contents_.prepared && !has_unlisted_data) keep = nullptr;
  forget_attempt();
  contents_.id = StoreId::none;
  contents_.committed = {};
  contents_.held.clear();
  delta_pages_.clear();
  committed_slot_bytes_ = 0;
  co_await recorder_.install_snapshot(id, block_bytes, commit, std::move(snapshot), old_epoch,
                                      std::move(keep));
}

Task<> ShadowStore::skip_to(Stamp commit, std::string snapshot) {
  EA_CHECK(contents_.id != StoreId::none && commit.epoch > contents_.committed.epoch);
  rollback();
  return recorder_.skip_to(commit, std::move(snapshot));
}

Task<> ShadowStore::seal(ExtentId extent) {
  disk_.throw_if_failed();
  EA_CHECK(contents_.id != StoreId::none);
  if (holds(extent) || is_epoch_ending()) co_return;
  co_await recorder_.seal(extent, restored_);
}

void ShadowStore::stage_restored(ExtentId extent) {
  EA_CHECK(!is_epoch_ending());
  ExtentBlocks& restored = restored_[extent];
  for_each_position(restored.stored(), [&](uint32_t position) {
    if (is_staged(block_at(extent, position))) return;
    contents_.changes.staged[extent].put(position, *restored.find(position));
    restored.erase(position);
  });
}

Task<> ShadowStore::prepare(Prepare prepare) {
  disk_.throw_if_failed();
  EA_CHECK(contents_.id != StoreId::none && !is_epoch_ending() && stages_under_way_ == 0);
  EA_CHECK(prepare.commit != contents_.committed);
  sort_without_repeats(prepare.dropped);
  std::erase_if(prepare.gained, [&](ExtentId extent) {
    return holds(extent) || std::ranges::binary_search(prepare.dropped, extent);
  });
  // The caller regards an extent whose seal is still under way as not held, and so has not staged
  // this epoch's changes to it. The extent is right for the current commit, but would be stale in
  // the next, so it is dropped.
  for (const ExtentId extent : recorder_.being_sealed()) prepare.dropped.push_back(extent);
  sort_without_repeats(prepare.dropped);
  sort_without_repeats(prepare.gained);
  contents_.changes.dropped = std::move(prepare.dropped);
  contents_.changes.gained = std::move(prepare.gained);
  co_await recorder_.prepare(prepare.commit, std::move(prepare.delta));
}

Task<> ShadowStore::confirm_copies() {
  if (recorder_.has_mended_blocks()) co_await disk_.sync(kBlocksFile);
  co_await recorder_.check_committed();
}

Task<> ShadowStore::close() {
  read_back_.cancel_test();
  recorder_.guard().stop_watching();
  recorder_.record_outcome_now();
  co_await quiesce();
  co_await slots_.finish_releasing();
  co_await slots_.quiet();
  Task<> saving = next_stored({}) || contents_.prepared ? page_index_.sums().flush()
                                                        : page_index_.sums().erase();
  co_await saving;
}

void ShadowStore::commit_tentatively() {
  for (const ExtentId extent : contents_.changes.dropped) corrupt_.erase(extent);
  corrupt_chains_.clear();
  EA_CHECK(contents_.prepared.has_value() && !recorder_.is_preparing());
  uint64_t written_pages = 0;
  for_each_slot(contents_.changes.staged, [&](Slot slot) { written_pages += slot.run().pages; });
  uint64_t delta_bytes = 0;
  for_each_delta(contents_.changes.staged,
                 [&](const BlockDelta& delta) { delta_bytes += delta.bytes; });
  written_pages += round_up_to_page(delta_bytes) / kPageBytes;
  const uint64_t retired_before = slots_.retired_pages();
  delta_pages_.apply(contents_.changes, contents_.held, [this](Slot slot) { slots_.retire(slot); });
  const uint64_t freed_pages = slots_.retired_pages() - retired_before;
  contents_.committed = *contents_.prepared;
  forget_attempt();
  recorder_.withhold_outcome();
  slots_.after_commit(written_pages, freed_pages);
}

void ShadowStore::confirm_commit() {
  if (!recorder_.withholds_outcome()) return;
  recorder_.release_outcome();
  epoch_ended_.notify_all();
}

void ShadowStore::rollback() {
  EA_CHECK(!recorder_.is_preparing());
  const bool was_prepared = contents_.prepared.has_value();
  finish_or_die("rolling back", [&] {
    const auto unused = [&](Slot slot) { was_prepared ? slots_.retire(slot) : slots_.free(slot); };
    for_each_slot(contents_.changes.staged, unused);
    for_each_delta(contents_.changes.staged,
                   [&](const BlockDelta& delta) { delta_pages_.remove(delta, unused); });
    forget_attempt();
    if (was_prepared) recorder_.record_outcome_soon();
  });
}

Task<> ShadowStore::give_back_space() {
  if (!damage_.empty() || is_suspect()) co_return;
  co_await recorder_.record_outcome_and_wait();  // That frees the retired slots.
  co_await slots_.quiet();
  co_await slots_.release_unused(quota_.slot_bytes);
}

void ShadowStore::forget_attempt() {
  for_each_slot(restored_, [this](Slot slot) { slots_.free(slot); });
  restored_.clear();
  contents_.changes = {};
  contents_.prepared.reset();
  unwritten_.clear();
  pack_ = {};
  next_to_merge_ = ExtentId{};
  committed_slot_bytes_ = bytes_of_blocks() - delta_pages_.pages() * kPageBytes;
  ++attempt_;
  epoch_ended_.notify_all();
}

bool ShadowStore::wants_checkpoint() const {
  return contents_.id != StoreId::none && recorder_.wants_checkpoint();
}

void ShadowStore::checkpoint(std::string snapshot) {
  if (contents_.id != StoreId::none && !is_epoch_ending())
    recorder_.checkpoint(std::move(snapshot));
}

Task<> ShadowStore::replace_snapshot(std::string snapshot, std::string prepared_delta) {
  EA_CHECK(contents_.id != StoreId::none && !recorder_.is_preparing());
  return recorder_.checkpoint_and_wait(std::move(snapshot), std::move(prepared_delta));
}

}  // namespace epocharray::store
