// The checksums of the pages of the blocks file, in a file of their own.
#pragma once

#include <memory>

#include "storage/store/block_table.h"
#include "storage/store/quota.h"
#include "storage/store/watched_disk.h"

namespace epocharray::store {

/// One word for each page of the blocks file, behind a bounded write-back cache. Zero means that
/// nothing is known.
///
/// The words are hints. A reader can tell whether they belong to its block (page_index.h), and
/// reads the whole block if not. So they are overwritten in place and never synced, and any error
/// only loses some of them. journal/page-checksums.md has the other designs.
class PageSums {
 public:
  /// `counters` may be null.
  PageSums(Loop& loop, WatchedDisk& disk, Quota& quota, Counters* counters)
      : loop_(loop), disk_(disk), quota_(quota), counters_(counters), written_(loop) {}

  /// The limit may only rise.
  void set_memory_limit(uint64_t bytes) { most_leaves_ = bytes / kPageBytes; }
  uint64_t memory_bytes() const { return leaves_.size() * kPageBytes; }

  /// Empty if the word must first be read by `load`.
  std::optional<uint32_t> find(uint32_t page) const;
  Task<uint32_t> load(uint32_t page);
  /// Sets the words of the pages from `first_page` on. They reach the disk within a minute. Some
  /// are dropped if the cache is too small for them to be written cheaply.
  void put(uint32_t first_page, std::span<const uint32_t> words);
  /// For pages that are no longer used. Their words need not be written any more.
  void forget(PageRun run);

  /// Writes all that has changed.
  Task<> flush();
  /// Forgets everything, and gives back the file's space.
  Task<> erase();

 private:
  static constexpr uint32_t kLeafWords = kPageBytes / sizeof(uint32_t);
  /// One page of the file.
  struct Leaf {
    std::array<uint32_t, kLeafWords> words{};
    bool is_loaded = false;  ///< If not, the disk may have the words that are zero here.
    bool is_dirty = false;
  };

  Leaf& leaf_at(uint32_t number);
  void evict_clean_leaf();
  bool make_dirty(uint32_t number);
  void make_clean(Leaf& leaf);
  Task<> load_leaf(uint32_t number);
  void start_writing();
  Task<> write_dirty_leaves();
  Task<> extend_file(uint64_t bytes);
  Task<> write_leaf(uint32_t number);
  void count(Counter counter, uint64_t amount) const {
    if (counters_ != nullptr) counters_->add(counter, amount);
  }

  Loop& loop_;
  WatchedDisk& disk_;
  Quota& quota_;
  Counters* counters_;
  uint64_t most_leaves_ = 0;
  absl::btree_map<uint32_t, std::unique_ptr<Leaf>> leaves_;
  uint64_t dirty_leaves_ = 0;
  uint32_t next_victim_ = 0;
  uint64_t words_since_writing_ = 0;
  bool is_writing_ = false;
  Signal written_;
  std::unique_ptr<Pending> timer_;
  // Only a failed disk throws there, and WatchedDisk throws that again to the next caller.
  Scope background_{[](const std::exception_ptr&) {}};
};

}  // namespace epocharray::store
