#include "data/write/writer.h"

#include <cstring>

#include "data/fetch/fetch_call.h"

namespace epocharray {
namespace {

/// Finished blocks that wait for their flush may take this many bytes, or this multiple of the
/// outgoing buffers if that is more. The backlog smooths bursts of writes, but must be limited. If
/// it could fill the cache, a machine with a slow link would take on as much work as the others,
/// and they would all wait for it at the sync.
constexpr size_t kLeastBacklogBytes = 256 << 20;
constexpr size_t kBacklogOverFlights = 3;
/// Nor may it take longer than this to flush, unless it fits into the buffers.
constexpr Duration kLongestBacklog = std::chrono::seconds(2);
/// If most replicas take longer to answer, the cause is on this machine.
constexpr Duration kLongestUsualWait = kLongestBacklog / 4;
constexpr size_t kMaxParallelDiscards = 32;
constexpr size_t kMaxRunsPerDiscard = 1024;
/// `permit` waits for a flush, which never comes if another thread discards or replaces the dirty
/// block. So it looks again after this long.
constexpr Duration kRetryPause = std::chrono::milliseconds(10);

}  // namespace

Writer::Writer(Context& context, Peers& peers, const Layout& layout, Placer& placer,
               Claimant& claimant, Cache& cache, BufferPool& buffers, FlushPace& pace,
               const TableSpace& space)
    : context_(context),
      peers_(peers),
      layout_(layout),
      placer_(placer),
      claimant_(claimant),
      cache_(cache),
      buffers_(buffers),
      pace_(pace),
      scope_(space.scope),
      block_bytes_(static_cast<uint32_t>(buffers.buffer_bytes())),
      extents_(space),
      dirty_blocks_(context.loop, cache,
                    {.block_bytes = block_bytes_,
                     .burst_blocks = std::min<size_t>(kExtentBlocks, buffers.count() / 2),
                     .max_backlog_blocks = std::max<size_t>(kLeastBacklogBytes / block_bytes_,
                                                            kBacklogOverFlights * buffers.count()),
                     .max_heap_bytes = space.memory_bytes,
                     .is_finished = [this](BlockId block) { return is_finished(block); }}),
      flights_(context, peers, pace, buffers.count(),
               [this](WorkerId replica) { dirty_blocks_.reopen(replica); }),
      mover_({context, peers, layout, placer, claimant, extents_, dirty_blocks_, flights_, buffers,
              scope_, [this](DirtyBlock& dirty) { end_flight(dirty); }}),
      outbox_(context, peers, block_bytes_,
              std::max<size_t>(space.memory_bytes / 2, 2 * block_bytes_), scope_),
      flushed_(context.loop) {
  limit_backlog();
  scope_.spawn(flush_for_ever());
  scope_.spawn(watch_replicas());
}

// ---- Writing

Task<Writer::Permit> Writer::permit(ExtentId extent) {
  while (dirty_blocks_.is_overfull() &&
         (dirty_blocks_.next_due() != nullptr || dirty_blocks_.holds_back())) {
    dirty_blocks_.became_due().notify_all();
    co_await flushed_.wait_for(kRetryPause);
  }
  co_return co_await extents_.open(extent);
}

std::optional<Writer::Permit> Writer::try_permit(ExtentId extent) {
  if (dirty_blocks_.is_overfull()) return std::nullopt;
  return extents_.try_open(extent);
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
    // The block was discarded earlier. Its zeros are now sent as ordinary bytes of the dirty block,
    // because a separate discard could arrive after this write and erase it.
    if (!cache_.is_visible(entry)) std::memset(frame, 0, block_bytes_);
    written = {0, block_bytes_};
  }
  std::memmove(frame + offset, bytes.data(), bytes.size());  // The source may be this same frame.
  record(*permit, entry, written);
}

void Writer::replace(const Permit& permit, BlockId block, Buffer frame, uint32_t used_bytes,
                     Arrival arrival) {
  if (Cache::Entry* entry = cache_.find(block)) {
    if (!cache_.try_take(*entry)) {
      return write(permit, *entry, 0, frame.span().first(used_bytes), used_bytes);
    }
    dirty_blocks_.forget(block);
  }
  std::memset(frame.data() + used_bytes, 0, block_bytes_ - used_bytes);
  record(*permit, cache_.insert(block, std::move(frame), arrival), {0, block_bytes_});
}

