#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <utility>

namespace epocharray::store {

/// Consecutive pages of the blocks file.
struct Run {
  uint32_t first = 0;
  uint32_t pages = 0;

  uint32_t end() const { return first + pages; }
  friend bool operator==(const Run&, const Run&) = default;
};

/// A set of pages, kept as runs that are as long as they can be. A run takes about 24 bytes, and
/// every operation takes logarithmic time.
class PageRuns {
 public:
  /// Nobody will look for a run of more than `block_pages`.
  explicit PageRuns(uint32_t block_pages = 1) : block_pages_(block_pages) {}

  uint64_t pages() const { return pages_; }
  bool empty() const { return pages_ == 0; }

  /// None of these pages may be in the set.
  void insert(Run run);
  /// All of these must be.
  void erase(Run run);

  /// The shortest gap that has so many pages, a *gap* being a run too short for a whole block.
  /// Failing that, the lowest of the other runs.
  std::optional<Run> best_fit(uint32_t pages) const;
  /// Needs a set that is not empty.
  Run highest() const;

 private:
  std::pair<uint32_t, uint32_t> fit_of(Run run) const;
  void add(Run run);
  void remove(Run run);

  uint32_t block_pages_;
  uint64_t pages_ = 0;
  absl::btree_map<uint32_t, uint32_t> pages_by_first_;
  absl::btree_set<std::pair<uint32_t, uint32_t>> by_fit_;
};

}  // namespace epocharray::store
