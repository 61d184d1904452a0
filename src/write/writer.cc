#include "write/writer.h"

#include <cstring>
#include <map>

#include "claims/packing.h"
#include "codec/image.h"

namespace epocharray {
namespace {

/// How many lingering drafts go out each time that the cache is found full.
constexpr size_t kReliefFrames = 8;
/// Finished blocks go out so many at a time, and so share system calls, wake-ups and disk requests.
constexpr size_t kBurstBlocks = 8;
/// How many of the oldest lingering drafts may share a message.
constexpr size_t kBatchLooks = 2 * kExtentBlocks;
constexpr size_t kMaxParallelDiscards = 32;
/// The flush that a permit waits for may be put off by another thread's checkout.
constexpr Duration kRetryPause = std::chrono::milliseconds(10);

}  // namespace

std::string Writer::Extent::pack() const {
  return Packer().set(written).number(discarded).number(flushed).number(target.packed()).finish();
}

Writer::Extent Writer::Extent::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  return {packed.set(), packed.number(), packed.number(), Placement::unpack(packed.number())};
}

Writer::Watch::Watch(Writer& writer, BlockId block) : writer_(writer), block_(block) {
  EA_CHECK(writer.watches_.emplace(block, false).second);
}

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
      max_unsent_heap_bytes_(space.memory_bytes),
      extents_(space),
      work_(context.loop),
      flushed_(context.loop) {
  scope_.spawn(flush_for_ever());
}

Interval Writer::place_in_extent(BlockId block, Interval bytes) const {
  const uint32_t start = position_in_extent(block) * block_bytes_;
  return {start + bytes.begin, start + bytes.end};
}

/// Unfinished blocks leave some of the cache to the parts that this worker collects for others.
bool Writer::is_overfull() const {
  return unsent_heap_bytes_ > max_unsent_heap_bytes_ ||
         (finished_.empty() && dirty_frames_ > cache_.frames() / 8 * 5);
}

Task<Writer::Permit> Writer::permit(ExtentId extent) {
  while (is_overfull() && next_to_flush() != nullptr) {
    work_.notify_all();
    co_await flushed_.wait_for(kRetryPause);
  }
  co_return co_await extents_.open(extent);
}

void Writer::open(const Permit& permit, Cache::Entry& entry, Interval bytes) {
  // This may take finished blocks out of the queue, and whoever waits for their frames must hear.
  const Finally wake([this, was_behind = is_behind()] {
    if (was_behind && !is_behind()) cache_.notify();
  });
  const BlockId block = entry.block;
  Extent& extent = *permit;
  if ((extent.discarded & mask_of(block)) != 0) {
    // The zeros become ordinary bytes of the draft, so that they can't overtake this write.
    if (!cache_.is_visible(entry)) std::memset(entry.frame.data(), 0, block_bytes_);
    extent.discarded &= ~mask_of(block);
    bytes = {0, block_bytes_};
  }
  const bool was_rewritten = is_rewritten(extent);
  extent.written.add(place_in_extent(block, bytes));

  Draft& draft = drafts_[block];
  draft.block = block;
  draft.unlink();
  unsent_heap_bytes_ -= draft.unsent.heap_bytes();
  draft.unsent.add(bytes);
  unsent_heap_bytes_ += draft.unsent.heap_bytes();
  ++draft.open_writes;
  if (!std::exchange(entry.dirty, true)) ++dirty_frames_;
  if (!cache_.is_visible(entry) && draft.unsent.covers({0, block_bytes_})) {
    cache_.make_visible(entry);
  }

  if (was_rewritten || !is_rewritten(extent)) return;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const auto waiting = drafts_.find(block_at(extent_of(block), position));
    if (waiting != drafts_.end()) enqueue(waiting->second);
  }
}

void Writer::close(BlockId block) {
  Draft& draft = drafts_.at(block);
  --draft.open_writes;
  enqueue(draft);
}

void Writer::discard(const Permit& permit, BlockId block) {
  Extent& extent = *permit;
  extent.written.add(place_in_extent(block, {0, block_bytes_}));
  extent.discarded |= mask_of(block);
  disturb(block);
  const auto found = drafts_.find(block);
  if (found == drafts_.end()) return;
  if (!take_unsent(found->second).empty()) --dirty_frames_;
  if (!found->second.in_flight) drafts_.erase(found);
}

IntervalSet Writer::take_unsent(Draft& draft) {
  unsent_heap_bytes_ -= draft.unsent.heap_bytes();
  IntervalSet taken;
  std::swap(taken, draft.unsent);
  return taken;
}

