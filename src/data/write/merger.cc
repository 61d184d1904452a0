#include "data/write/merger.h"

#include <algorithm>
#include <cstring>

#include "base/run_list.h"
#include "data/claims/arbiter.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

constexpr size_t kMaxParallelMerges = 32;
/// A writer waits for at most this many merges, since merging the whole log can take many seconds.
constexpr size_t kMaxAwaitedMerges = 256;
/// The log also shrinks when its own disk writes end, and nothing signals that here.
constexpr Duration kRetryPause = std::chrono::milliseconds(10);
constexpr size_t kMaxDamagedBlocks = 1024;
constexpr const char* kNoSoundCopy =
    "its disk could not read back a new block, and no other disk has a sound copy";

}  // namespace

Merger::Merger(Context& context, Store& store, const Catalogue& committed, const Layout& layout,
               Fetcher& fetcher, PartLog& log, BufferPool& merging, BufferPool& bases, Scope& scope)
    : context_(context),
      store_(store),
      committed_(committed),
      layout_(layout),
      fetcher_(fetcher),
      log_(log),
      merging_(merging),
      bases_(bases),
      scope_(scope),
      block_bytes_(store.block_bytes()),
      block_unlocked_(context.loop) {}

// A block's lock needs no scope guard: whatever makes a task here fail or be cancelled also ends
// the epoch, and destroys the Merger.
Task<> Merger::lock_block(BlockId block) {
  while (!busy_.insert(block).second) co_await block_unlocked_.wait();
}

void Merger::unlock_block(BlockId block) {
  EA_CHECK(busy_.erase(block) == 1);
  block_unlocked_.notify_all();
}

Task<> Merger::write(Incoming call) {
  const BlockId block{call.request().write().block()};
  Payload encoded = call.take_payload();
  if (!is_encoded_block(encoded.bytes.span(), block_bytes_)) throw Malformed("write");
  co_await lock_block(block);
  if (is_finishing_) {
    // All workers have drained, so the writer has abandoned this replica, and awaits no answer.
    context_.counters.add(Counter::late_writes_refused);
    co_return unlock_block(block);
  }
  log_.forget(block);
  note_written_whole(block);
  context_.counters.add(Counter::disk_writes);
  co_await store_.stage(block, std::move(encoded.bytes), encoded.checksum);
  unlock_block(block);
  call.reply();
}

Task<> Merger::write_parts(Incoming call) {
  Buffer payload = call.take_payload().bytes;
  bool has_begun_blocks = false;
  for (std::string_view rest = payload.view(); !rest.empty();) {
    const Fragment fragment = take_fragment(rest, block_bytes_);
    PartLog::Appended outcome = log_.try_append(fragment);
    for (; outcome == PartLog::Appended::no_room; outcome = log_.try_append(fragment)) {
      // The merges that are under way will free memory, and their blocks need not be spilled.
      Task<> room =
          merges_from_memory_ > 0 ? block_unlocked_.wait_for(kRetryPause) : log_.make_room();
      co_await room;
    }
    has_begun_blocks = has_begun_blocks || outcome == PartLog::Appended::first;
    if (outcome == PartLog::Appended::complete_in_memory) {
      scope_.spawn(merge_from_memory(fragment.block));
    } else if (outcome == PartLog::Appended::complete_on_disk) {
      merge_in_background({&fragment.block, 1});
    }
  }
  co_await wait_for_room_in_log();
  payload = {};  // The buffer is needed for other messages while this one waits.
  if (has_begun_blocks) co_await wait_for_queued_disk_work();
  call.reply();
}

/// Back pressure. A writer that sends the first part of a block is ahead of the other writers, and
/// is the one that makes the log grow. So that writer waits for this disk, and the writer that
/// completes a block does not. This keeps the writers of the same blocks close together. The wait
/// is only for disk work that is queued already, and never for another writer.
Task<> Merger::wait_for_queued_disk_work() {
  const size_t queued = merges_from_memory_ + backlog_mergers_ + backlog_.size();
  const uint64_t due = merges_ended_ + std::min(queued, kMaxAwaitedMerges);
  while (merges_ended_ < due) co_await block_unlocked_.wait();
  co_await log_.wait_for_spill();
}

Task<> Merger::wait_for_room_in_log() {
  for (;;) {
    if (backlog_mergers_ == 0 && log_.wants_merging()) merge_in_background(log_.blocks());
    if (!log_.is_full()) co_return;
    co_await block_unlocked_.wait_for(kRetryPause);
  }
}

Task<> Merger::merge_from_memory(BlockId block) {
  ++merges_from_memory_;
  co_await lock_and_merge(block);
  --merges_from_memory_;
}