void Writer::record(ExtentWrites& writes, Cache::Entry& entry, Interval bytes) {
  const bool was_rewritten = is_rewritten(writes);
  writes.discarded &= ~mask_of(entry.block);
  writes.add(entry.block, dirty_blocks_.add(entry, bytes) ? Interval{0, block_bytes_} : bytes,
             block_bytes_);
  if (!was_rewritten && is_rewritten(writes)) dirty_blocks_.reconsider(extent_of(entry.block));
}

void Writer::discard(const Permit& permit, BlockId block) {
  permit->add(block, {0, block_bytes_}, block_bytes_);
  permit->discarded |= mask_of(block);
  disturb(block);
  dirty_blocks_.forget(block);
}

// ---- Writing straight into the Outbox

Task<Writer::Permit> Writer::permit_to_post(ExtentId extent) {
  Permit writes = co_await extents_.open(extent);
  if (!writes->target) {
    const Claimant::OpenClaimState state = co_await claimant_.open(extent);
    target_of(extent, *writes);
  }
  co_return std::move(writes);
}

Task<> Writer::wait_to_post(BlockId block) {
  Signal& progress = dirty_blocks_.is_in_flight(block) ? flushed_ : outbox_.changed();
  co_await progress.wait();
}

/// A block that is cached is kept up to date, but does not become a dirty block.
std::byte* Writer::begin_post(const Permit& permit, BlockId block) {
  Cache::Entry* entry = cache_.find(block);
  if (entry != nullptr) {
    cache_.before_write(*entry);
  } else {
    scratch_block_.resize(block_bytes_);
  }
  std::byte* const contents = entry != nullptr ? entry->frame.data() : scratch_block_.data();
  if ((permit->discarded & mask_of(block)) != 0 && (!entry || !cache_.is_visible(*entry))) {
    std::memset(contents, 0, block_bytes_);
  }
  return contents;
}

void Writer::post(const Permit& permit, BlockId block, const IntervalSet& bytes,
                  const std::byte* contents) {
  if ((permit->discarded & mask_of(block)) != 0) {
    permit->discarded &= ~mask_of(block);
    return post(permit, block, IntervalSet({0, block_bytes_}), contents);
  }
  for (const Interval interval : bytes) {
    permit->add(block, interval, block_bytes_);
    if (!permit->written) break;
  }
  permit->flushed |= mask_of(block);
  permit->has_sent_parts = true;
  disturb(block);
  context_.counters.add(Counter::bytes_flushed, bytes.bytes());
  outbox_.add(block, permit->target, bytes, contents);
}

// ---- When and where to flush

bool Writer::is_rewritten(const ExtentWrites& writes) const { return writes.whole == kAllBlocks; }

/// Whether this worker could still make itself the owner, were it to rewrite the whole extent.
bool Writer::may_move(ExtentId extent, const ExtentWrites& writes) const {
  return !writes.target && claimant_.is_delegated(extent) &&
         !claimant_.has_preferred_owner(extent) &&
         claimant_.placement_of(extent).owner != peers_.self() && placer_.may_take_over();
}

/// Whether a completely written block should be flushed soon. Two kinds are held back. A block that
/// is written again after a flush is likely to be written yet again. And while the program may be
/// rewriting a whole extent, a flush would tie that extent to its old replicas.
bool Writer::is_finished(BlockId block) const {
  const ExtentWrites* writes = extents_.peek(extent_of(block));
  return writes != nullptr && (writes->flushed & mask_of(block)) == 0 &&
         (is_rewritten(*writes) || !may_move(extent_of(block), *writes));
}

Placement Writer::target_of(ExtentId extent, ExtentWrites& writes) {
  if (is_rewritten(writes) && may_move(extent, writes)) {
    writes.target = layout_.trim(extent, placer_.take_over(extent));
    context_.counters.add(Counter::extents_moved);
  }
  if (!writes.target) writes.target = claimant_.placement_of(extent);
  EA_CHECK(layout_.is_safe(writes.target) || layout_.is_derived(extent));
  return writes.target;
}

// ---- Flushing

