#include "write/merger.h"

#include <algorithm>
#include <cstring>

#include "base/run_list.h"
#include "codec/image.h"

namespace epocharray {
namespace {

constexpr size_t kMaxParallelMerges = 32;
constexpr size_t kMaxDamagedBlocks = 1024;
constexpr const char* kNoSoundCopy =
    "its disk could not read back a new block, and no other disk has a sound copy";

}  // namespace

Merger::Merger(Context& context, Store& store, const Catalogue& committed, Fetcher& fetcher,
               PieceLog& log, BufferPool& merging, BufferPool& bases, Scope& scope)
    : context_(context),
      store_(store),
      committed_(committed),
      fetcher_(fetcher),
      log_(log),
      merging_(merging),
      bases_(bases),
      scope_(scope),
      block_bytes_(store.block_bytes()),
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
  Payload image = call.take_payload();
  if (!is_image(image.bytes.span(), block_bytes_)) throw Malformed("write");
  co_await take_turn(block);
  log_.forget(block);
  damaged_.erase(block);
  context_.counters.add(Counter::disk_writes);
  co_await store_.stage(block, std::move(image.bytes), image.checksum);
  end_turn(block);
  call.reply();
}

Task<> Merger::write_parts(Incoming call) {
  const auto& parts = call.request().write_parts().parts();
  if (parts.empty()) throw Malformed("write of parts");
  Buffer rest = call.take_payload().bytes;
  TaskGroup merges(context_.loop);
  for (const wire::WriteParts::Part& part : parts) {
    const BlockId block{part.block()};
    const IntervalSet bytes = wire::decode(part.bytes(), block_bytes_);
    if (bytes.bytes() > rest.size()) throw Malformed("write of parts");
    co_await log_.append(block, bytes, rest.span());
    rest = rest.after(bytes.bytes());
    if (log_.is_ripe(block) && log_.is_in_memory(block)) {
      merges.spawn(merge_in_turn(block));
    } else if (log_.is_ripe(block)) {
      backlog_.push_back(block);
      if (backlog_mergers_ < merging_.count()) scope_.spawn(merge_backlog());
    }
    while (log_.is_overfull() && oldest_logged()) co_await merge_in_turn(*oldest_logged());
  }
  rest = {};  // The buffer is needed for other messages while this one waits.
  co_await merges.wait();
  co_await log_.keep_pace(BlockId{parts[0].block()});
  call.reply();
}

std::optional<BlockId> Merger::oldest_logged() const {
  return log_.oldest([this](BlockId block) { return !busy_.contains(block); });
}

Task<> Merger::merge_backlog() {
  ++backlog_mergers_;
  while (!backlog_.empty()) {
    const BlockId block = backlog_.front();
    backlog_.pop_front();
    co_await merge_in_turn(block);
  }
  --backlog_mergers_;
  turn_ended_.notify_all();
}

Task<> Merger::merge_in_turn(BlockId block) {
  co_await take_turn(block);
  co_await merge(block);
  end_turn(block);
}

/// If any part of the block is waiting, lays those over its present bytes and stages the result.
Task<> Merger::merge(BlockId block) {
  if (!log_.contains(block)) co_return;
  const Buffer image = co_await merging_.acquire();
  const IntervalSet gaps = (co_await log_.replay(block, image)).gaps(block_bytes_);
  if (gaps.empty()) damaged_.erase(block);
  if (!gaps.empty()) co_await fill_gaps(block, gaps, image);
  context_.counters.add(Counter::disk_writes);
  co_await compress_and_stage(block, image);
}

Task<> Merger::compress_and_stage(BlockId block, const Buffer& bytes) {
  const Payload image = Payload::of(compress(bytes.data(), bytes));
  return store_.stage(block, image.bytes, image.checksum);
}