void Merger::merge_in_background(std::span<const BlockId> blocks) {
  backlog_.insert(backlog_.end(), blocks.begin(), blocks.end());
  while (!backlog_.empty() && backlog_mergers_ < std::min(merging_.count(), kMaxParallelMerges)) {
    scope_.spawn(merge_backlog());
  }
}

Task<> Merger::merge_backlog() {
  ++backlog_mergers_;
  while (!backlog_.empty()) {
    const BlockId block = backlog_.front();
    backlog_.pop_front();
    co_await lock_and_merge(block);
  }
  --backlog_mergers_;
  block_unlocked_.notify_all();
}

Task<> Merger::lock_and_merge(BlockId block) {
  co_await lock_block(block);
  co_await merge(block);
  ++merges_ended_;
  unlock_block(block);
}

/// If the log has parts of the block, lays them over its present bytes and stages the result.
Task<> Merger::merge(BlockId block) {
  EA_CHECK(busy_.contains(block));
  if (!log_.contains(block)) co_return;
  const Buffer contents = co_await merging_.acquire();
  const IntervalSet gaps = co_await log_.replay(block, contents);
  if (suits_delta(block, gaps)) {
    const bool is_staged = co_await stage_delta(block, gaps, contents);
    if (is_staged) co_return;
  }
  if (gaps.empty()) note_written_whole(block);
  if (!gaps.empty()) co_await fill_gaps(block, gaps, contents);
  context_.counters.add(Counter::disk_writes);
  co_await compress_and_stage(block, contents);
}

/// A derived extent's checksum must not depend on the epochs in which its bytes were written, so
/// its blocks are always whole. So is an array's short last block if much of it is written: that
/// may be meant to replace a block that is lost.
bool Merger::suits_delta(BlockId block, const IntervalSet& gaps) const {
  const uint32_t changed_bytes = block_bytes_ - gaps.bytes();
  return !gaps.empty() && layout_.at(extent_of(block)) && !layout_.is_derived(extent_of(block)) &&
         changed_bytes < end_of_records(committed_, block_bytes_, block) / 3;
}

/// A block of an earlier job is read first. If it has been lost since, the store takes no delta,
/// and the merge reports the loss. Otherwise a sync would confirm bytes that nobody can read.
Task<bool> Merger::stage_delta(BlockId block, const IntervalSet& gaps, Buffer contents) {
  if (store_.needs_check_for_delta(block)) {
    const Buffer base = co_await bases_.acquire();
    const IntervalSet all({0, block_bytes_});
    context_.counters.add(Counter::disk_reads);
    co_await store_.read_part(block, all, base);
  }
  Task<bool> staging = store_.stage_delta(block, gaps.gaps(block_bytes_), std::move(contents));
  co_return co_await staging;
}

Task<> Merger::compress_and_stage(BlockId block, const Buffer& bytes) {
  const Payload encoded = co_await encode_block(context_.loop, bytes.data(), bytes);
  co_await store_.stage(block, encoded.bytes, encoded.checksum);
}

/// If the present bytes can't be had, the epoch must not commit. But this is no place to wait for
/// an unreachable copy, because a writer is waiting for the reply, and would suspect this worker of
/// having failed. Only the prepare step can wait. So the gaps become zeros for now, which no reader
/// gets, and `finish` reports the error unless they have been written by then.
Task<> Merger::fill_gaps(BlockId block, const IntervalSet& gaps, Buffer into) {
  context_.counters.add(Counter::merges_with_base);
  try {
    const Buffer base = co_await present_bytes(block);
    copy(gaps, base, into);
  } catch (const DataUnavailable&) {
    for (const Interval gap : gaps) std::memset(into.data() + gap.begin, 0, gap.size());
    // Beyond the array's end zeros are the right bytes. This lets a program rewrite a last block
    // that has been lost.
    known_bytes_[block] =
        IntervalSet({end_of_records(committed_, block_bytes_, block), block_bytes_});
  }
  if (const auto known = known_bytes_.find(block); known != known_bytes_.end()) {
    known->second.add(gaps.gaps(block_bytes_));
    if (known->second.bytes() == block_bytes_) known_bytes_.erase(known);
  }
}

void Merger::note_written_whole(BlockId block) {
  damaged_.erase(block);
  known_bytes_.erase(block);
}

/// If this worker is still rebuilding the extent, the committed bytes come from the other replica.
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

Task<> Merger::restore(BlockId block, Peers& peers, WorkerId other_replica) {
  const Buffer buffer = co_await merging_.acquire();
  Fetched fetched;
  if (other_replica != WorkerId::none) {
    fetched = co_await fetch_encoded(peers, other_replica, block, wire::Fetch::STAGED, buffer);
  }
  if (fetched.status != wire::Fetched::DATA) throw StagedBlockLost(kNoSoundCopy);
  co_await store_.stage(block, fetched.encoded.bytes, fetched.encoded.checksum);
  note_written_whole(block);
  context_.counters.add(Counter::staged_blocks_restored);
}