Task<> Writer::flush_for_ever() {
  for (;;) {
    while (dirty_blocks_.next_due() == nullptr) {
      co_await dirty_blocks_.became_due().wait();
      co_await InBackground(context_.loop);
    }
    Buffer buffer;
    if (const DirtyBlock& next = *dirty_blocks_.next_due(); !dirty_blocks_.is_whole(next)) {
      while (outbox_.is_full()) co_await outbox_.changed().wait();
    } else if (outbox_.contains(next.block)) {
      // A whole block must not overtake its own earlier parts.
      outbox_.hurry();
      co_await outbox_.changed().wait();
      continue;
    } else if (lacks_buffers_for_burst()) {
      co_await buffers_.released().wait();
      continue;
    } else {
      buffer = co_await buffers_.acquire();
    }
    // The program goes on writing during each of these waits, so the dirty block is chosen after
    // them.
    if (dirty_blocks_.next_due() == nullptr) continue;
    const ExtentId extent = extent_of(dirty_blocks_.next_due()->block);
    const Permit writes = co_await extents_.open(extent);
    const Claimant::OpenClaimState state = co_await claimant_.open(extent);
    DirtyBlock* dirty = dirty_blocks_.next_due();
    if (dirty == nullptr || extent_of(dirty->block) != extent) continue;
    const bool is_whole = dirty_blocks_.is_whole(*dirty);
    if (is_whole ? !buffer || outbox_.contains(dirty->block) : outbox_.is_full()) continue;

    const Placement target = target_of(extent, *writes);
    if (mover_.avoid_shunned(extent, *writes)) continue;
    if (is_whole && try_hold_back(*dirty, replicas_of(target))) continue;
    writes->flushed |= mask_of(dirty->block);
    if (is_whole) {
      scope_.spawn(flush_whole(*dirty, replicas_of(target), std::move(buffer)));
    } else {
      writes->has_sent_parts = true;
      flush_part(*dirty, target);
    }
  }
}

bool Writer::try_hold_back(DirtyBlock& dirty, const Replicas& replicas) {
  for (const WorkerId replica : replicas) {
    if (!flights_.is_full(replica) && !dirty_blocks_.is_closed(replica)) continue;
    context_.counters.add(Counter::blocks_held_back);
    dirty_blocks_.hold_back(dirty, replica);
    return true;
  }
  return false;
}

Task<> Writer::watch_replicas() {
  for (;;) {
    const bool was_at_limit = is_at_own_limit();
    const uint64_t delivered = flights_.blocks_delivered();
    const Time began = context_.loop.now();
    const std::vector<WorkerId> stalled =
        co_await flights_.find_stalled(dirty_blocks_.is_draining());
    if (was_at_limit && is_at_own_limit()) {
      pace_.note_flushed(flights_.blocks_delivered() - delivered, context_.loop.now() - began);
      limit_backlog();
    }
    for (const WorkerId replica : stalled) {
      dirty_blocks_.note_stalled(replica);
      co_await mover_.move_away_from(replica);
    }
  }
}

/// Blocks that wait for one late replica say nothing of this worker's own rate. And it is just then
/// that the backlog is needed, for the program to go on until they have moved.
bool Writer::is_at_own_limit() const {
  return dirty_blocks_.awaits_buffers() ||
         (is_behind() && pace_.usual_wait_beside(peers_.self()) > kLongestUsualWait);
}

void Writer::limit_backlog() {
  dirty_blocks_.limit_backlog(std::max(pace_.blocks_in(kLongestBacklog), buffers_.count()));
}

/// Whether to wait until enough buffers are free for a whole burst. If each buffer were used as
/// soon as it came back, bursts would split but never join, and in the end every block would travel
/// alone.
bool Writer::lacks_buffers_for_burst() const {
  return buffers_.available() < flights_.window() / 2 &&
         buffers_.available() < dirty_blocks_.due_in_extent();
}

std::shared_ptr<Writer::Burst> Writer::join_burst(ExtentId extent) {
  if (!last_burst_ || last_burst_->extent != extent || last_burst_->blocks_encoding == 0) {
    last_burst_ = std::make_shared<Burst>(context_.loop, extent);
  }
  ++last_burst_->blocks_encoding;
  return last_burst_;
}

Task<> Writer::flush_whole(DirtyBlock& dirty, Replicas replicas, Buffer buffer) {
  Flights::Flight flight(flights_, dirty.block, replicas);
  const std::shared_ptr<Burst> burst = join_burst(extent_of(dirty.block));
  Payload payload = co_await take_whole(dirty, buffer);
  if (--burst->blocks_encoding == 0) burst->ready.notify_all();
  if (burst->blocks_encoding > 0) co_await burst->ready.wait();
  co_await flight.send(std::move(payload));
  end_flight(dirty);
}

