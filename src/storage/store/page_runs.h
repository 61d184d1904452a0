#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <utility>

namespace epocharray::store {

/// Consecutive pages of the blocks file.
struct PageRun {
  uint32_t first = 0;
  uint32_t pages = 0;

  uint32_t end() const { return first + pages; }
  friend bool operator==(const PageRun&, const PageRun&) = default;
};

/// A set of pages, kept as runs that are as long as they can be. A run takes about 24 bytes, and
/// every operation takes logarithmic time.
class PageRuns {
 public:
  uint64_t pages() const { return pages_; }
  bool empty() const { return pages_ == 0; }

  /// None of these pages may be in the set.
  void insert(PageRun run);
  /// All of these must be.
  void erase(PageRun run);

  /// The shortest run that has so many pages; of equals, the lowest.
  std::optional<PageRun> best_fit(uint32_t pages) const;
  /// Of equals, the highest. It has no pages if the set is empty.
  PageRun longest() const;

 private:
  void add(PageRun run);
  void remove(PageRun run);

  uint64_t pages_ = 0;
  absl::btree_map<uint32_t, uint32_t> pages_by_first_;
  absl::btree_set<std::pair<uint32_t, uint32_t>> by_length_;  ///< Pages, and the first of them.
};

}  // namespace epocharray::store