Task<> Merger::zero(Incoming call) {
  const std::string& blocks = call.request().zero().blocks();
  for (RunReader reader(blocks); reader.peek(); reader.skip_to(reader.peek()->begin + 1)) {
    // An extent that is discarded whole is released by the sync, and never named here. So a run is
    // at most the end of one extent and the start of the next.
    if (reader.peek()->end - reader.peek()->begin >= 2 * kExtentBlocks) throw Malformed("discard");
    const BlockId block{reader.peek()->begin};
    co_await lock_block(block);
    log_.forget(block);
    note_written_whole(block);
    store_.stage_zeros(block);
    unlock_block(block);
  }
  call.reply();
}

Task<> Merger::read_back(Incoming call, Peers& peers) {
  const wire::ReadBack& asked = call.request().read_back();
  const BlockId block{asked.block()};
  IntervalSet own = wire::decode(asked.written(), block_bytes_);
  co_await lock_block(block);
  co_await merge(block);
  if (known_bytes_.contains(block)) {
    unlock_block(block);
    co_return reply_fetched(call, wire::Fetched::NOT_HERE);
  }
  if (!store_.is_staged(block)) {
    own = {};
  } else if (!asked.has_written()) {
    // While this task holds the block's lock, the bytes of later claims can't get into the staged
    // block.
    context_.counters.add(Counter::claim_lists_asked);
    own = co_await ask_for_claims(peers, layout_, block, call.from(), block_bytes_);
  }
  const Buffer staged = co_await merging_.acquire();
  bool is_sound = true;
  if (!own.empty()) is_sound = co_await read_staged(block, staged);
  unlock_block(block);
  if (!is_sound) co_return reply_fetched(call, wire::Fetched::CORRUPT);
  co_await reply_with_own_bytes(call, std::move(own), staged);
}

Task<bool> Merger::read_staged(BlockId block, Buffer into) {
  if (damaged_.contains(block)) co_return false;
  const Store::Read read = co_await store_.read(block, Store::Version::staged, into);
  if (read.status == Store::Read::Status::corrupt) note_damaged(block);
  co_return read.status == Store::Read::Status::data;
}

/// The staged block has other workers' writes too, which must not be seen yet.
Task<> Merger::reply_with_own_bytes(Incoming& call, IntervalSet own, Buffer staged) {
  const IntervalSet gaps = own.gaps(block_bytes_);
  try {
    if (!gaps.empty()) {
      Buffer base = co_await bases_.acquire();
      base = co_await fetcher_.committed(BlockId{call.request().read_back().block()}, base);
      copy(gaps, base, staged);
    }
    reply_fetched(call, wire::Fetched::DATA, Payload::of(staged));
  } catch (const DataUnavailable&) {
    reply_fetched(call, wire::Fetched::NOT_HERE);
  }
}

Task<> Merger::fetch_staged(Incoming call, BufferPool& buffers) {
  const BlockId block{call.request().fetch().block()};
  co_await lock_block(block);
  co_await merge(block);
  // Take the buffer only after the merge. The merge may need a block from a peer, and that peer's
  // merges may need one of these buffers for a reply from this worker.
  Buffer buffer = co_await buffers.acquire();
  Store::Read read{Store::Read::Status::corrupt};
  if (store_.is_staged(block) && !damaged_.contains(block) && !known_bytes_.contains(block)) {
    read = co_await store_.read_encoded(block, Store::Version::staged, buffer);
    if (read.status == Store::Read::Status::corrupt) note_damaged(block);
  }
  unlock_block(block);
  if (read.status != Store::Read::Status::data) {
    co_return reply_fetched(call, wire::Fetched::CORRUPT);
  }
  reply_fetched(call, wire::Fetched::DATA, {buffer.first(read.encoded_bytes), read.checksum});
}

Task<> Merger::finish() {
  is_finishing_ = true;
  merge_in_background(log_.blocks());
  while (backlog_mergers_ + merges_from_memory_ > 0) co_await block_unlocked_.wait();
  // The other replica's `restore` may have begun a merge here.
  while (!busy_.empty()) co_await block_unlocked_.wait();
  co_await log_.close();
  co_await store_.write_deltas();
  if (known_bytes_.empty()) co_return;
  // This throws the error that names the block, unless the block has come within reach since.
  Buffer buffer = co_await bases_.acquire();
  co_await fetcher_.committed(known_bytes_.begin()->first, std::move(buffer));
  throw StagedBlockLost("it could not read back a block of which a part was written");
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
