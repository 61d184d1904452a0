#include "data/view/view.h"

#include <fmt/format.h>

#include <cstring>

#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

/// Enough to cover a round trip of 2 ms at 2 GB/s, which is about what one I/O thread moves.
constexpr size_t kMaxLoadsForPrefetch = 64;
constexpr size_t kBurstPrefetches = 16;
/// A prefetcher that is too far ahead of the program polls at this interval, because cache hits are
/// not announced to the loop.
constexpr Duration kPrefetchPause = std::chrono::milliseconds(2);

}  // namespace

View::View(Context& context, Peers& peers, MachineSharing& sharing, Fetcher& fetcher,
           Writer& writer, Cache& cache, const size_t& scratch_frames,
           const WriteBuffers& write_buffers, Scope& scope)
    : context_(context),
      peers_(peers),
      sharing_(sharing),
      fetcher_(fetcher),
      writer_(writer),
      cache_(cache),
      scratch_frames_(scratch_frames),
      write_buffers_(write_buffers),
      scope_(scope),
      may_prefetch_(context.loop),
      load_ended_(context.loop) {
  scope_.spawn(prefetch_for_ever());
}

/// Exact, unlike Cache::is_visible(BlockId), which is lock-free and may overlook a block.
bool View::is_visible(BlockId block) const {
  const Cache::Entry* entry = cache_.find(block);
  return entry != nullptr && cache_.is_visible(*entry);
}

Task<Pinned> View::pin(BlockId block) {
  while (!is_visible(block)) {
    const auto running = loads_.find(block);
    const std::shared_ptr<Load> load =
        running != loads_.end() ? running->second : start_load(block, true, {});
    load->is_demanded = true;
    // Queued prefetches need not wait for more, now that the program waits.
    if (!prefetch_queue_.empty()) may_prefetch_.notify_all();
    while (!load->is_done) co_await load->finished.wait();
    if (load->error) std::rethrow_exception(load->error);
  }
  co_return Pinned(cache_.pin(*cache_.find(block)));
}

Task<Pinned> View::pin_without_loading(BlockId block) {
  if (cache_.find(block) == nullptr) {
    Buffer frame = co_await allocate();
    if (cache_.find(block) == nullptr) {
      cache_.insert(block, std::move(frame), Arrival::overwrite);
    }
  }
  co_return Pinned(cache_.pin(*cache_.find(block)));
}

Task<Buffer> View::allocate() {
  for (;;) {
    // While finished blocks are about to free their frames, it is better to wait than to evict what
    // is in use. A program that writes faster than the disks would otherwise lose its working set.
    const bool is_behind = writer_.is_behind();
    if (Buffer frame = cache_.try_allocate(is_behind)) co_return frame;
    if (!is_behind && !writer_.relieve()) recall_frames();
    co_await cache_.changed().wait();
  }
}

/// Called when every frame is pinned or lent. Frames that the claim tables and the PartLog have
/// borrowed come back when they are asked for, and the frames of loads come back when the loads
/// end. If all lent frames and all pins are the program's, none will come back, so this throws.
void View::recall_frames() {
  if (!cache_.has_brief_pins() &&
      cache_.lent_frames() <= scratch_frames_ + write_buffers_.cache_frames()) {
    throw CacheExhausted(fmt::format(
        "worker {} has pinned all {} blocks that its cache can hold; release some checkouts, or "
        "give it a larger --cache",
        context_.settings.name, cache_.frames()));
  }
  cache_.exhausted().notify_all();
}

// ---- Loads

void View::start_loading(BlockId block) {
  if (is_visible(block) || loads_.contains(block)) return;
  if (Buffer frame = cache_.try_allocate(writer_.is_behind())) {
    start_load(block, false, std::move(frame));
  }
}

/// If `frame` is empty, the load waits for one.
std::shared_ptr<View::Load> View::start_load(BlockId block, bool is_demanded, Buffer frame) {
  auto started = make_recycled<Load>(context_.loop);
  started->is_demanded = is_demanded;
  context_.counters.add(Counter::loads);
  EA_CHECK(loads_.emplace(block, started).second);  // All who miss a block share one load.
  scope_.spawn(load(block, started, std::move(frame)));
  return started;
}