void Writer::disturb(BlockId block) {
  if (const auto watch = watches_.find(block); watch != watches_.end()) watch->second = true;
}

bool Writer::is_rewritten(const Extent& extent) const {
  return extent.written.covers({0, block_bytes_ * kExtentBlocks});
}

bool Writer::may_move(ExtentId id, const Extent& extent) const {
  return !extent.target && claimant_.is_delegated(id) &&
         claimant_.placement_of(id).owner != peers_.self() && placer_.may_take_over();
}

Placement Writer::target_of(ExtentId id, Extent& extent) {
  if (is_rewritten(extent) && may_move(id, extent)) {
    extent.target = placer_.take_over();
    context_.counters.add(Counter::extents_moved);
  }
  if (!extent.target) extent.target = claimant_.placement_of(id);
  return extent.target;
}

void Writer::enqueue(Draft& draft) {
  if (draft.open_writes > 0 || draft.in_flight) return;
  const ExtentId id = extent_of(draft.block);
  const Extent* extent = extents_.peek(id);
  // A block that comes back after a flush is likely to come back again. And a flush would tie the
  // extent to its old holders, just when the program may be rewriting all of it.
  const bool is_finished = extent != nullptr && draft.unsent.covers({0, block_bytes_}) &&
                           (extent->flushed & mask_of(draft.block)) == 0 &&
                           (is_rewritten(*extent) || !may_move(id, *extent));
  draft.unlink();
  (is_finished ? gathering_ : lingering_).push_back(draft);
  // The next extent's blocks will probably go to other holders.
  if (gathering_.size() >= std::min(kBurstBlocks, buffers_.count() / 2) ||
      position_in_extent(draft.block) == kExtentBlocks - 1) {
    finished_.splice(finished_.end(), gathering_);
  }
  if (next_to_flush() != nullptr) work_.notify_all();
}

bool Writer::relieve() {
  frames_wanted_ = kReliefFrames;
  finished_.splice(finished_.end(), gathering_);
  work_.notify_all();
  return !finished_.empty() || !lingering_.empty() || flushes_ > 0;
}

Writer::Draft* Writer::next_to_flush() {
  if (!finished_.empty()) return &finished_.front();
  const bool pressed = draining_ || frames_wanted_ > 0 || dirty_frames_ > cache_.frames() / 2 ||
                       unsent_heap_bytes_ > max_unsent_heap_bytes_ / 2;
  Queue& next = gathering_.empty() ? lingering_ : gathering_;
  return pressed && !next.empty() ? &next.front() : nullptr;
}

Task<> Writer::flush_for_ever() {
  for (;;) {
    while (next_to_flush() == nullptr) co_await work_.wait();
    Buffer buffer = co_await buffers_.acquire();
    if (next_to_flush() == nullptr) continue;
    const ExtentId id = extent_of(next_to_flush()->block);
    const Permit extent = co_await extents_.open(id);
    const Claimant::OpenBook book = co_await claimant_.open(id);
    if (Draft* draft = next_to_flush(); draft != nullptr && extent_of(draft->block) == id) {
      const Placement target = target_of(id, *extent);
      Batch batch = batch_from(*draft);
      for (const Draft* member : batch) extent->flushed |= mask_of(member->block);
      scope_.spawn(flush(std::move(batch), target, std::move(buffer)));
    }
  }
}

/// Only drafts that are about to go anyway join the first: a younger one may yet be finished.
Writer::Batch Writer::batch_from(Draft& first) {
  Batch batch = {&first};
  uint32_t room = block_bytes_ - first.unsent.bytes();
  size_t looks = 0;
  for (Draft& draft : lingering_) {
    if (room == 0 || ++looks > kBatchLooks) break;
    if (&draft == &first || extent_of(draft.block) != extent_of(first.block)) continue;
    const uint32_t bytes = draft.unsent.bytes();
    if (bytes > room) continue;
    room -= bytes;
    batch.push_back(&draft);
  }
  return batch;
}

