// The memory and the disk behind the PartLog.
#pragma once

#include <absl/container/node_hash_map.h>

#include <list>

#include "storage/cache/cache.h"
#include "storage/spill/spill_area.h"

namespace epocharray {

/// Pages of a block's size, each of which lives until its last reference is released. A *fresh*
/// page is only ever in memory. A *spill* page goes to the disk once it is full, and is then read
/// back into a cache of such pages.
///
/// The memory comes from a reserve, of which fresh pages may take only half, and beyond that is
/// borrowed from the worker's cache. It lives for one epoch, on the loop.
class LogPages {
 public:
  using Id = uint32_t;

  /// `reserve` has at least two buffers.
  LogPages(Context& context, SpillArea& spill, BufferPool& reserve, Cache& cache, Scope& scope);
  LogPages(const LogPages&) = delete;
  LogPages& operator=(const LogPages&) = delete;
  ~LogPages();

  /// A new page has one reference, which belongs to the caller that fills it. `try_make_fresh`
  /// returns nothing if there is no memory for the page.
  std::optional<Id> try_make_fresh();
  Task<Id> make_spill_page();
  /// Starts to write a spill page to the disk, and releases the caller's reference when that is
  /// done.
  void write_out(Id page);

  void retain(Id page) { ++pages_.at(page).references; }
  void release(Id page);
  /// Null if it has to be loaded first. Valid until the caller's next wait.
  std::byte* find(Id page);
  /// The caller must hold a reference. The page is in memory when this returns.
  Task<> load(Id page);

  size_t fresh_pages() const { return fresh_pages_; }
  size_t spill_pages() const { return pages_.size() - fresh_pages_; }
  bool is_writing() const { return writes_ > 0; }

  /// Gives back the borrowed frames whose pages are also on the disk, and borrows no frames for a
  /// while. Returns whether all borrowed frames have been given back.
  bool return_frames();
  /// Returns when memory may have come free.
  Task<> wait_for_change();
  void notify() { changed_.notify_all(); }

 private:
  struct Page {
    Buffer buffer;  // Empty if it is only on the disk.
    std::optional<BlockId> on_disk;
    uint32_t references = 1;
    uint32_t awaited_by = 0;  // How many calls of `load` are under way.
    bool is_fresh = false;
    bool is_borrowed = false;
    bool is_loading = false;
    std::optional<std::list<Id>::iterator> cached;  // Its place in `cached_`.
  };

  bool try_give_buffer(Page& page);
  bool try_borrow(Page& page, size_t most_frames);
  void drop_buffer(Page& page);
  Task<> write(Id id);

  Context& context_;
  SpillArea& spill_;
  BufferPool& reserve_;
  Cache& cache_;
  Scope& scope_;
  absl::node_hash_map<Id, Page> pages_;
  std::list<Id> cached_;  // Pages that are in memory and on the disk, least recently used first.
  Id next_id_ = 0;
  size_t fresh_pages_ = 0;
  size_t fresh_pages_in_reserve_ = 0;
  size_t borrowed_frames_ = 0;
  size_t writes_ = 0;
  Time borrows_from_{};
  Signal changed_;
};

}  // namespace epocharray