/// If the present bytes can't be had, the epoch must not commit. But only the prepare can wait for
/// a copy that is away: here a writer is waiting, and would accuse this worker. So the gaps keep
/// what they hold, which no writer reads back, and `finish` reports the error.
Task<> Merger::fill_gaps(BlockId block, const IntervalSet& gaps, Buffer into) {
  context_.counters.add(Counter::merges_with_base);
  try {
    const Buffer base = co_await present_bytes(block);
    for (const Interval gap : gaps) {
      std::memcpy(into.data() + gap.begin, base.data() + gap.begin, gap.size());
    }
  } catch (const DataUnavailable&) {
    // Beyond the array's end they are known, so that a lost last block can be written again.
    if (gaps.begin()->begin >= end_of_records(committed_, block_bytes_, block)) {
      for (const Interval gap : gaps) std::memset(into.data() + gap.begin, 0, gap.size());
    } else {
      missing_base_ = std::current_exception();
    }
  }
}

/// If this worker is still rebuilding the extent, the committed bytes come from the other holder.
Task<Buffer> Merger::present_bytes(BlockId block) {
  Buffer buffer = co_await bases_.acquire();
  if (!store_.is_staged(block)) co_return co_await fetcher_.committed(block, std::move(buffer));
  const Store::Read read = co_await store_.read(block, Store::Version::staged, buffer);
  if (read.status == Store::Read::Status::corrupt) note_damaged(block);
  if (read.status != Store::Read::Status::data) std::memset(buffer.data(), 0, block_bytes_);
  co_return buffer;
}

void Merger::note_damaged(BlockId block) {
  context_.counters.add(Counter::corrupt_blocks);
  damaged_.insert(block);
  if (damaged_.size() > kMaxDamagedBlocks) {
    throw StagedBlockLost("its disk could not read back many of its new blocks");
  }
}

Task<> Merger::restore(BlockId block, Peers& peers, WorkerId other_holder) {
  const Buffer buffer = co_await merging_.acquire();
  Fetched fetched;
  if (other_holder != WorkerId::none) {
    fetched = co_await fetch_image(peers, other_holder, block, wire::Fetch::STAGED, buffer);
  }
  if (fetched.status != wire::Fetched::DATA) throw StagedBlockLost(kNoSoundCopy);
  co_await store_.stage(block, fetched.image.bytes, fetched.image.checksum);
  damaged_.erase(block);
  context_.counters.add(Counter::staged_blocks_restored);
}

Task<> Merger::zero(Incoming call) {
  const std::string& blocks = call.request().zero().blocks();
  for (RunReader reader(blocks); reader.peek(); reader.skip_to(reader.peek()->begin + 1)) {
    // An extent that is discarded whole is released by the sync, and never named here. So a run is
    // at most the end of one extent and the start of the next.
    if (reader.peek()->end - reader.peek()->begin >= 2 * kExtentBlocks) throw Malformed("discard");
    const BlockId block{reader.peek()->begin};
    co_await take_turn(block);
    log_.forget(block);
    damaged_.erase(block);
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
  if (store_.is_staged(block) && !damaged_.contains(block)) {
    read = co_await store_.read_image(block, Store::Version::staged, buffer);
    if (read.status == Store::Read::Status::corrupt) note_damaged(block);
  }
  end_turn(block);
  if (read.status != Store::Read::Status::data) {
    co_return reply_fetched(call, wire::Fetched::CORRUPT);
  }
  reply_fetched(call, wire::Fetched::DATA, {buffer.first(read.image_bytes), read.checksum});
}

Task<> Merger::finish() {
  while (backlog_mergers_ > 0) co_await turn_ended_.wait();
  TaskGroup merges(context_.loop);
  while (oldest_logged()) {
    merges.spawn(merge_in_turn(*oldest_logged()));
    co_await merges.wait(kMaxParallelMerges);
  }
  co_await merges.wait();
  // The other holder's `restore` may have begun a merge here.
  while (!busy_.empty()) co_await turn_ended_.wait();
  co_await log_.close();
  if (missing_base_) std::rethrow_exception(missing_base_);
}

Task<> Merger::truncate(BlockId block, uint32_t offset) {
  for (uint32_t position = position_in_extent(block) + (offset > 0 ? 1 : 0);
       position < kExtentBlocks; ++position) {
    store_.stage_zeros(block_at(extent_of(block), position));
  }
  if (offset == 0) co_return;
  const Buffer bytes = co_await present_bytes(block);
  if (damaged_.contains(block)) throw StagedBlockLost(kNoSoundCopy);
  std::memset(bytes.data() + offset, 0, block_bytes_ - offset);
  co_await compress_and_stage(block, bytes);
}

}  // namespace epocharray
