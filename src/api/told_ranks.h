// What the program has been told of its rank and size outside phases. No abort undoes what it does
// there, such as to write a file for its rank. So its end counts only if every answer holds at the
// last barrier. tests/model/ending.pml is a model.
#pragma once

#include <algorithm>
#include <set>
#include <utility>

#include "ledger/record/end_ranks.h"

namespace epocharray::detail {

/// Not thread-safe.
class ToldRanks {
 public:
  /// This worker's place in one generation.
  struct Place {
    uint64_t generation = 0;
    int rank = 0;
    int size = 0;
    EndRanks end;
  };

  /// `replayed_size` is that of the barrier whose end this process replays, or 0.
  ToldRanks(Place place, int replayed_size) : replayed_size_(replayed_size) {
    move_to(std::move(place));
  }

  void tell_rank() {
    if (ranks_.empty()) rank_told_in_ = now_.generation;
    ranks_.insert(now_.rank);
  }
  void tell_size() {
    sizes_.insert(now_.size);
    is_size_told_in_end_ = true;
  }
  void move_to(Place place) {
    now_ = std::move(place);
    begin_end_in(now_.end.commit_generation, now_.end.commit_ranks);
  }
  /// Notes that the program's end has not begun before `generation`. `size` is 0 if unknown.
  void begin_end_in(uint64_t generation, int size) {
    if (generation <= end_generation_) return;
    end_generation_ = generation;
    end_size_ = size;
  }
  /// Call it before each phase, also one that is skipped.
  void begin_phase() { is_size_told_in_end_ = false; }
  /// Call it before each attempt at a phase, since the program's end may follow its commit.
  void begin_attempt() { begin_end_in(now_.generation, now_.size); }
  /// For a program that calls `sync` and `recover` itself. It has been told of every recovery so
  /// far, and so of its new rank.
  void note_own_recovery() {
    if (!std::exchange(ranks_, {}).empty()) tell_rank();
    if (!sizes_.empty()) sizes_ = {now_.size};
  }
  void note_own_sync() {
    note_own_recovery();
    begin_phase();
    begin_attempt();
  }

  /// The number of ranks for which the program's end may have written files that a replay would not
  /// replace. It is the present size if there are none.
  int size_of_first_try() const {
    int most = replayed_size_;
    if (!ranks_.empty() || !sizes_.empty()) {
      const auto was_in_end = [this](uint64_t generation) { return generation > end_generation_; };
      const auto absent = int(std::ranges::count_if(now_.end.left_out_in, was_in_end));
      most = std::max({most, end_size_, now_.size + absent});
    }
    // The program may have kept a rank that the job no longer has, and choose a part with a size.
    if (!ranks_.empty() && !sizes_.empty() && *ranks_.rbegin() >= now_.size)
      most = std::max({most, *sizes_.rbegin(), *ranks_.rbegin() + 1});
    if (most > now_.size) return most;
    // A file's name may hold the size.
    return is_size_told_in_end_ && end_size_ != 0 ? end_size_ : now_.size;
  }

  /// Whether the end must be replayed. After two view changes, another worker may have written
  /// under this one's rank in between.
  bool is_outdated() const {
    const uint64_t view_changes = now_.generation - std::max(rank_told_in_, end_generation_);
    return ranks_.size() != ranks_.count(now_.rank) || sizes_.size() != sizes_.count(now_.size) ||
           (!ranks_.empty() && now_.size > 1 && view_changes > 1);
  }

 private:
  Place now_;
  int replayed_size_;
  uint64_t end_generation_ = 0;
  int end_size_ = 0;
  std::set<int> ranks_;
  std::set<int> sizes_;
  uint64_t rank_told_in_ = 0;  // The first of `ranks_`.
  bool is_size_told_in_end_ = false;
};

}  // namespace epocharray::detail
