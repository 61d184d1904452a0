#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace epocharray::store {

/// Decides at each commit how many free pages keep their disk space. Space that recent epochs
/// took again after it was freed will probably be taken once more, so it stays. Space that was
/// freed for the first time, as by a drop, goes back at once.
class SparePolicy {
 public:
  /// All in pages.
  struct Commit {
    uint64_t written = 0;
    uint64_t freed = 0;
    uint64_t live = 0;   ///< Afterwards.
    uint64_t spare = 0;  ///< Afterwards.
  };

  /// `slack` is a number of pages that is not worth the system calls.
  uint64_t pages_to_release(const Commit& commit, uint64_t slack) {
    // What would be spare now, had the recent commits released nothing.
    uint64_t once_spare = spare_before_;
    for (const Past& past : recent_) once_spare += past.released;
    Past& now = recent_[commits_++ % recent_.size()];
    now.reused = std::min(commit.written, std::max(commit.freed, once_spare));
    now.peak = commit.live + commit.freed;

    const uint64_t up_to_peak = std::max(certain_peak(), commit.live) - commit.live;
    const uint64_t keep = std::min({typical(&Past::reused), up_to_peak, commit.live});
    const bool is_worth_it = commit.spare > keep + std::max(slack, commit.live / 256);
    now.released = is_worth_it ? commit.spare - keep : 0;
    spare_before_ = commit.spare - now.released;
    return now.released;
  }

 private:
  struct Past {
    uint64_t reused = 0;
    uint64_t released = 0;
    uint64_t peak = 0;  ///< What was in slots just before the commit.
  };

  /// The figure's median over the recent epochs, each weighted by the space that it reused. So
  /// small epochs between large ones don't count, and neither does an occasional peak: each worker
  /// has its own at another time, and keeping them all would let the disks creep up together.
  uint64_t typical(uint64_t Past::*figure) const {
    auto sorted = recent_;
    std::ranges::sort(sorted, {}, figure);
    uint64_t total = 0;
    for (const Past& past : sorted) total += past.reused;
    uint64_t smaller = 0;
    for (const Past& past : sorted) {
      smaller += past.reused;
      if (smaller > total / 2) return past.*figure;
    }
    return 0;
  }

  /// The lowest of the peaks that are about the typical one. Workers share the data a little
  /// differently in each epoch, so the sum of their typical peaks is more than any epoch needs.
  uint64_t certain_peak() const {
    const uint64_t usual = typical(&Past::peak);
    uint64_t lowest = usual;
    for (const Past& past : recent_) {
      if (past.peak >= usual - usual / 16) lowest = std::min(lowest, past.peak);
    }
    return lowest;
  }

  std::array<Past, 16> recent_{};
  uint64_t commits_ = 0;
  uint64_t spare_before_ = 0;
};

}  // namespace epocharray::store