Task<> View::load(BlockId block, std::shared_ptr<Load> load, Buffer frame) {
  try {
    if (!frame) frame = co_await allocate();
    for (;;) {
      const int is_own = writer_.may_have_written(block) ? 1 : 0;
      if (is_own && are_own_writes_closed_) context_.counters.add(Counter::loads_held_for_commit);
      while (is_own && are_own_writes_closed_) co_await load->finished.wait();
      loads_of_own_writes_ += is_own;
      const Finally count([&] {
        loads_of_own_writes_ -= is_own;
        if (is_own) load_ended_.notify_all();
      });
      Writer::Own own = co_await writer_.own_bytes(block);
      const Writer::Watch watch(writer_, block);
      frame = co_await assemble(block, std::move(own), std::move(frame));
      if (!watch.disturbed()) break;
      context_.counters.add(Counter::loads_restarted);
    }
    const auto arrival =
        load->is_demanded || load->is_for_child ? Arrival::demand : Arrival::prefetch;
    Cache::Entry& entry = install(block, std::move(frame), arrival);
    if (fetcher_.is_on_other_hosts(block)) cache_.note_remote(entry);
    if (load->is_demanded) load->guard.emplace(cache_, Pinned(cache_.pin(entry)));
  } catch (const CacheExhausted&) {
    load->error = std::current_exception();
  } catch (const DataUnavailable&) {
    load->error = std::current_exception();
  }
  EA_CHECK(load->error || is_visible(block));
  loads_.erase(block);
  load->is_done = true;
  load->finished.notify_all();
  load_ended_.notify_all();
  if (!prefetch_queue_.empty()) may_prefetch_.notify_all();
}

/// Builds the block from everything except this worker's unsent bytes. Those are in the block's
/// cache entry, and `install` combines the two.
Task<Buffer> View::assemble(BlockId block, Writer::Own own, Buffer frame) {
  if (own.discarded) {
    std::memset(frame.data(), 0, frame.size());
  } else if (own.replicas) {
    co_await read_back(block, own, frame);
    apply_parts(own.parts_in_outbox, frame.span());
  } else {
    frame = co_await sharing_.committed(block, std::move(frame), fetcher_);
  }
  co_return frame;
}

Task<> View::read_back(BlockId block, const Writer::Own& own, Buffer into) {
  context_.counters.add(Counter::own_writes_read_back);
  wire::Request request;
  request.mutable_read_back()->set_block(raw(block));
  if (own.written) *request.mutable_read_back()->mutable_written() = wire::encode(*own.written);
  const Payload none;
  const WorkerId nearer = own.replicas.includes(peers_.self()) ? peers_.self() : own.replicas.owner;
  for (const WorkerId replica : {nearer, own.replicas.other_than(nearer)}) {
    if (replica == WorkerId::none) continue;
    const Answer answer = co_await peers_.call(replica, request, none, into);
    const Buffer& bytes = answer.payload.bytes;
    if (answer.head.fetched().status() == wire::Fetched::DATA) {
      if (bytes.size() != into.size()) throw Malformed("block");
      if (bytes.data() != into.data()) std::memcpy(into.data(), bytes.data(), bytes.size());
      co_return;
    }
    // NOT_HERE means that the replica could not get the committed block. If this worker can't get
    // it either, the fetch throws the error that names the block.
    if (answer.head.fetched().status() == wire::Fetched::NOT_HERE) {
      co_await fetcher_.committed(block, into);
    }
  }
  throw StagedBlockLost(
      fmt::format("the disk of {} could not read back a new block, and no other "
                  "disk has a sound copy",
                  peers_.roster().describe(nearer)));
}

Cache::Entry& View::install(BlockId block, Buffer frame, Arrival arrival) {
  Cache::Entry* entry = cache_.find(block);
  if (entry == nullptr) {
    entry = &cache_.insert(block, std::move(frame), arrival);
    if (!writer_.may_have_written(block)) sharing_.offer(*entry);
  } else if (cache_.is_visible(*entry)) {
    return *entry;
  } else {
    // The unsent bytes are in the entry already, and nowhere else.
    cache_.before_write(*entry);
    const IntervalSet gaps = writer_.unsent(block).gaps(static_cast<uint32_t>(frame.size()));
    if (!cache_.is_pinned(*entry)) {
      copy(gaps, frame, entry->frame);
    } else {
      for (const Interval gap : gaps) {
        copy_changed_bytes(frame.data() + gap.begin,
                           entry->frame.span().subspan(gap.begin, gap.size()));
      }
    }
  }
  cache_.make_visible(*entry);
  return *entry;
}

// ---- Prefetching

