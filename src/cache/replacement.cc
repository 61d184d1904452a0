#include "cache/replacement.h"

#include <algorithm>
#include <functional>
#include <limits>

namespace epocharray {
namespace {

constexpr size_t kMinArrivalsPerTick = 4;
/// How long an awaited block is spared.
constexpr Ticks kPatience = 2 * kTicksPerCache;
constexpr size_t kMaxExpectedBlocks = 512;

// Above all that Prospects can say.
constexpr float kWorthOfBusy = 2;
constexpr float kWorthOfExpected = 3;
constexpr float kWorthOfAwaited = 4;

}  // namespace

Replacement::Replacement(size_t frames)
    : marks_(frames),
      arrivals_per_tick_(std::max(kMinArrivalsPerTick, frames / kTicksPerCache)),
      residents_(frames),
      history_(frames * kHorizon / kTicksPerCache),
      expected_(std::min(frames, kMaxExpectedBlocks)) {}

void Replacement::admit(FrameIndex frame, BlockId block, Arrival arrival) {
  if (++arrivals_ % arrivals_per_tick_ == 0) end_tick();
  Resident& resident = residents_[frame];
  resident.is_admitted = true;
  resident.is_expected = expected_.recall(block).has_value();
  resident.past = {.last_use = now_, .arrival = arrival};
  if (const std::optional<Past> past = history_.recall(block)) {
    if (past->last_use != now_) prospects_.count_use(*past, now_);
    resident.past = *past;
    resident.past.add_use(now_, arrival);
  }
  set_mark(frame, arrival == Arrival::prefetch ? Mark::awaited : Mark::none);
  if (arrival == Arrival::prefetch) awaited_.push_back(resident);
  offer(frame);
}

void Replacement::remove(FrameIndex frame, BlockId block) {
  collect_mark(frame);
  Resident& resident = residents_[frame];
  if (!is_unused_prefetch(frame)) history_.remember(block, resident.past, now_);
  stop_awaiting(resident);
  resident.is_admitted = false;
}

void Replacement::end_tick() {
  review_awaited();
  for (FrameIndex frame = 0; frame < residents_.size(); ++frame) {
    const Resident& resident = residents_[frame];
    if (!resident.is_admitted || is_unused_prefetch(frame)) continue;
    collect_mark(frame);
    prospects_.count_waiting(resident.past, now_ + 1, 1);
  }
  ++now_;
  history_.count_waiting(prospects_, now_);
  prospects_.end_tick();
  candidates_.clear();
  cutoff_ = -1;
}

void Replacement::collect_mark(FrameIndex frame) {
  if (mark_of(frame) != Mark::used) return;
  set_mark(frame, Mark::none);
  Resident& resident = residents_[frame];
  if (resident.is_linked()) {
    stop_awaiting(resident);
    resident.past.last_use = now_;  // The prefetch has already been counted as this use.
  } else if (resident.past.last_use != now_) {
    prospects_.count_use(resident.past, now_);
    resident.past.add_use(now_, Arrival::none);
  }
}

void Replacement::stop_awaiting(Resident& resident) {
  if (resident.is_linked()) awaited_.erase(awaited_.iterator_to(resident));
}

void Replacement::review_awaited() {
  for (auto next = awaited_.begin(); next != awaited_.end();) {
    Resident& resident = *next++;
    collect_mark(static_cast<FrameIndex>(&resident - residents_.data()));
    if (now_ - resident.past.last_use > kPatience) stop_awaiting(resident);
  }
}

bool Replacement::is_in_use(FrameIndex frame) const {
  const Resident& resident = residents_[frame];
  const Past& past = resident.past;
  return resident.is_linked() || (past.interval < kHorizon && past.arrival != Arrival::overwrite &&
                                  (now_ - past.last_use) / 2 < past.interval);
}

Replacement::Candidate Replacement::appraise(FrameIndex frame) {
  collect_mark(frame);
  Resident& resident = residents_[frame];
  const Past& past = resident.past;
  const Ticks age = now_ - past.last_use;
  if (age > kTicksPerCache || past.arrival == Arrival::none) resident.is_expected = false;
  // The latest prefetch is the one that will be needed last.
  if (resident.is_linked()) return {kWorthOfAwaited + static_cast<float>(age), age, frame};
  if (is_unused_prefetch(frame)) return {0, age, frame};
  if (resident.is_expected) return {kWorthOfExpected, age, frame};
  if (age == 0) return {kWorthOfBusy, age, frame};
  // The table is slow to credit blocks that all wait at the same time, so a regular gets this much.
  const bool is_regular =
      past.reuses == Past::kOften && past.arrival == Arrival::none && is_in_use(frame);
  const float least = is_regular ? 0.5F / past.interval : 0;
  return {std::max(prospects_.worth(past, now_), least), age, frame};
}

void Replacement::offer(FrameIndex frame) {
  const Candidate candidate = appraise(frame);
  if (candidate.worth > cutoff_ || candidates_.size() >= residents_.size()) return;
  candidates_.push_back(candidate);
  std::ranges::push_heap(candidates_, &Candidate::is_better_than);
}

void Replacement::list_candidates(CanEvict can_evict) {
  candidates_.clear();
  for (FrameIndex frame = 0; frame < residents_.size(); ++frame) {
    if (residents_[frame].is_admitted && can_evict(frame)) candidates_.push_back(appraise(frame));
  }
  cutoff_ = std::numeric_limits<float>::infinity();
  // Twice what a tick takes, since some will be used before their turn comes.
  if (const size_t wanted = 2 * arrivals_per_tick_; candidates_.size() > wanted) {
    const auto best = candidates_.end() - static_cast<std::ptrdiff_t>(wanted);
    std::ranges::nth_element(candidates_, best, &Candidate::is_better_than);
    cutoff_ = best->worth;
    candidates_.erase(candidates_.begin(), best);
  }
  std::ranges::make_heap(candidates_, &Candidate::is_better_than);
}

FrameIndex Replacement::worst_candidate(CanEvict can_evict) {
  while (!candidates_.empty()) {
    const Candidate listed = candidates_.front();
    const bool is_there = residents_[listed.frame].is_admitted && can_evict(listed.frame);
    if (is_there && !appraise(listed.frame).is_better_than(listed)) return listed.frame;
    std::ranges::pop_heap(candidates_, &Candidate::is_better_than);
    candidates_.pop_back();
    if (is_there) offer(listed.frame);
  }
  return kNoFrame;
}

FrameIndex Replacement::choose_victim(CanEvict can_evict) {
  for (;;) {
    if (const FrameIndex victim = worst_candidate(can_evict); victim != kNoFrame) return victim;
    list_candidates(can_evict);
    if (candidates_.empty()) return kNoFrame;
  }
}

}  // namespace epocharray
