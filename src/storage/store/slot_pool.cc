#include "storage/store/slot_pool.h"

#include "storage/store/files.h"

namespace epocharray::store {
namespace {

/// Allocating space stalls the file's other requests, so the file grows in steps, which get longer
/// as long as an epoch keeps growing it. The steps start small again with each epoch, so that a
/// store in a steady state keeps its size.
constexpr uint64_t kMinStepPages = (256 << 10) / kPageBytes;
constexpr uint64_t kMaxStepPages = (64 << 20) / kPageBytes;
constexpr uint64_t kStepDivisor = 8;

/// Releasing space stalls other requests too, and nearly as long for a short run as for a long one.
/// So while the file is in use, short runs are released with pauses in between. Most of them are
/// reused before they would be released.
constexpr uint64_t kLongRunPages = (1 << 20) / kPageBytes;
constexpr auto kReleasePause = std::chrono::milliseconds(100);
/// A program that drops a large array often goes on to write another. So a large release starts
/// only after this delay. Space that is reused by then is neither released nor allocated again.
constexpr uint64_t kLargeReleasePages = (32 << 20) / kPageBytes;
constexpr auto kLargeReleaseDelay = std::chrono::seconds(5);
/// While that much is written within each such delay, it is put off again, up to this long. It
/// would slow the writes, which will soon take the space again (journal/solver-0.4.md).
constexpr auto kLongestReleaseDelay = std::chrono::seconds(30);

/// For each block's worth of slots, this much of the quota is left to the manifest that names them.
constexpr uint64_t kManifestBytesPerBlock = 64;

DiskRequest request_for(DiskRequest::Kind kind, PageRun run) {
  DiskRequest request{kind, kBlocksFile, run.first * kPageBytes, run.pages * kPageBytes};
  request.is_for_blocks = true;
  return request;
}

}  // namespace

SlotPool::SlotPool(Loop& loop, WatchedDisk& disk, Quota& quota, std::function<void()> record_soon,
                   std::function<void(Slot)> on_free)
    : loop_(loop),
      disk_(disk),
      quota_(quota),
      record_soon_(std::move(record_soon)),
      on_free_(std::move(on_free)),
      changed_(loop),
      // Only a failed disk throws there, and that is kept for whoever comes next.
      background_([](const std::exception_ptr&) {}) {}

void SlotPool::reset(uint32_t block_bytes, uint64_t file_bytes) {
  EA_CHECK(!resizing_ && pins_.empty() && frozen_.empty());
  block_pages_ = block_bytes / kPageBytes;
  unused_ = holes_ = {};
  retired_ = {};
  policy_ = {};
  pages_to_keep_.reset();
  least_refused_pages_.reset();
  end_page_ = 0;
  retired_pages_ = grown_this_epoch_ = quota_.slot_bytes = 0;
  // The holes that an earlier process made are not known. They count as unused pages until a commit
  // releases them.
  const uint64_t file_pages = std::min<uint64_t>(file_bytes / kPageBytes, kMaxPages);
  count_as_unused({0, static_cast<uint32_t>(file_pages)});
}

/// For pages of a hole, or those that begin at the file's end.
void SlotPool::count_as_unused(PageRun run) {
  if (run.first < end_page_) holes_.erase(run);
  end_page_ = std::max(end_page_, run.end());
  unused_.insert(run);
  quota_.slot_bytes += run.pages * kPageBytes;
}

void SlotPool::mark_taken(Slot slot) {
  // A truncated file has lost blocks. Their slots stay reserved, so that they can be healed in
  // place.
  if (slot.run().end() > end_page_) count_as_unused({end_page_, slot.run().end() - end_page_});
  unused_.erase(slot.run());
}

Task<Slot> SlotPool::take(uint32_t bytes) {
  Slot slot{.bytes = bytes};
  const uint32_t pages = slot.run().pages;
  wanted_pages_ += pages;
  const Finally count_out([this, pages] { wanted_pages_ -= pages; });
  uint64_t refusals_before = refusals_;
  bool has_released_gaps = false;
  while (!unused_.best_fit(pages)) {
    disk_.throw_if_failed();
    if (!retired_.empty() && !withholds_retired_) {
      record_soon_();
    } else if (resizing_ || freed_but_pinned_pages_ > 0) {
      // Either may bring a run that is long enough.
    } else if (obtainable_pages() >= pages && refusals_ == refusals_before) {
      background_.spawn(grow(pages));
    } else if (!unused_.empty() && can_release_ && !std::exchange(has_released_gaps, true)) {
      co_await release_unused(quota_.slot_bytes);
      refusals_before = refusals_;
      continue;
    } else if (freed_but_frozen_slots_ == 0) {
      // Count as `obtainable_pages` does, so that the error can tell whether the quota is the
      // limit.
      const uint64_t blocks = whole_blocks(allocated_pages() + pages) / block_pages_;
      throw quota_.refusal(blocks * quota_bytes_per_block() - quota_.slot_bytes);
    }
    co_await changed_.wait();
  }
  slot.first_page = unused_.best_fit(pages)->first;
  EA_CHECK(!pins_.contains(slot.first_page));  // No request to the disk still uses it.
  unused_.erase(slot.run());
  taken_lately_ += pages;
  co_return slot;
}

void SlotPool::freeze(Slot slot) { ++frozen_[slot.first_page].holders; }

void SlotPool::thaw(Slot slot) {
  const auto found = frozen_.find(slot.first_page);
  EA_CHECK(found != frozen_.end());
  if (--found->second.holders != 0) return;
  const auto entry = frozen_.extract(found);
  if (frozen_.empty()) frozen_.rehash(0);
  if (!entry.mapped().is_freed) return;
  --freed_but_frozen_slots_;
  free(slot);
}

void SlotPool::free(Slot slot) {
  if (const auto frozen = frozen_.find(slot.first_page); frozen != frozen_.end()) {
    frozen->second.is_freed = true;
    ++freed_but_frozen_slots_;
    return changed_.notify_all();  // A `take` may have been waiting for this retired slot.
  }
  if (const auto pin = pins_.find(slot.first_page); pin != pins_.end()) {
    EA_CHECK(!pin->second.freed);
    pin->second.freed = true;
    freed_but_pinned_pages_ += slot.run().pages;
    return;
  }
  unused_.insert(slot.run());
  on_free_(slot);
  changed_.notify_all();
}

void SlotPool::retire(Slot slot) {
  retired_.push_back(slot);
  retired_pages_ += slot.run().pages;
}

void SlotPool::stop_withholding() {
  withholds_retired_ = false;
  if (!retired_.empty() && pages_to_keep_) record_soon_();
}

void SlotPool::free_retired() {
  withholds_retired_ = false;
  for (const Slot slot : std::exchange(retired_, {})) free(slot);
  retired_pages_ = 0;
  start_releasing();
}

std::function<void()> SlotPool::pin(Slot slot) {
  ++requests_;
  ++pins_[slot.first_page].requests;
  return [this, slot] { unpin(slot); };
}

Task<std::error_code> SlotPool::read(Slot slot, DiskRequest request, int tries) {
  // This pin spans the tries. Each has one of its own, which lasts even if this task is cancelled.
  const Finally unpin_at_end(pin(slot));
  for (;;) {
    auto unpin_try = pin(slot);
    const std::error_code error = co_await disk_.attempt(request, std::move(unpin_try));
    if (!error || --tries == 0) co_return error;
  }
}

void SlotPool::unpin(Slot slot) {
  const auto pin = pins_.find(slot.first_page);
  EA_CHECK(pin != pins_.end());
  if (--pin->second.requests > 0) return;
  const bool freed = pin->second.freed;
  pins_.erase(pin);
  freed_but_pinned_pages_ -= freed ? slot.run().pages : 0;
  if (freed) free(slot);
  if (pins_.empty()) changed_.notify_all();
}

Task<> SlotPool::quiet() {
  while (resizing_ || !pins_.empty()) {
    disk_.throw_if_failed();
    co_await changed_.wait();
  }
}

uint64_t SlotPool::quota_bytes_per_block() const {
  return block_pages_ * kPageBytes + kManifestBytesPerBlock;
}

uint64_t SlotPool::obtainable_pages() const {
  const uint64_t for_slots =
      quota_.limit_bytes - std::min(quota_.limit_bytes, quota_.other_bytes());
  const uint64_t most = for_slots / quota_bytes_per_block() * block_pages_;
  return std::min<uint64_t>(most - std::min(most, allocated_pages()), room_to_grow().pages);
}

/// Rounds up to a multiple of the block size. That avoids gaps while no block is compressed.
uint64_t SlotPool::whole_blocks(uint64_t pages) const {
  return (pages + block_pages_ - 1) / block_pages_ * block_pages_;
}

PageRun SlotPool::room_to_grow() const {
  const PageRun hole = holes_.longest();
  return hole.pages >= block_pages_ ? hole : PageRun{end_page_, kMaxPages - end_page_};
}

bool SlotPool::was_refused(uint64_t bytes) const {
  return least_refused_pages_ &&
         *least_refused_pages_ <= std::max(bytes / kPageBytes, kMinStepPages);
}

Task<> SlotPool::grow(uint32_t least_pages) {
  resizing_ = true;
  pages_to_keep_.reset();
  const uint64_t step = whole_blocks(std::clamp(
      std::max(grown_this_epoch_ / kStepDivisor, wanted_pages_), kMinStepPages, kMaxStepPages));
  PageRun run = room_to_grow();
  run.pages = static_cast<uint32_t>(std::min<uint64_t>(step, obtainable_pages()));
  std::optional<uint64_t> refused_pages;
  for (; run.pages >= least_pages; run.pages /= 2) {
    // Counted in advance, so that the manifest can't take the same room meanwhile.
    quota_.slot_bytes += run.pages * kPageBytes;
    const DiskRequest request = request_for(DiskRequest::Kind::allocate, run);
    const bool is_granted = co_await disk_.take_space(request);
    quota_.slot_bytes -= run.pages * kPageBytes;
    if (is_granted) break;
    refused_pages = run.pages;
  }
  least_refused_pages_ = refused_pages;
  if (run.pages >= least_pages) {
    count_as_unused(run);
    grown_this_epoch_ += run.pages;
  } else {
    ++refusals_;
  }
  resizing_ = false;
  changed_.notify_all();
  start_releasing();
}

void SlotPool::after_commit(uint64_t written_pages, uint64_t freed_pages) {
  const uint64_t unused = unused_pages();
  const TrimPolicy::Commit commit{written_pages, freed_pages, allocated_pages() - unused, unused};
  const uint64_t excess = policy_.pages_to_release(commit, whole_blocks(kMinStepPages));
  if (!pages_to_keep_) {
    const bool is_large = excess >= kLargeReleasePages;
    if (is_large) release_from_ = loop_.now() + kLargeReleaseDelay;
    release_by_ = is_large ? loop_.now() + kLongestReleaseDelay : loop_.now();
    taken_lately_ = 0;
  }
  pages_to_keep_ = excess > 0 ? std::optional(allocated_pages() - excess) : std::nullopt;
  grown_this_epoch_ = 0;
  least_refused_pages_.reset();
  if (excess == 0) return;
  if (retired_.empty()) return start_releasing();
  if (!withholds_retired_) record_soon_();
}

Task<> SlotPool::release_unused(uint64_t bytes) {
  const uint64_t pages = std::min(unused_.pages(), whole_blocks(bytes / kPageBytes + 1));
  pages_to_keep_ = allocated_pages() - pages;
  co_await finish_releasing();
  // The room is about to be taken elsewhere, and a power loss must not leave it taken twice.
  if (pages > 0) co_await disk_.sync(kBlocksFile);
}

Task<> SlotPool::finish_releasing() {
  ++release_waiters_;
  const Finally count_out([this] { --release_waiters_; });
  start_releasing();
  while (resizing_) {
    disk_.throw_if_failed();
    co_await changed_.wait();
  }
}

void SlotPool::start_releasing() {
  if (resizing_ || next_to_release().pages == 0) return;
  if (release_waiters_ == 0 && loop_.now() >= release_from_ && loop_.now() < release_by_ &&
      std::exchange(taken_lately_, 0) >= kLargeReleasePages) {
    release_from_ = loop_.now() + kLargeReleaseDelay;
  }
  if (release_waiters_ > 0 || loop_.now() >= release_from_) return background_.spawn(release());
  pause_ = loop_.after(release_from_ - loop_.now(), [this] { start_releasing(); });
}

/// The end of the longest unused run.
PageRun SlotPool::next_to_release() const {
  if (!can_release_ || !pages_to_keep_ || allocated_pages() <= *pages_to_keep_) return {};
  const PageRun longest = unused_.longest();
  const auto pages = static_cast<uint32_t>(
      std::min<uint64_t>({longest.pages, allocated_pages() - *pages_to_keep_, kMaxStepPages}));
  return {longest.end() - pages, pages};
}

Task<> SlotPool::release() {
  resizing_ = true;
  for (PageRun run = next_to_release(); run.pages > 0; run = next_to_release()) {
    const uint64_t requests_before = requests_;
    unused_.erase(run);
    const DiskRequest request = request_for(DiskRequest::Kind::release, run);
    const std::error_code error = co_await disk_.attempt(request);
    can_release_ = error != std::errc::operation_not_supported;
    (error ? unused_ : holes_).insert(run);
    if (error) break;
    quota_.slot_bytes -= run.pages * kPageBytes;

    const bool is_in_the_way = requests_ != requests_before || !pins_.empty();
    if (is_in_the_way && run.pages < kLongRunPages && release_waiters_ == 0) {
      pause_ = loop_.after(kReleasePause, [this] { start_releasing(); });
      break;
    }
  }
  if (next_to_release().pages == 0 && retired_.empty()) pages_to_keep_.reset();
  resizing_ = false;
  changed_.notify_all();
}

}  // namespace epocharray::store
