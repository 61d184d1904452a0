// ShadowStore: blocks that are stored as an older version and a short chain of deltas.
// journal/pages-and-deltas.md has the reasons for the limits.
#include <numeric>

#include "base/hash.h"
#include "io/off_loop.h"
#include "storage/codec/encoded_block.h"
#include "storage/codec/parts.h"
#include "storage/store/shadow_store.h"

namespace epocharray::store {
namespace {

/// A block is written whole again once its deltas would exceed this fraction of its slot.
constexpr uint64_t kSlotOverDeltas = 3;
/// Deltas are written in packs of a block's length, but of no more than this.
constexpr uint64_t kMaxPackBytes = 256 << 10;
/// The memory for one delta, in the table of blocks and in DeltaPages.
constexpr uint64_t kMemoryPerDelta = 80;
constexpr uint64_t kLeastDeltaTableBytes = 4 << 20;
/// The manifest keeps the room that its deltas took. So once it has this fraction of the quota,
/// chains are joined at this length.
constexpr uint64_t kQuotaOverManifest = 256;
constexpr size_t kShortChain = 4;

std::string parts_of(const IntervalSet& bytes, const Buffer& block) {
  std::string parts;
  for (const Interval interval : bytes) append_part(parts, interval, block.span());
  return parts;
}

Zones zones_touched(const IntervalSet& bytes, uint32_t block_bytes) {
  const uint32_t zone_bytes = block_bytes / kDeltaZones;
  Zones zones;
  for (const auto [begin, end] : bytes) {
    for (uint32_t zone = begin / zone_bytes; zone * zone_bytes < end; ++zone) zones.set(zone);
  }
  return zones;
}

/// Whether the delta touches all of these zones, and fills at least half of its zones' bytes.
bool probably_covers(const BlockDelta& delta, const Zones& zones, uint32_t block_bytes) {
  return (zones & ~delta.zones).none() &&
         2 * uint64_t{delta.bytes} >= delta.zones.count() * (block_bytes / kDeltaZones);
}

IntervalSet bytes_in(const Buffer& parts, uint32_t block_bytes) {
  IntervalSet bytes;
  for_each_part(parts.view(), block_bytes, [&](uint32_t offset, std::string_view part) {
    bytes.add({offset, offset + static_cast<uint32_t>(part.size())});
  });
  return bytes;
}

uint64_t bytes_of(std::span<const BlockDelta> deltas) {
  return std::transform_reduce(deltas.begin(), deltas.end(), uint64_t{0}, std::plus(),
                               [](const BlockDelta& delta) { return delta.bytes; });
}

/// How many of these deltas stay as they are, under a new one of `bytes`. The others are joined
/// with it. As in a size-tiered LSM tree, a delta is joined only with newer ones that together are
/// larger, so each byte is rewritten only once or twice before the block is.
size_t deltas_to_keep(std::span<const BlockDelta> deltas, uint64_t bytes, size_t longest_chain) {
  size_t kept = deltas.size();
  if (kept < longest_chain) return kept;
  do {
    bytes += deltas[--kept].bytes;
  } while (kept > 0 && deltas[kept - 1].bytes <= bytes * 3 / 4);
  return kept;
}

}  // namespace

// ---- Reading

ShadowStore::Chain ShadowStore::chain_in(const BlockTable& table, BlockId block) {
  const std::span<const BlockDelta> deltas = deltas_in(table, block);
  return {locate(table, block), {deltas.begin(), deltas.end()}};
}

ShadowStore::Chain ShadowStore::staged_chain(BlockId block) const {
  if (is_staged_whole(block)) return chain_in(contents_.changes.staged, block);
  Chain chain = chain_in(contents_.held, block);
  const auto keep = [&](size_t kept) { chain.deltas.resize(std::min(kept, chain.deltas.size())); };
  for (const BlockDelta& staged : deltas_in(contents_.changes.staged, block)) {
    keep(staged.kept);
    chain.deltas.push_back(staged);
  }
  if (const auto found = unwritten_.find(block); found != unwritten_.end()) {
    keep(found->second->delta.kept);
    chain.unwritten = found->second;
  }
  return chain;
}

Task<Store::Read> ShadowStore::read_chain(Chain chain, int tries, Buffer into, Form form) {
  if (chain.deltas.empty() && !chain.unwritten) {
    co_return co_await read_slot(*chain.base, tries, std::move(into), form);
  }
  Read read{Read::Status::corrupt, 0, chain.base->slot.bytes};
  Task<bool> read_base = read_whole_slot(*chain.base, tries, into);
  const bool is_intact = co_await lay_deltas_over(std::move(read_base), std::move(chain), into);
  if (!is_intact) co_return read;
  read.status = Read::Status::data;
  if (form == Form::expanded) co_return read;
  OffLoop encoding(loop_, into.size(), [&] {
    read.encoded_bytes = static_cast<uint32_t>(compress(into.data(), into.span()));
    read.checksum = checksum(into.span().first(read.encoded_bytes));
  });
  co_await encoding.done();
  co_return read;
}

Task<bool> ShadowStore::read_whole_slot(Location location, int tries, Buffer into) {
  const Read read = co_await read_slot(location, tries, std::move(into), Form::expanded);
  co_return read.status == Read::Status::data;
}

Task<bool> ShadowStore::read_bytes_of_chain(Chain chain, const IntervalSet& bytes, Buffer into) {
  const Zones zones = zones_touched(bytes, contents_.block_bytes);
  const auto elsewhere = std::ranges::remove_if(
      chain.deltas, [&](const BlockDelta& delta) { return (delta.zones & zones).none(); });
  chain.deltas.erase(elsewhere.begin(), elsewhere.end());
  if (chain.deltas.empty()) return read_bytes_of_slot(*chain.base, bytes, std::move(into));
  if (probably_covers(chain.deltas.back(), zones, contents_.block_bytes))
    return read_deltas_first(std::move(chain), bytes, std::move(into));
  Task<bool> read_base = read_bytes_of_slot(*chain.base, bytes, into);
  return lay_deltas_over(std::move(read_base), std::move(chain), std::move(into));
}

/// Reads nothing but the newest delta if that has all of the bytes.
Task<bool> ShadowStore::read_deltas_first(Chain chain, const IntervalSet& bytes, Buffer into) {
  const Finally unpin_base(slots_.pin(chain.base->slot));
  const Finally unpin_deltas(pin_deltas(slots_, chain.deltas));
  Buffer newest;
  co_await read_parts(chain.deltas.back(), newest);
  if (!newest) co_return false;
  chain.deltas.pop_back();
  if (!bytes_in(newest, block_bytes()).covers(bytes)) {
    Task<bool> read_base = read_bytes_of_slot(*chain.base, bytes, into);
    const bool is_intact = co_await lay_deltas_over(std::move(read_base), std::move(chain), into);
    if (!is_intact) co_return false;
  }
  co_return apply_delta(newest.view(), into.span());
}

/// All reads begin, and so pin their pages, before this first waits.
Task<bool> ShadowStore::lay_deltas_over(Task<bool> read_base, Chain chain, Buffer into) {
  absl::InlinedVector<Buffer, 4> parts(chain.deltas.size());
  TaskGroup reads(loop_);
  for (size_t index = 0; index < chain.deltas.size(); ++index) {
    reads.spawn(read_parts(chain.deltas[index], parts.at(index)));
  }
  bool is_intact = co_await read_base;
  co_await reads.wait();
  OffLoop applying(loop_, bytes_of(chain.deltas), [&] {
    for (const Buffer& delta : parts) {
      is_intact = is_intact && delta && apply_delta(delta.view(), into.span());
    }
    if (chain.unwritten) is_intact = is_intact && apply_delta(chain.unwritten->parts, into.span());
  });
  co_await applying.done();
  co_return is_intact;
}

Task<> ShadowStore::read_parts(BlockDelta delta, Buffer& parts) {
  parts = co_await delta_reads_.read(delta);
  if (!parts) read_back_.start_test();
}

// ---- Staging

uint64_t ShadowStore::pack_bytes() const {
  return std::min<uint64_t>(contents_.block_bytes, kMaxPackBytes);
}

/// A page stays as long as one of its deltas does, so their space is limited here, and not only for
/// each block. They also leave the quota enough room to rewrite every block in one epoch.
bool ShadowStore::has_room_for_deltas() const {
  const uint64_t disk_bytes = delta_pages_.pages() * kPageBytes;
  return disk_bytes < committed_slot_bytes_ / 2 &&
         2 * committed_slot_bytes_ + disk_bytes + pack_bytes() + quota_.other_bytes() <=
             quota_.limit_bytes;
}

/// A block's first delta saves the most, so the last quarter of the memory is kept for those.
size_t ShadowStore::longest_chain(BlockId block) const {
  const uint64_t most = std::max(table_bytes_, kLeastDeltaTableBytes) / kMemoryPerDelta;
  const bool is_manifest_small = quota_.manifest_bytes < quota_.limit_bytes / kQuotaOverManifest;
  if (delta_pages_.deltas() < most * 3 / 4) return is_manifest_small ? kLongestChain : kShortChain;
  const size_t present = deltas_in(contents_.held, block).size();
  return delta_pages_.deltas() < most ? std::max<size_t>(present, 1) : std::min<size_t>(present, 1);
}

/// A delta is only as good as the block beneath it, so there must be no doubt about that.
bool ShadowStore::may_have_delta(BlockId block) const {
  return (stored(extent_of(block)) & mask_of(block)) != 0 && !is_staged_whole(block) &&
         !is_suspect() && !has_corrupt_block(extent_of(block)) && recorder_.has_latest_format() &&
         has_room_for_deltas() && longest_chain(block) > 0;
}

bool ShadowStore::needs_check_for_delta(BlockId block) const {
  if (!may_have_delta(block)) return false;
  const uint32_t page = locate(contents_.held, block)->slot.first_page;
  return page < is_unchecked_.size() && is_unchecked_[page];
}

Task<bool> ShadowStore::stage_delta(BlockId block, IntervalSet changed, Buffer contents) {
  disk_.throw_if_failed();
  EA_CHECK(!is_epoch_ending());
  confirm_commit();
  if (changed.empty() || !may_have_delta(block)) co_return false;
  Chain chain = staged_chain(block);
  // An epoch gives a block one delta, so one that is staged already is always joined with the new.
  size_t kept = chain.deltas.size() - deltas_in(contents_.changes.staged, block).size();
  const Zones unchanged_zones = zones_touched(changed.gaps(block_bytes()), block_bytes());
  while (!chain.deltas.empty() && (chain.deltas.back().zones & unchanged_zones).none()) {
    chain.deltas.pop_back();  // All of its bytes are overwritten.
  }
  const uint64_t bytes = bytes_of(chain.deltas) + changed.bytes() + 4 * changed.count() +
                         (chain.unwritten ? chain.unwritten->parts.size() : 0);
  const uint64_t slot_bytes = round_up_to_page(chain.base->slot.bytes);
  if (bytes > std::min(slot_bytes / kSlotOverDeltas, pack_bytes() / 2)) co_return false;
  const auto older = std::span(chain.deltas).first(std::min(kept, chain.deltas.size()));
  kept = deltas_to_keep(older, bytes - bytes_of(older), longest_chain(block));

  ++stages_under_way_;
  const Finally count_out([this] { --stages_under_way_; });
  const uint64_t attempt = attempt_;
  chain.deltas.erase(chain.deltas.begin(), chain.deltas.begin() + kept);
  const bool is_joined = co_await join_deltas(std::move(chain), changed, contents);
  if (!is_joined || attempt != attempt_) co_return false;
  const BlockDelta delta{.zones = zones_touched(changed, block_bytes()),
                         .position = static_cast<uint8_t>(position_in_extent(block)),
                         .kept = static_cast<uint8_t>(kept)};
  UnwrittenDelta unwritten{block, delta, parts_of(changed, contents)};
  Task<> adding = add_to_pack(std::make_shared<const UnwrittenDelta>(std::move(unwritten)));
  co_await adding;
  co_return true;
}

/// Puts the chain's deltas beneath the `changed` bytes of `contents`, and adds their bytes to that
/// set. If one of them is corrupt, it returns false and changes neither.
Task<bool> ShadowStore::join_deltas(Chain chain, IntervalSet& changed, Buffer contents) {
  if (chain.deltas.empty() && !chain.unwritten) co_return true;
  std::vector<Buffer> older(chain.deltas.size());
  TaskGroup reads(loop_);
  for (size_t index = 0; index < older.size(); ++index) {
    reads.spawn(read_parts(chain.deltas[index], older[index]));
  }
  co_await reads.wait();
  if (std::ranges::any_of(older, std::logical_not())) co_return false;
  if (chain.unwritten) older.push_back(Buffer::of(chain.unwritten->parts));

  const std::string newest = parts_of(changed, contents);
  for (const Buffer& parts : older) {
    changed.add(bytes_in(parts, block_bytes()));
    apply_parts(parts.view(), contents.span());
  }
  apply_parts(newest, contents.span());
  count(Counter::deltas_joined, older.size());
  co_return true;
}

/// The delta counts as staged from the call on. The task writes the pack that it has found full.
Task<> ShadowStore::add_to_pack(std::shared_ptr<const UnwrittenDelta> delta) {
  forget_staged_delta(delta->block);
  Pack full;
  if (pack_.bytes + delta->parts.size() > pack_bytes()) full = std::exchange(pack_, {});
  pack_.bytes += delta->parts.size();
  pack_.deltas.push_back(delta);
  unwritten_[delta->block] = delta;
  count(Counter::deltas_written);
  return write_pack(std::move(full));
}

Task<> ShadowStore::write_deltas() { return write_pack(std::exchange(pack_, {})); }

Task<> ShadowStore::write_pack(Pack pack) {
  // A delta may be replaced before the write, or during it. The epoch's end forgets all of them.
  const auto is_replaced = [this](const auto& delta) {
    const auto found = unwritten_.find(delta->block);
    return found == unwritten_.end() || found->second != delta;
  };
  std::erase_if(pack.deltas, is_replaced);
  if (pack.deltas.empty()) co_return;
  const Buffer pages = page_buffer(round_up_to_page(pack.bytes));
  uint32_t end = 0;
  for (const auto& delta : pack.deltas) {
    end += delta->parts.copy(reinterpret_cast<char*>(pages.data()) + end, delta->parts.size());
  }

  const Slot slot = co_await slots_.take(end);
  // The whole pack counts as a delta meanwhile, so that a page which gets no other is freed.
  const BlockDelta whole{.first_page = slot.first_page, .bytes = end};
  delta_pages_.add(whole);
  const Finally release(
      [&] { delta_pages_.remove(whole, [this](Slot page) { slots_.free(page); }); });
  count(Counter::disk_bytes_written, round_up_to_page(end));
  const bool has_room = co_await write_delta(disk_, slots_, whole, pages);
  if (!has_room) throw quota_.refusal(0);
  recorder_.note_unsynced_blocks();
  delta_reads_.forget();
  for (uint64_t offset = slot.offset(); const auto& delta : pack.deltas) {
    if (!is_replaced(delta)) note_written(*delta, offset);
    offset += delta->parts.size();
  }
}

void ShadowStore::note_written(const UnwrittenDelta& unwritten, uint64_t offset) {
  BlockDelta delta = unwritten.delta;
  delta.first_page = static_cast<uint32_t>(offset / kPageBytes);
  delta.offset_in_page = offset % kPageBytes;
  delta.bytes = static_cast<uint32_t>(unwritten.parts.size());
  delta.checksum = checksum(std::as_bytes(std::span(unwritten.parts)));
  delta_pages_.add(delta);
  contents_.changes.staged[extent_of(unwritten.block)].add_delta(delta);
  unwritten_.erase(unwritten.block);
}

void ShadowStore::forget_staged_delta(BlockId block) {
  unwritten_.erase(block);
  const auto staged = contents_.changes.staged.find(extent_of(block));
  if (staged == contents_.changes.staged.end()) return;
  staged->second.cut_deltas(position_in_extent(block), 0, [this](const BlockDelta& delta) {
    delta_pages_.remove(delta, [this](Slot page) { slots_.free(page); });
  });
}

}  // namespace epocharray::store
