// What the program has been told of its rank and size outside phases. No abort undoes what it does
// there, such as to write a file for its rank. So its end counts only if they hold at the last
// barrier. tests/model/ending.pml is a model.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace epocharray::detail {

/// Not thread-safe.
class ToldRanks {
 public:
  /// This worker's place in one generation.
  struct Place {
    uint64_t generation = 0;
    int rank = 0;
    int size = 0;
  };

  /// `replayed_size` is that of the barrier whose end this process replays, or 0.
  ToldRanks(Place place, int replayed_size)
      : now_(place), last_attempt_(place), replayed_size_(replayed_size) {}

  void tell_rank() {
    rank_ = now_.rank;
    rank_told_in_ = now_.generation;
  }
  void tell_size() { size_ = now_.size; }
  void move_to(Place place) { now_ = place; }
  /// Call it before each attempt at a phase, since the program's end may follow its commit.
  void begin_attempt() { last_attempt_ = now_; }
  /// For a program that calls `sync` and `recover` itself, after each of those. It has been told of
  /// every recovery so far.
  void begin_own_attempt() {
    begin_attempt();
    if (rank_) tell_rank();
    if (size_) tell_size();
  }

  /// The most ranks for which the program's end may have written files. With fewer, a replay would
  /// not replace all of those.
  int size_of_first_try() const {
    int size = replayed_size_;
    if (rank_ || size_) size = std::max(size, last_attempt_.size);
    // The program may have kept both since an earlier phase, and the job no longer has that rank.
    if (rank_ && size_ && *rank_ >= now_.size) size = std::max(size, *size_);
    return size;
  }

  /// Whether the end must be replayed. After two view changes, another worker may have written
  /// under this one's rank in between.
  bool is_outdated() const {
    const uint64_t view_changes =
        now_.generation - std::max(rank_told_in_, last_attempt_.generation);
    return rank_.value_or(now_.rank) != now_.rank || size_.value_or(now_.size) != now_.size ||
           (rank_ && now_.size > 1 && view_changes > 1);
  }

 private:
  Place now_;
  Place last_attempt_;
  int replayed_size_;
  std::optional<int> rank_;
  std::optional<int> size_;
  uint64_t rank_told_in_ = 0;
};

}  // namespace epocharray::detail