Task<> Writer::flush(Batch batch, Placement target, Buffer buffer) {
  wire::Request request;
  const Payload payload = batch[0]->unsent.covers({0, block_bytes_})
                              ? take_whole(*batch[0], buffer, *request.mutable_write())
                              : take_parts(batch, buffer, *request.mutable_write_parts());
  TaskGroup sends(context_.loop);
  for (const WorkerId holder : {target.backup, target.owner}) {
    if (holder != WorkerId::none) sends.spawn(peers_.tell(holder, request, payload));
  }
  co_await sends.wait();
  for (Draft* draft : batch) end_flight(*draft);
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

Payload Writer::take_parts(const Batch& batch, const Buffer& buffer, wire::WriteParts& parts) {
  size_t packed = 0;
  for (Draft* draft : batch) {
    packed +=
        pack(draft->unsent, cache_.find(draft->block)->frame.data(), buffer.after(packed)).size();
    wire::WriteParts::Part& part = *parts.add_parts();
    part.set_block(raw(draft->block));
    *part.mutable_bytes() = wire::encode(begin_flight(*draft));
  }
  context_.counters.add(Counter::parts_batched, batch.size() - 1);
  return Payload::of(buffer.first(packed));
}

/// Returns the bytes that were unsent.
IntervalSet Writer::begin_flight(Draft& draft) {
  draft.unlink();
  draft.in_flight = true;
  cache_.make_clean(*cache_.find(draft.block));
  --dirty_frames_;
  ++flushes_;
  if (frames_wanted_ > 0) --frames_wanted_;
  disturb(draft.block);
  context_.counters.add(Counter::blocks_flushed);
  context_.counters.add(Counter::bytes_flushed, draft.unsent.bytes());
  return take_unsent(draft);
}

void Writer::end_flight(Draft& draft) {
  --flushes_;
  draft.in_flight = false;
  if (draft.unsent.empty()) {
    drafts_.erase(BlockId(draft.block));
  } else {
    enqueue(draft);
  }
}

struct Writer::Summary {
  RunWriter blocks;
  RunWriter moves;
  std::map<WorkerId, RunWriter> discards;  // By holder.
};

Task<Writer::Report> Writer::drain() {
  draining_ = true;
  work_.notify_all();
  while (!drafts_.empty()) co_await flushed_.wait();

  Summary summary;
  std::optional<ExtentId> id = co_await extents_.first_from(ExtentId{});
  while (id) {
    const Permit extent = co_await extents_.open(*id);
    report(*id, *extent, summary);
    id = co_await extents_.first_from(next(*id));
  }
  co_await send_discards(summary.discards);
  co_return Report{summary.blocks.finish(), summary.moves.finish()};
}

void Writer::report(ExtentId id, const Extent& extent, Summary& summary) {
  const Placement before = layout_.at(id);
  if (!before && extent.flushed == 0) return;
  const Placement target = extent.target ? extent.target : before;
  const bool is_released = extent.discarded == kAllBlocks;
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const BlockId block = block_at(id, position);
    if (!extent.written.intersects(place_in_extent(block, {0, block_bytes_}))) continue;
    summary.blocks.add(raw(block));
    if (is_released || (extent.discarded & mask_of(block)) == 0) continue;
    for (const WorkerId holder : {target.owner, target.backup}) {
      if (holder != WorkerId::none) summary.discards[holder].add(raw(block));
    }
  }
  if (is_released) {
    summary.moves.add(raw(id), Placement{}.packed());
    context_.counters.add(Counter::extents_released);
  } else if (target != before) {
    summary.moves.add(raw(id), target.packed());
  }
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

Task<Writer::Own> Writer::own_bytes(BlockId block) {
  Own own;
  if (!extents_.may_contain(extent_of(block))) co_return own;
  const Permit extent = co_await extents_.open(extent_of(block));
  for (auto draft = drafts_.find(block); draft != drafts_.end() && draft->second.in_flight;
       draft = drafts_.find(block)) {
    co_await flushed_.wait();
  }
  own.discarded = (extent->discarded & mask_of(block)) != 0;
  if ((extent->flushed & mask_of(block)) != 0) {
    own.sent = extent->written.slice(place_in_extent(block, {0, block_bytes_}));
    own.holder = extent->target.includes(peers_.self()) ? peers_.self() : extent->target.owner;
  }
  co_return own;
}

IntervalSet Writer::unsent(BlockId block) const {
  const auto draft = drafts_.find(block);
  return draft == drafts_.end() ? IntervalSet() : draft->second.unsent;
}

bool Writer::may_have_written(BlockId block) const {
  const Extent* extent = extents_.peek(extent_of(block));
  if (extent == nullptr) return extents_.may_contain(extent_of(block));
  return extent->written.intersects(place_in_extent(block, {0, block_bytes_}));
}

bool Writer::is_sole_writer(BlockId block) const {
  const Extent* extent = extents_.peek(extent_of(block));
  return claimant_.is_delegated(extent_of(block)) ||
         (extent != nullptr && extent->written.covers(place_in_extent(block, {0, block_bytes_})));
}

}  // namespace epocharray
