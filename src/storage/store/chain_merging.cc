// ShadowStore: replacing committed chains of deltas by whole blocks, to heal them or to make room.
#include "base/hash.h"
#include "storage/store/shadow_store.h"

namespace epocharray::store {
namespace {

/// Chains are merged once less than this fraction of the quota is free. Each new block then merges
/// one extent, so all are merged before that room is used up, and no single write waits for long.
constexpr uint64_t kQuotaOverFreeBytes = kExtentBlocks / 2;
/// A merge needs a free slot itself. So while there are chains, no new block takes these last ones.
constexpr uint64_t kLeastFreeBlocks = 4;

}  // namespace

/// The other replica may have merged the block at other times, so its copy can't give back the
/// bytes of this chain. The copy therefore goes to a new slot, which takes a record.
Task<bool> ShadowStore::replace_chain(BlockId block, Buffer encoded) {
  if (!corrupt_chains_.contains(block)) co_return false;
  const uint64_t attempt = attempt_;
  BlockTable fresh;
  const Finally free_unused(
      [&] { for_each_slot(fresh, [this](Slot slot) { slots_.free(slot); }); });
  co_await write_block(fresh, block, encoded, checksum(encoded.span()));
  // The epoch's end cancels a caller that waits here, and the scrubber then tries again.
  while ((is_epoch_ending() || recorder_.withholds_outcome()) && attempt == attempt_)
    co_await epoch_ended_.wait();
  co_return co_await record_replacements(fresh, attempt);
}

/// `fresh` has whole copies of blocks as they were committed when that attempt began. This empties
/// the table, unless it is too late: a record after the prepare would count as its rollback.
Task<bool> ShadowStore::record_replacements(BlockTable& fresh, uint64_t attempt) {
  if (fresh.empty() || is_epoch_ending() || attempt != attempt_) co_return false;
  Task<> recording = recorder_.heal(std::exchange(fresh, {}));
  co_await recording;
  co_return true;
}

/// Whether the quota or the file system lacks room for so many bytes, and there may be chains to
/// merge.
bool ShadowStore::has_deltas_in_the_way(uint64_t wanted_bytes) const {
  return delta_pages_.deltas() > 0 && next_to_merge_ && !is_epoch_ending() &&
         (bytes_of_blocks() + quota_.other_bytes() + wanted_bytes > quota_.limit_bytes ||
          slots_.was_refused(wanted_bytes));
}

/// Deltas must not make a program run out of room that would be enough for its blocks alone.
Task<> ShadowStore::merge_chains_if_short_of_room() {
  const uint64_t least_bytes = kLeastFreeBlocks * block_bytes();
  uint64_t wanted_bytes = least_bytes + quota_.limit_bytes / kQuotaOverFreeBytes;
  while (has_deltas_in_the_way(wanted_bytes + slots_.wanted_pages() * kPageBytes)) {
    if (is_merging_) {
      co_await merge_ended_.wait();
    } else {
      co_await merge_chains_of_next_extent();
      wanted_bytes = least_bytes;
    }
  }
}

Task<> ShadowStore::merge_chains_of_next_extent() {
  const auto found = std::find_if(contents_.held.lower_bound(*next_to_merge_), contents_.held.end(),
                                  [](const auto& held) { return !held.second.deltas().empty(); });
  if (found == contents_.held.end()) co_return next_to_merge_.reset();
  const ExtentId extent = found->first;
  next_to_merge_ = next(extent);

  const uint64_t attempt = attempt_;
  BlockTable fresh;
  is_merging_ = true;
  const Finally end([&] {
    for_each_slot(fresh, [this](Slot slot) { slots_.free(slot); });
    is_merging_ = false;
    merge_ended_.notify_all();
  });
  const Buffer buffer = page_buffer(block_bytes());
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(extent, position);
    if (deltas_in(contents_.held, block).empty()) continue;
    const Read read = co_await read_encoded(block, Version::committed, buffer);
    if (read.status != Read::Status::data) continue;  // Only the other copy can heal it.
    const Buffer encoded = buffer.first(read.encoded_bytes);
    co_await write_block(fresh, block, encoded, read.checksum);
    if (!has_deltas_in_the_way(kLeastFreeBlocks * block_bytes())) continue;
    const bool is_recorded = co_await record_replacements(fresh, attempt);  // It frees old slots.
    if (!is_recorded) co_return;
  }
  co_await record_replacements(fresh, attempt);
}

}  // namespace epocharray::store