bool View::prefetch(BlockId block) {
  if (prefetch_queue_.size() >= cache_.frames()) return false;
  if (cache_.keep(block) || is_visible(block) || loads_.contains(block)) return true;
  prefetch_queue_.push_back(block);
  // If the prefetcher is not woken now, the end of the next load wakes it, and it then starts this
  // block together with those queued after it. Requests that go out together share system calls,
  // packets and wake-ups, which cost more than the bytes.
  if (loads_.empty() || prefetch_queue_.size() >= kBurstPrefetches) may_prefetch_.notify_all();
  return true;
}

bool View::prefetches_fill_cache() {
  const size_t limit = (cache_.frames() - scratch_frames_) / 2;
  if (cache_.unused_prefetches() + loads_.size() < limit) return false;
  cache_.recount_unused_prefetches();
  return cache_.unused_prefetches() + loads_.size() >= limit;
}

Task<> View::prefetch_for_ever() {
  const size_t max_loads =
      std::min(kMaxLoadsForPrefetch * io_threads_for(context_.settings), cache_.frames() / 4);
  for (Turn turn(context_.loop);;) {
    if (prefetch_queue_.empty()) {
      co_await may_prefetch_.wait();
      co_await InBackground(context_.loop);
      turn.restart();
    } else if (turn.is_over()) {
      co_await turn.yield();
    } else if (const BlockId block = prefetch_queue_.front();
               is_visible(block) || loads_.contains(block)) {
      prefetch_queue_.pop_front();
    } else if (loads_.size() >= max_loads) {
      while (loads_.size() > max_loads * 3 / 4) co_await load_ended_.wait();
    } else if (Buffer frame = prefetches_fill_cache() ? Buffer() : cache_.try_allocate()) {
      prefetch_queue_.pop_front();
      context_.counters.add(Counter::prefetches);
      start_load(block, false, std::move(frame));
    } else {
      co_await sleep(context_.loop, kPrefetchPause);
    }
  }
}

Task<> View::close() {
  prefetch_queue_.clear();
  while (!loads_.empty()) co_await load_ended_.wait();
}

Task<> View::close_own_writes() {
  are_own_writes_closed_ = true;
  while (loads_of_own_writes_ > 0) co_await load_ended_.wait();
}

// ---- Serving peers

const std::byte* View::committed(BlockId block) const {
  if (!is_visible(block) || writer_.may_have_written(block)) return nullptr;
  const Cache::Entry& entry = *cache_.find(block);
  EA_CHECK(!entry.dirty);  // Nobody else may see this worker's writes.
  return entry.frame.data();
}

void View::keep_for_peers(BlockId block, const Buffer& encoded) {
  if (Cache::Entry* entry = cache_.find(block)) return cache_.note_reuse(*entry);
  if (loads_.contains(block) || writer_.may_have_written(block)) return;
  if (Buffer frame = cache_.try_allocate()) {
    scope_.spawn(expand_for_peers(block, encoded, std::move(frame)));
  }
}

Task<> View::expand_for_peers(BlockId block, Buffer encoded, Buffer frame) {
  bool is_sound = false;
  OffLoop expanding(context_.loop, frame.size(),
                    [&] { is_sound = expand(encoded.span(), frame.span()); });
  co_await expanding.done();
  // The program may have loaded or written the block meanwhile.
  if (!is_sound || cache_.find(block) != nullptr || loads_.contains(block) ||
      writer_.may_have_written(block)) {
    co_return;
  }
  context_.counters.add(Counter::kept_for_peers);
  install(block, std::move(frame), Arrival::demand);
}

/// A load for a child pins nothing, since the program may call a sync at any moment.
bool View::load_for_child(BlockId block) {
  if (Cache::Entry* entry = cache_.find(block)) {
    cache_.note_reuse(*entry);
    return false;
  }
  cache_.expect_reuse(block);
  if (loads_.contains(block) || writer_.may_have_written(block)) return false;
  Buffer frame = loads_.size() < cache_.frames() / 2 ? cache_.try_allocate() : Buffer();
  if (!frame) return false;
  context_.counters.add(Counter::loads_for_children);
  start_load(block, false, std::move(frame))->is_for_child = true;
  return true;
}

Task<> View::arrival(BlockId block) {
  const auto running = loads_.find(block);
  // A block with this worker's writes can't be passed on to a peer, so there is no point in
  // waiting. Waiting could also deadlock: the load may itself be waiting for a merge at the
  // requester.
  if (running == loads_.end() || writer_.may_have_written(block)) co_return;
  const std::shared_ptr<Load> load = running->second;
  sharing_.stop_awaiting(block);
  // The wait is bounded, because each of the two replicas has its own tree of relays, and together
  // they could form a cycle.
  co_await load->finished.wait_for(context_.settings.failure_timeout);
}

}  // namespace epocharray
