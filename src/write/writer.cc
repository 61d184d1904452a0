#include "write/writer.h"

#include <cstring>

#include "codec/image.h"

namespace epocharray {
namespace {

/// Blocks that go out together share system calls, wake-ups and disk requests.
constexpr size_t kBurstBlocks = 8;
constexpr size_t kMaxParallelDiscards = 32;
/// The draft whose flush a permit waits for may be discarded or replaced by another thread.
constexpr Duration kRetryPause = std::chrono::milliseconds(10);

}  // namespace

Writer::Writer(Context& context, Peers& peers, const Layout& layout, Placer& placer,
               Claimant& claimant, Cache& cache, BufferPool& buffers, const TableSpace& space)
    : context_(context),
      peers_(peers),
      layout_(layout),
      placer_(placer),
      claimant_(claimant),
      cache_(cache),
      buffers_(buffers),
      scope_(space.scope),
      block_bytes_(static_cast<uint32_t>(buffers.buffer_bytes())),
      extents_(space),
      drafts_(context.loop, cache,
              {.block_bytes = block_bytes_,
               .burst_blocks = std::min(kBurstBlocks, buffers.count() / 2),
               .max_heap_bytes = space.memory_bytes,
               .is_finished = [this](BlockId block) { return is_finished(block); }}),
      flushed_(context.loop) {
  scope_.spawn(flush_for_ever());
}

// ---- Writing

Task<Writer::Permit> Writer::permit(ExtentId extent) {
  while (drafts_.is_overfull() && drafts_.next_due() != nullptr) {
    drafts_.became_due().notify_all();
    co_await flushed_.wait_for(kRetryPause);
  }
  co_return co_await extents_.open(extent);
}

void Writer::write(const Permit& permit, Cache::Entry& entry, uint32_t offset,
                   std::span<const std::byte> bytes, uint32_t used_bytes) {
  cache_.before_write(entry);
  std::byte* const frame = entry.frame.data();
  Interval written{offset, offset + static_cast<uint32_t>(bytes.size())};
  if (written.end == used_bytes) {
    std::memset(frame + used_bytes, 0, block_bytes_ - used_bytes);
    written.end = block_bytes_;
  }
  if ((permit->discarded & mask_of(entry.block)) != 0) {
    // The zeros become ordinary bytes of the draft, so that they can't overtake this write.
    if (!cache_.is_visible(entry)) std::memset(frame, 0, block_bytes_);
    written = {0, block_bytes_};
  }
  std::memmove(frame + offset, bytes.data(), bytes.size());  // They may come from a read of it.
  record(*permit, entry, written);
}

void Writer::replace(const Permit& permit, BlockId block, Buffer frame, uint32_t used_bytes,
                     Arrival arrival) {
  if (Cache::Entry* entry = cache_.find(block)) {
    if (!cache_.try_take(*entry)) {
      return write(permit, *entry, 0, frame.span().first(used_bytes), used_bytes);
    }
    drafts_.forget(block);
  }
  std::memset(frame.data() + used_bytes, 0, block_bytes_ - used_bytes);
  record(*permit, cache_.insert(block, std::move(frame), arrival), {0, block_bytes_});
}

void Writer::record(ExtentWrites& writes, Cache::Entry& entry, Interval bytes) {
  const bool was_rewritten = is_rewritten(writes);
  const uint32_t start = place_in_extent(entry.block, block_bytes_).begin;
  writes.discarded &= ~mask_of(entry.block);
  writes.written.add({start + bytes.begin, start + bytes.end});
  drafts_.add(entry, bytes);
  if (!was_rewritten && is_rewritten(writes)) drafts_.reconsider(extent_of(entry.block));
}

void Writer::discard(const Permit& permit, BlockId block) {
  permit->written.add(place_in_extent(block, block_bytes_));
  permit->discarded |= mask_of(block);
  disturb(block);
  drafts_.forget(block);
}

// ---- When and where to flush

bool Writer::is_rewritten(const ExtentWrites& writes) const {
  return writes.written.covers({0, block_bytes_ * kExtentBlocks});
}

/// Whether this worker could still make itself the owner, were it to rewrite the whole extent.
bool Writer::may_move(ExtentId extent, const ExtentWrites& writes) const {
  return !writes.target && claimant_.is_delegated(extent) &&
         claimant_.placement_of(extent).owner != peers_.self() && placer_.may_take_over();
}

/// A block that comes back after a flush is likely to come back again. And a flush would tie the
/// extent to its old holders, just when the program may be rewriting all of it.
bool Writer::is_finished(BlockId block) const {
  const ExtentWrites* writes = extents_.peek(extent_of(block));
  return writes != nullptr && (writes->flushed & mask_of(block)) == 0 &&
         (is_rewritten(*writes) || !may_move(extent_of(block), *writes));
}

Placement Writer::target_of(ExtentId extent, ExtentWrites& writes) {
  if (is_rewritten(writes) && may_move(extent, writes)) {
    writes.target = placer_.take_over();
    context_.counters.add(Counter::extents_moved);
  }
  if (!writes.target) writes.target = claimant_.placement_of(extent);
  return writes.target;
}

// ---- Flushing

Task<> Writer::flush_for_ever() {
  for (;;) {
    while (drafts_.next_due() == nullptr) co_await drafts_.became_due().wait();
    Buffer buffer = co_await buffers_.acquire();
    // The program goes on writing during each of these waits, so the draft is chosen after them.
    if (drafts_.next_due() == nullptr) continue;
    const ExtentId extent = extent_of(drafts_.next_due()->block);
    const Permit writes = co_await extents_.open(extent);
    const Claimant::OpenBook book = co_await claimant_.open(extent);
    Draft* draft = drafts_.next_due();
    if (draft == nullptr || extent_of(draft->block) != extent) continue;

    const Placement target = target_of(extent, *writes);
    Drafts::Batch batch = drafts_.batch_from(*draft);
    for (const Draft* member : batch) writes->flushed |= mask_of(member->block);
    scope_.spawn(flush(std::move(batch), target, std::move(buffer)));
  }
}

Task<> Writer::flush(Drafts::Batch batch, Placement target, Buffer buffer) {
  wire::Request request;
  const Payload payload = batch[0]->unsent.covers({0, block_bytes_})
                              ? take_whole(*batch[0], buffer, *request.mutable_write())
                              : take_parts(batch, buffer, *request.mutable_write_parts());
  TaskGroup sends(context_.loop);
  for (const WorkerId holder : {target.backup, target.owner}) {
    if (holder != WorkerId::none) sends.spawn(peers_.tell(holder, request, payload));
  }
  co_await sends.wait();
  for (Draft* draft : batch) drafts_.end_flight(*draft);
  flushed_.notify_all();
  cache_.notify();
}

Payload Writer::take_whole(Draft& draft, const Buffer& buffer, wire::Write& write) {
  write.set_block(raw(draft.block));
  const Buffer image = compress(cache_.find(draft.block)->frame.data(), buffer);
  if (image.size() < block_bytes_) context_.counters.add(Counter::blocks_compressed);
  begin_flight(draft);
  return Payload::of(image);
}

Payload Writer::take_parts(const Drafts::Batch& batch, const Buffer& buffer,
                           wire::WriteParts& parts) {
  size_t packed = 0;
  for (Draft* draft : batch) {
    const std::byte* frame = cache_.find(draft->block)->frame.data();
    packed += pack(draft->unsent, frame, buffer.after(packed)).size();
    wire::WriteParts::Part& part = *parts.add_parts();
    part.set_block(raw(draft->block));
    *part.mutable_bytes() = wire::encode(begin_flight(*draft));
  }
  context_.counters.add(Counter::parts_batched, batch.size() - 1);
  return Payload::of(buffer.first(packed));
}

IntervalSet Writer::begin_flight(Draft& draft) {
  disturb(draft.block);
  context_.counters.add(Counter::blocks_flushed);
  context_.counters.add(Counter::bytes_flushed, draft.unsent.bytes());
  return drafts_.begin_flight(draft);
}

// ---- Reading what was written

Task<Writer::Own> Writer::own_bytes(BlockId block) {
  Own own;
  if (!extents_.may_contain(extent_of(block))) co_return own;
  const Permit writes = co_await extents_.open(extent_of(block));
  while (drafts_.is_in_flight(block)) co_await flushed_.wait();
  own.discarded = (writes->discarded & mask_of(block)) != 0;
  if ((writes->flushed & mask_of(block)) != 0) {
    own.sent = writes->written.slice(place_in_extent(block, block_bytes_));
    own.holders = writes->target;
  }
  co_return own;
}

bool Writer::may_have_written(BlockId block) const {
  const ExtentWrites* writes = extents_.peek(extent_of(block));
  if (writes == nullptr) return extents_.may_contain(extent_of(block));
  return writes->written.intersects(place_in_extent(block, block_bytes_));
}

Writer::Watch::Watch(Writer& writer, BlockId block) : writer_(writer), block_(block) {
  EA_CHECK(writer.watches_.emplace(block, false).second);
}

void Writer::disturb(BlockId block) {
  if (const auto watch = watches_.find(block); watch != watches_.end()) watch->second = true;
}

// ---- The sync

Task<Writer::Report> Writer::drain() {
  drafts_.drain();
  while (!drafts_.empty()) co_await flushed_.wait();

  WriteSummary summary;
  std::optional<ExtentId> extent = co_await extents_.first_from(ExtentId{});
  while (extent) {
    const Permit writes = co_await extents_.open(*extent);
    summary.add(*extent, *writes, layout_.at(*extent), block_bytes_);
    extent = co_await extents_.first_from(next(*extent));
  }
  context_.counters.add(Counter::extents_released, summary.extents_released);
  co_await send_discards(summary.discards);
  co_return Report{summary.blocks.finish(), summary.moves.finish()};
}

/// A discard frees nothing before the commit, so all go out together, after the last flush.
Task<> Writer::send_discards(std::map<WorkerId, RunWriter>& by_holder) {
  TaskGroup sends(context_.loop);
  for (auto& [holder, blocks] : by_holder) {
    wire::Request request;
    request.mutable_zero()->set_blocks(blocks.finish());
    sends.spawn(peers_.tell(holder, std::move(request)));
    co_await sends.wait(kMaxParallelDiscards);
  }
  co_await sends.wait();
}

bool Writer::is_sole_writer(BlockId block) const {
  if (claimant_.is_delegated(extent_of(block))) return true;
  const ExtentWrites* writes = extents_.peek(extent_of(block));
  return writes != nullptr && writes->written.covers(place_in_extent(block, block_bytes_));
}

}  // namespace epocharray
