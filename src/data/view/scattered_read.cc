#include "data/view/scattered_read.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cstring>

#include "io/disk.h"

namespace epocharray {
namespace {

constexpr size_t kMaxParallelReads = 64;
constexpr size_t kMaxBytesUnderWay = 4 << 20;
constexpr uint32_t kBlocksBeforeSpreading = 32;
constexpr Duration kLeastPatienceForParts = std::chrono::seconds(1);

IntervalSet bytes_of(std::span<const WantedBytes> segments) {
  IntervalSet bytes;
  for (const WantedBytes& segment : segments) bytes.add(segment.bytes);
  return bytes;
}

size_t size_of(std::span<const WantedBytes> segments) {
  size_t bytes = 0;
  for (const WantedBytes& segment : segments) bytes += segment.bytes.size();
  return bytes;
}

/// Copies each segment's bytes to its destination. `packed` has the segments' bytes back to back.
/// Where segments overlap, it has the shared bytes only once.
void hand_out(std::span<const WantedBytes> segments, const std::byte* packed) {
  Interval run{segments[0].bytes.begin, segments[0].bytes.begin};
  for (const WantedBytes& segment : segments) {
    if (segment.bytes.begin > run.end) {
      packed += run.size();
      run = segment.bytes;
    }
    run.end = std::max(run.end, segment.bytes.end);
    std::memcpy(segment.into, packed + (segment.bytes.begin - run.begin), segment.bytes.size());
  }
}

}  // namespace

ScatteredReads::ScatteredReads(Context& context, Peers& peers, Fetcher& fetcher, View& view,
                               Cache& cache, LineCache& lines, PartPolicy& policy,
                               uint32_t block_bytes, Scope::OnError on_error)
    : context_(context),
      peers_(peers),
      fetcher_(fetcher),
      view_(view),
      cache_(cache),
      lines_(lines),
      block_bytes_(block_bytes),
      policy_(policy),
      prefetched_(context, peers, policy, block_bytes, std::move(on_error)),
      turn_(context.loop) {}

/// The replica to ask, or none if the block should come through the View.
WorkerId ScatteredReads::part_source(Segments segments) {
  const BlockId block = segments[0].block;
  const auto is_committed = [&](const WantedBytes& segment) {
    return view_.must_fetch_committed(block, segment.bytes);
  };
  if (!view_.must_fetch_committed(block) && !std::ranges::all_of(segments, is_committed))
    return WorkerId::none;
  if (view_.sharing().is_cached_near(block)) return WorkerId::none;
  const bool is_small = size_of(segments) <= block_bytes_ / PartPolicy::kSmallCheckoutsPerBlock;
  const bool saves_pages = is_small && block_bytes_ > kPageBytes;
  if (!saves_pages && view_.sharing().is_stored_near(block)) return WorkerId::none;
  return fetcher_.nearest_replica(block);
}

WorkerId ScatteredReads::part_source(BlockId block, Interval bytes) {
  const WantedBytes segment{block, bytes};
  return part_source({&segment, 1});
}

// ---- Copies

std::vector<ScatteredReads::Segments> ScatteredReads::sort_into_blocks(
    std::vector<WantedBytes>& wanted) {
  // The order starts at a random block. In a shuffle every worker reads a little from every other.
  // If all used the same order, one replica after another would be overloaded while the rest were
  // idle.
  const BlockId start = wanted[context_.loop.random() % wanted.size()].block;
  const auto key = [start](const WantedBytes& segment) {
    return __uint128_t{raw(segment.block) - raw(start)} << 32 | segment.bytes.begin;
  };
  boost::sort::pdqsort_branchless(wanted.begin(), wanted.end(),
                                  [&](const auto& a, const auto& b) { return key(a) < key(b); });
  std::vector<Segments> blocks;
  for (auto first = wanted.begin(); first != wanted.end();) {
    const auto end = std::find_if(
        first, wanted.end(), [&](const auto& segment) { return segment.block != first->block; });
    blocks.emplace_back(first, end);
    first = end;
  }
  return blocks;
}

/// All pieces of a stolen bucket have one owner, which is slow already and has dozens of thieves.
/// Their backups are everywhere. So a read takes no more than a few blocks in excess from anyone.
WorkerId ScatteredReads::spread(BlockId block, WorkerId nearest,
                                std::span<uint32_t> blocks_asked) const {
  if (nearest == WorkerId::none) return nearest;
  WorkerId source = nearest;
  if (blocks_asked[raw(nearest)] >= kBlocksBeforeSpreading) {
    const WorkerId other = fetcher_.equal_of(block, nearest);
    if (other != WorkerId::none &&
        blocks_asked[raw(nearest)] >= 2 * blocks_asked[raw(other)] + kBlocksBeforeSpreading) {
      source = other;
      context_.counters.add(Counter::owners_avoided);
    }
  }
  ++blocks_asked[raw(source)];
  return source;
}

Task<> ScatteredReads::copy(std::vector<WantedBytes> wanted) {
  if (wanted.empty()) co_return;
  const std::vector<Segments> blocks = sort_into_blocks(wanted);
  // Each read that is under way may take a block's worth of the heap, or a frame if it has to fetch
  // the whole block.
  const size_t window = std::clamp<size_t>(
      std::min(cache_.frames() / 8, kMaxBytesUnderWay / block_bytes_), 1, kMaxParallelReads);
  TaskGroup reads(context_.loop);
  std::vector<std::optional<Batch>> batches(peers_.roster().id_limit());
  std::vector<uint32_t> blocks_asked(batches.size());
  size_t started = 0;
  // Requests go out in bursts, so that those to one replica share a packet and a batch of disk
  // reads.
  const auto start = [&](Task<> read) {
    reads.spawn(std::move(read));
    return ++started % ((window + 1) / 2) == 0;
  };

  for (const Segments segments : blocks) {
    if (turn_.is_over()) co_await turn_.yield();
    const BlockId block = segments[0].block;
    const WorkerId replica = spread(block, part_source(segments), blocks_asked);
    const IntervalSet bytes = replica == WorkerId::none ? IntervalSet() : bytes_of(segments);
    bool ends_burst = false;
    if (replica == WorkerId::none || !policy_.copy_takes_part(block, bytes, blocks.size())) {
      ends_burst = start(copy_whole(segments));
    } else {
      std::optional<Batch>& batch = batches[raw(replica)];
      if (batch && !batch->request.has_room_for(bytes)) {
        ends_burst = start(copy_parts(*std::exchange(batch, std::nullopt)));
      }
      if (!batch) {
        batch = Batch{.request = PartsRequest(replica, block_bytes_, false),
                      .may_turn_elsewhere = !peers_.roster().same_machine(replica, peers_.self())};
      }
      batch->request.add(block, bytes);
      batch->blocks.push_back(segments);
    }
    if (ends_burst) co_await reads.wait(window / 2);
  }
  for (size_t step = 1; step <= batches.size(); ++step) {
    std::optional<Batch>& batch = batches[(raw(peers_.self()) + step) % batches.size()];
    const bool ends_burst = batch && start(copy_parts(std::move(*batch)));
    if (ends_burst) co_await reads.wait(window / 2);
  }
  co_await reads.wait();
}

Task<> ScatteredReads::copy_whole(Segments segments) {
  Pinned loaded = co_await view_.pin(segments[0].block);
  const BriefPin pinned(cache_, std::move(loaded));
  OffLoop copying(context_.loop, size_of(segments), [&] {
    for (const WantedBytes& segment : segments) {
      std::memcpy(segment.into, pinned.data() + segment.bytes.begin, segment.bytes.size());
    }
  });
  co_await copying.done();
}

/// The same parts, by the blocks' other replicas. Empty unless each block has one that is as good.
std::map<WorkerId, ScatteredReads::Batch> ScatteredReads::from_other_replicas(
    const Batch& batch) const {
  std::map<WorkerId, Batch> others;
  for (const Segments segments : batch.blocks) {
    const WorkerId other = fetcher_.equal_of(segments[0].block, batch.request.replica());
    if (other == WorkerId::none) return {};
    Batch& its =
        others.try_emplace(other, Batch{PartsRequest(other, block_bytes_, false)}).first->second;
    its.request.add(segments[0].block, bytes_of(segments));
    its.blocks.push_back(segments);
  }
  return others;
}

/// A read of many pieces needs many machines, and one of those may stall. But if this machine's own
/// link or processor is slow, all answers are late.
Task<> ScatteredReads::copy_parts(Batch batch) {
  std::map<WorkerId, Batch> others;
  {
    TaskGroup sending(context_.loop);
    sending.spawn(batch.request.send(context_, peers_));
    if (batch.may_turn_elsewhere) {
      const Duration delay = fetcher_.hedge_delay(batch.blocks[0][0].block);
      const bool is_in_time = co_await sending.wait_for(std::max(delay, kLeastPatienceForParts));
      if (!is_in_time && !peers_.machine_of(peers_.self()).is_poor_relay())
        others = from_other_replicas(batch);
    }
    if (others.empty()) co_await sending.wait();
  }
  if (!others.empty()) {
    context_.counters.add(Counter::slow_parts);
    TaskGroup reads(context_.loop);
    for (auto& [replica, other] : others) reads.spawn(copy_parts(std::move(other)));
    co_return co_await reads.wait();
  }
  for (size_t position = 0; position < batch.blocks.size(); ++position) {
    if (const std::byte* packed = batch.request.bytes_of(position)) {
      hand_out(batch.blocks[position], packed);
    } else {
      co_await copy_whole(batch.blocks[position]);
    }
  }
}

// ---- Checkouts

bool ScatteredReads::checkout_takes_part(BlockId block, Interval bytes) {
  if (prefetched_.find(block, bytes) != nullptr) return view_.must_fetch_committed(block, bytes);
  if (lines_.contains(block, bytes))
    return view_.must_fetch_committed(block, bytes) && policy_.checkout_takes_line(block);
  return part_source(block, bytes) != WorkerId::none &&
         policy_.checkout_takes_part(block, bytes.size());
}

bool ScatteredReads::prefetch_part(BlockId block, Interval bytes) {
  prefetched_.drop(block);
  const WorkerId replica = prefetched_.is_busy() ? WorkerId::none : part_source(block, bytes);
  if (replica == WorkerId::none || !policy_.checkout_takes_part(block, bytes.size())) return false;
  prefetched_.start(block, bytes, replica);
  return true;
}

bool ScatteredReads::start_part(BlockId block, Interval bytes) {
  if (prefetched_.find(block, bytes) != nullptr || lines_.contains(block, bytes))
    return checkout_takes_part(block, bytes);
  return prefetch_part(block, bytes);
}

bool ScatteredReads::has_part(BlockId block, Interval bytes) const {
  const PrefetchedParts::Part* part = prefetched_.find(block, bytes);
  return part != nullptr && part->is_answered;
}

Task<Pinned> ScatteredReads::pin_part(BlockId block, Interval bytes) {
  std::shared_ptr<PrefetchedParts::Part> prefetched = prefetched_.take(block, bytes);
  Task<std::vector<std::byte>> fetch =
      prefetched ? await_part(std::move(prefetched), bytes) : fetch_part(block, bytes);
  const std::vector<std::byte> part = co_await fetch;
  if (!part.empty()) {
    free_oldest_part();
    Pinned pinned = co_await view_.pin_without_loading(block);
    // Another thread may have written or loaded the block meanwhile.
    if (view_.must_fetch_committed(block, bytes)) {
      copy_changed_bytes(part.data(), {pinned.data() + bytes.begin, bytes.size()});
      part_entries_.push_back(block);
      co_return pinned;
    }
  }
  co_return co_await view_.pin(block);
}

/// Returns an empty vector if the replica declines or is slow. The caller then fetches the whole
/// block, and that fetch can turn to the other replica.
Task<std::vector<std::byte>> ScatteredReads::fetch_part(BlockId block, Interval bytes) {
  std::vector<std::byte> part(bytes.size());
  if (lines_.read(block, bytes, part.data())) co_return part;
  const Interval fetched = lines_.widened(bytes);
  PartsRequest request(fetcher_.nearest_replica(block), block_bytes_, true);
  request.add(block, IntervalSet(fetched));
  TaskGroup sending(context_.loop);
  sending.spawn(request.send(context_, peers_));
  const bool is_in_time = co_await sending.wait_for(fetcher_.hedge_delay(block));
  if (!is_in_time) context_.counters.add(Counter::slow_parts);
  if (!is_in_time || request.bytes_of(0) == nullptr) co_return std::vector<std::byte>();
  lines_.insert(block, fetched, request.bytes_of(0));
  std::memcpy(part.data(), request.bytes_of(0) + (bytes.begin - fetched.begin), part.size());
  co_return part;
}

/// Like `fetch_part`, for a part that was prefetched.
Task<std::vector<std::byte>> ScatteredReads::await_part(std::shared_ptr<PrefetchedParts::Part> part,
                                                        Interval bytes) {
  if (!part->is_answered) co_await part->answered.wait_for(fetcher_.hedge_delay(part->block));
  if (!part->is_answered) context_.counters.add(Counter::slow_parts);
  if (part->data.empty()) co_return std::vector<std::byte>();
  const auto begin = part->data.begin() + (bytes.begin - part->bytes.begin);
  co_return std::vector(begin, begin + bytes.size());
}

/// Parts reuse each other's frames, and so don't push whole blocks out of the cache.
void ScatteredReads::free_oldest_part() {
  if (part_entries_.size() < static_cast<size_t>(context_.settings.threads)) return;
  const BlockId block = part_entries_.front();
  part_entries_.pop_front();
  Cache::Entry* entry = cache_.find(block);
  if (entry != nullptr && view_.must_fetch_committed(block)) cache_.try_take(*entry);
}

}  // namespace epocharray