Task<Payload> Writer::take_whole(DirtyBlock& dirty, const Buffer& buffer) {
  EA_CHECK(!outbox_.contains(dirty.block));  // Its earlier parts would land on top of it.
  begin_flight(dirty);
  Payload encoded = co_await encode_block(context_.loop, *cache_.find(dirty.block), buffer);
  if (encoded.bytes.size() < block_bytes_) context_.counters.add(Counter::blocks_compressed);
  co_return encoded;
}

void Writer::flush_part(DirtyBlock& dirty, Placement target) {
  outbox_.add(dirty.block, target, dirty.unsent, cache_.find(dirty.block)->frame.data());
  begin_flight(dirty);
  end_flight(dirty);
}

void Writer::end_flight(DirtyBlock& dirty) {
  dirty_blocks_.end_flight(dirty);
  flushed_.notify_all();
  cache_.notify();
}

IntervalSet Writer::begin_flight(DirtyBlock& dirty) {
  disturb(dirty.block);
  context_.counters.add(Counter::blocks_flushed);
  context_.counters.add(Counter::bytes_flushed, dirty.unsent.bytes());
  return dirty_blocks_.begin_flight(dirty);
}

// ---- Reading what was written

Task<Writer::Own> Writer::own_bytes(BlockId block) {
  Own own;
  if (!extents_.may_contain(extent_of(block))) co_return own;
  const Permit writes = co_await extents_.open(extent_of(block));
  while (dirty_blocks_.is_in_flight(block)) co_await flushed_.wait();
  own.discarded = (writes->discarded & mask_of(block)) != 0;
  if (own.discarded || (writes->flushed & mask_of(block)) == 0) co_return own;
  own.replicas = writes->target;
  own.parts_in_outbox = outbox_.parts_of(block);
  if ((writes->whole & mask_of(block)) != 0) {
    own.written = IntervalSet({0, block_bytes_});
  } else if (writes->written) {
    own.written = writes->written->slice(place_in_extent(block, block_bytes_));
  }
  co_return own;
}

bool Writer::may_have_written(BlockId block) const {
  const ExtentWrites* writes = extents_.peek(extent_of(block));
  if (writes == nullptr) return extents_.may_contain(extent_of(block));
  return (writes->touched & mask_of(block)) != 0;
}

bool Writer::may_have_written(BlockId block, Interval bytes) const {
  if (!may_have_written(block)) return false;
  const ExtentWrites* writes = extents_.peek(extent_of(block));
  const uint32_t start = place_in_extent(block, block_bytes_).begin;
  return writes == nullptr || !writes->written ||
         writes->written->intersects({start + bytes.begin, start + bytes.end});
}

Writer::Watch::Watch(Writer& writer, BlockId block) : writer_(writer), block_(block) {
  EA_CHECK(writer.watches_.emplace(block, false).second);
}

void Writer::disturb(BlockId block) {
  if (const auto watch = watches_.find(block); watch != watches_.end()) watch->second = true;
}

// ---- The sync

Task<Writer::Report> Writer::drain() {
  dirty_blocks_.drain();
  while (!dirty_blocks_.empty()) co_await flushed_.wait();
  outbox_.hurry();
  while (!outbox_.empty()) co_await outbox_.changed().wait();

  WriteSummary summary;
  std::optional<ExtentId> extent = co_await extents_.first_from(ExtentId{});
  while (extent) {
    const Permit writes = co_await extents_.open(*extent);
    summary.add(*extent, *writes, layout_.at(*extent));
    extent = co_await extents_.first_from(next(*extent));
  }
  context_.counters.add(Counter::extents_released, summary.extents_released);
  co_await send_discards(summary.discards);
  co_return Report{summary.blocks.finish(), summary.moves.finish()};
}

/// A discard frees nothing before the commit, so all go out together, after the last flush.
Task<> Writer::send_discards(std::map<WorkerId, RunWriter>& by_replica) {
  TaskGroup sends(context_.loop);
  for (auto& [replica, blocks] : by_replica) {
    const std::string list = blocks.finish();
    for (RunReader runs(list); runs.peek();) {
      wire::Request request;
      request.mutable_zero()->set_blocks(take_runs(runs, kMaxRunsPerDiscard));
      sends.spawn(peers_.tell(replica, std::move(request)));
      co_await sends.wait(kMaxParallelDiscards);
    }
  }
  co_await sends.wait();
}

bool Writer::is_sole_writer(BlockId block) const {
  if (claimant_.is_delegated(extent_of(block))) return true;
  const ExtentWrites* writes = extents_.peek(extent_of(block));
  return writes != nullptr && (writes->whole & mask_of(block)) != 0;
}

}  // namespace epocharray
