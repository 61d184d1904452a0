#include "write/merger.h"

#include <algorithm>
#include <cstring>

#include "base/run_list.h"
#include "codec/image.h"
#include "fetch/block_server.h"

namespace epocharray {
namespace {
constexpr size_t kMaxParallelMerges = 32;
}

Merger::Merger(Context& context, Store& store, Fetcher& fetcher, BufferPool& collecting,
               BufferPool& segments, BufferPool& bases)
    : context_(context),
      store_(store),
      fetcher_(fetcher),
      collecting_(collecting),
      bases_(bases),
      block_bytes_(store.block_bytes()),
      log_(context, store, segments),
      turn_ended_(context.loop) {}

// A turn needs no guard: whatever makes a task here fail or be cancelled ends the epoch.
Task<> Merger::take_turn(BlockId block) {
  while (!busy_.insert(block).second) co_await turn_ended_.wait();
}

void Merger::end_turn(BlockId block) {
  busy_.erase(block);
  turn_ended_.notify_all();
}

Task<> Merger::write(Incoming call) {
  const BlockId block{call.request().write().block()};
  const IntervalSet bytes = wire::decode(call.request().write().bytes(), block_bytes_);
  Payload payload = call.take_payload();
  const bool is_whole = bytes.bytes() == block_bytes_;
  if (is_whole ? !is_image(payload.bytes.span(), block_bytes_)
               : payload.bytes.size() != bytes.bytes()) {
    throw Malformed("write");
  }

  co_await take_turn(block);
  if (is_whole) {
    forget(block);
    context_.counters.add(Counter::disk_writes);
    co_await store_.stage(block, std::move(payload.bytes), payload.checksum);
  } else {
    co_await collect(block, bytes, std::move(payload.bytes));
  }
  end_turn(block);
  while (log_.is_overfull() && oldest_logged()) co_await merge_in_turn(*oldest_logged());
  call.reply();
}

Task<> Merger::collect(BlockId block, const IntervalSet& bytes, Buffer packed) {
  const Partials::iterator partial = co_await partial_of(block);
  const std::byte* source = packed.data();
  for (const Interval interval : bytes) {
    std::memcpy(partial->buffer.data() + interval.begin, source, interval.size());
    source += interval.size();
  }
  packed = {};
  partial->filled.add(bytes);
  IntervalSet known = log_.bytes_of(block);
  known.add(partial->filled);
  if (known.covers({0, block_bytes_})) co_await merge(block);
}

Task<Merger::Partials::iterator> Merger::partial_of(BlockId block) {
  if (!index_.contains(block)) {
    Buffer buffer = co_await acquire_for_partial();
    index_[block] = partials_.insert(partials_.end(), Partial{block, std::move(buffer)});
  }
  partials_.splice(partials_.end(), partials_, index_.at(block));
  co_return index_.at(block);
}

Task<Buffer> Merger::acquire_for_partial() {
  for (;;) {
    if (Buffer buffer = collecting_.try_acquire()) co_return buffer;
    const auto victim =
        std::find_if(partials_.begin(), partials_.end(),
                     [&](const Partial& partial) { return !busy_.contains(partial.block); });
    if (victim == partials_.end()) {
      // The buffers are on their way to the disk, or were left there by an aborted epoch.
      co_await turn_ended_.wait_for(std::chrono::milliseconds(10));
      continue;
    }
    Partial evicted = *take_partial(victim->block);
    co_await take_turn(evicted.block);
    co_await log_.append(evicted.block, evicted.filled, evicted.buffer);
    end_turn(evicted.block);
    co_return std::move(evicted.buffer);
  }
}

std::optional<Merger::Partial> Merger::take_partial(BlockId block) {
  const auto found = index_.extract(block);
  if (!found) return std::nullopt;
  Partial partial = std::move(*found.mapped());
  partials_.erase(found.mapped());
  return partial;
}

void Merger::forget(BlockId block) {
  take_partial(block);
  log_.forget(block);
}

std::optional<BlockId> Merger::oldest_logged() const {
  return log_.oldest([this](BlockId block) { return !busy_.contains(block); });
}

Task<> Merger::merge_in_turn(BlockId block) {
  co_await take_turn(block);
  co_await merge(block);
  end_turn(block);
}

/// Stages the block if any part of it is waiting: the newest parts, on the logged ones, on its
/// present bytes.
Task<> Merger::merge(BlockId block) {
  if (!index_.contains(block) && !log_.contains(block)) co_return;
  co_await partial_of(block);
  Partial partial = *take_partial(block);
  co_await log_.replay(block, partial.filled, partial.buffer);
  if (!partial.filled.covers({0, block_bytes_})) co_await fill_gaps(partial);
  context_.counters.add(Counter::disk_writes);
  co_await compress_and_stage(block, partial.buffer);
}

Task<> Merger::compress_and_stage(BlockId block, const Buffer& bytes) {
  const Payload image = Payload::of(compress(bytes.data(), bytes));
  return store_.stage(block, image.bytes, image.checksum);
}

/// If the present bytes can't be had, the epoch must not commit. But only the prepare can wait for
/// a copy that is away: here a writer is waiting, and would accuse this worker. So the gaps keep
/// what they hold, which no writer reads back, and `finish` reports the error.
Task<> Merger::fill_gaps(Partial& partial) {
  context_.counters.add(Counter::merges_with_base);
  try {
    const Buffer base = co_await present_bytes(partial.block);
    for (const Interval gap : partial.filled.gaps(block_bytes_)) {
      std::memcpy(partial.buffer.data() + gap.begin, base.data() + gap.begin, gap.size());
    }
  } catch (const DataUnavailable&) {
    missing_base_ = std::current_exception();
  }
}

/// If this worker is still rebuilding the extent, the committed bytes come from the other holder.
Task<Buffer> Merger::present_bytes(BlockId block) {
  Buffer buffer = co_await bases_.acquire();
  if (!store_.is_staged(block)) co_return co_await fetcher_.committed(block, std::move(buffer));
  const Store::Read read = co_await store_.read(block, Store::Version::staged, buffer);
  if (read.status == Store::Read::Status::corrupt) {
    throw EpochAborted("the disk of worker " + context_.settings.name + " corrupted a new block");
  }
  if (read.status == Store::Read::Status::zeros) std::memset(buffer.data(), 0, block_bytes_);
  co_return buffer;
}

Task<> Merger::zero(Incoming call) {
  const std::string& blocks = call.request().zero().blocks();
  for (RunReader reader(blocks); reader.peek(); reader.skip_to(reader.peek()->begin + 1)) {
    // An extent that is discarded whole is released by the sync, and never named here.
    if (reader.peek()->end - reader.peek()->begin >= 2 * kExtentBlocks) throw Malformed("discard");
    const BlockId block{reader.peek()->begin};
    co_await take_turn(block);
    forget(block);
    store_.stage_zeros(block);
    end_turn(block);
  }
  call.reply();
}

Task<> Merger::fetch_staged(Incoming call, BufferPool& buffers) {
  const BlockId block{call.request().fetch().block()};
  co_await take_turn(block);
  co_await merge(block);
  // Only now: a merge may need a peer, whose merges may need one of these buffers.
  Buffer buffer = co_await buffers.acquire();
  Store::Read read{Store::Read::Status::corrupt};
  if (store_.is_staged(block))
    read = co_await store_.read_image(block, Store::Version::staged, buffer);
  end_turn(block);
  if (read.status != Store::Read::Status::data)
    co_return reply_fetched(call, wire::Fetched::CORRUPT);
  reply_fetched(call, wire::Fetched::DATA, {buffer.first(read.image_bytes), read.checksum});
}

Task<> Merger::finish() {
  TaskGroup merges(context_.loop);
  while (!partials_.empty() || oldest_logged()) {
    // Those that have a buffer go first, so that none has to be logged to make room.
    merges.spawn(merge_in_turn(partials_.empty() ? *oldest_logged() : partials_.front().block));
    co_await merges.wait(kMaxParallelMerges);
  }
  co_await merges.wait();
  if (missing_base_) std::rethrow_exception(missing_base_);
}

Task<> Merger::truncate(BlockId block, uint32_t offset) {
  for (uint32_t position = position_in_extent(block) + (offset > 0 ? 1 : 0);
       position < kExtentBlocks; ++position) {
    store_.stage_zeros(block_at(extent_of(block), position));
  }
  if (offset == 0) co_return;
  const Buffer bytes = co_await present_bytes(block);
  std::memset(bytes.data() + offset, 0, block_bytes_ - offset);
  co_await compress_and_stage(block, bytes);
}

}  // namespace epocharray
