#include "data/write/log_pages.h"

#include <algorithm>

namespace epocharray {
namespace {

/// Fresh pages may take a quarter of the cache's frames, and all pages together a half. Once fresh
/// pages have an eighth, they no longer evict blocks that are in regular use.
constexpr size_t kFreshDivisor = 4;
constexpr size_t kBorrowedDivisor = 2;
constexpr size_t kEvictingDivisor = 8;
constexpr size_t kMaxParallelWrites = 16;
/// After the program has asked for the borrowed frames back, none are borrowed for this long.
constexpr Duration kBorrowingPause = std::chrono::milliseconds(100);
/// An aborted epoch's I/O may still hold the reserve, and nothing signals here when it lets go.
constexpr Duration kRetryPause = std::chrono::milliseconds(10);

}  // namespace

LogPages::LogPages(Context& context, SpillArea& spill, BufferPool& reserve, Cache& cache,
                   Scope& scope)
    : context_(context),
      spill_(spill),
      reserve_(reserve),
      cache_(cache),
      scope_(scope),
      changed_(context.loop) {
  EA_CHECK(reserve.count() >= 2);
}

/// Frees the pages in the order of their ids. The order in which frames come back decides which are
/// used next, and the hash table's order would make simulated runs differ.
LogPages::~LogPages() {
  std::vector<Id> ids;
  for (const auto& [id, page] : pages_) ids.push_back(id);
  std::ranges::sort(ids);
  for (const Id id : ids) pages_.erase(id);
}

Task<> LogPages::wait_for_change() { return changed_.wait_for(kRetryPause); }

// ---- Memory

std::optional<LogPages::Id> LogPages::try_make_fresh() {
  Page page{.is_fresh = true};
  for (;;) {
    if (fresh_pages_in_reserve_ < reserve_.count() / 2) page.buffer = reserve_.try_acquire();
    if (page.buffer) break;
    const bool may_grow = fresh_pages_ < cache_.frames() / kFreshDivisor;
    if (may_grow && try_borrow(page, cache_.frames() / kBorrowedDivisor)) break;
    if (!may_grow || cached_.empty()) return std::nullopt;
    drop_buffer(pages_.at(cached_.front()));
  }
  ++fresh_pages_;
  if (!page.is_borrowed) ++fresh_pages_in_reserve_;
  pages_.emplace(next_id_, std::move(page));
  return next_id_++;
}

bool LogPages::try_borrow(Page& page, size_t most_frames) {
  if (borrowed_frames_ >= most_frames || context_.loop.now() < borrows_from_) return false;
  const bool keep_reused = page.is_fresh && fresh_pages_ >= cache_.frames() / kEvictingDivisor;
  page.buffer = cache_.try_allocate(keep_reused);
  if (!page.buffer) return false;
  page.is_borrowed = true;
  ++borrowed_frames_;
  context_.counters.add(Counter::frames_borrowed);
  return true;
}

/// Finds memory for a spill page.
bool LogPages::try_give_buffer(Page& page) {
  while (!(page.buffer = reserve_.try_acquire())) {
    if (try_borrow(page, cache_.frames() / kBorrowedDivisor)) break;
    if (cached_.empty()) return false;
    drop_buffer(pages_.at(cached_.front()));
  }
  return true;
}

void LogPages::drop_buffer(Page& page) {
  if (const auto place = std::exchange(page.cached, std::nullopt)) cached_.erase(*place);
  if (page.is_fresh && !page.is_borrowed) --fresh_pages_in_reserve_;
  if (std::exchange(page.is_borrowed, false)) --borrowed_frames_;
  page.buffer = {};
  changed_.notify_all();
}

void LogPages::release(Id id) {
  Page& page = pages_.at(id);
  if (--page.references > 0) return;
  drop_buffer(page);
  if (page.is_fresh) --fresh_pages_;
  if (page.on_disk) spill_.free_block(*page.on_disk);
  pages_.erase(id);
}

bool LogPages::return_frames() {
  borrows_from_ = context_.loop.now() + kBorrowingPause;
  for (auto next = cached_.begin(); next != cached_.end();) {
    if (Page& page = pages_.at(*next++); page.is_borrowed) drop_buffer(page);
  }
  return borrowed_frames_ == 0;
}

// ---- The disk

Task<LogPages::Id> LogPages::make_spill_page() {
  Page page;
  while (writes_ >= kMaxParallelWrites || !try_give_buffer(page)) co_await wait_for_change();
  pages_.emplace(next_id_, std::move(page));
  co_return next_id_++;
}

void LogPages::write_out(Id page) { scope_.spawn(write(page)); }

Task<> LogPages::write(Id id) {
  Page& page = pages_.at(id);
  ++writes_;
  context_.counters.add(Counter::disk_writes);
  page.on_disk = co_await spill_.write_block(page.buffer);
  --writes_;
  drop_buffer(page);
  release(id);
}

std::byte* LogPages::find(Id id) {
  Page& page = pages_.at(id);
  if (page.cached) cached_.splice(cached_.end(), cached_, *page.cached);
  return page.is_loading ? nullptr : page.buffer.data();
}

/// A page in `cached_` can be dropped from memory. So the page joins that list only once every task
/// that waited for it has run.
Task<> LogPages::load(Id id) {
  Page& page = pages_.at(id);
  ++page.awaited_by;
  while (find(id) == nullptr) {
    if (page.is_loading || !try_give_buffer(page)) {
      co_await wait_for_change();
      continue;
    }
    page.is_loading = true;
    co_await spill_.read_block(*page.on_disk, page.buffer);
    page.is_loading = false;
    context_.counters.add(Counter::disk_reads);
    context_.counters.add(Counter::log_pages_read);
  }
  if (--page.awaited_by == 0 && page.on_disk && !page.cached) {
    page.cached = cached_.insert(cached_.end(), id);
  }
  changed_.notify_all();
}

}  // namespace epocharray
