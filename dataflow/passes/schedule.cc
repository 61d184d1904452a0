#include "dataflow/passes/schedule.h"

#include <algorithm>
#include <cmath>

#include "dataflow/passes/integers.h"

namespace epocharray::dataflow {

Schedule::Schedule(std::uint64_t items, std::uint64_t lanes, const std::vector<double>& ends)
    : items_(items), lanes_(std::max<std::uint64_t>(1, std::min(lanes, items))) {
  const std::uint64_t longest = ceil_div(items_, lanes_);
  for (const double share : ends) {
    const auto end = static_cast<std::uint64_t>(std::llround(share * longest));
    if (end > (ends_.empty() ? 0 : ends_.back()) && end < longest) ends_.push_back(end);
  }
  ends_.push_back(longest);
}

Schedule Schedule::even(std::uint64_t items, std::uint64_t lanes, int phases) {
  std::vector<double> ends;
  for (int i = 1; i <= phases; ++i) ends.push_back(static_cast<double>(i) / phases);
  return {items, lanes, ends};
}

Schedule Schedule::backwards() const {
  Schedule reversed = *this;
  reversed.backwards_ = true;
  return reversed;
}

int Schedule::phase_of(std::uint64_t item) const {
  const std::uint64_t lane = item * lanes_ / items_;
  const std::uint64_t turn = mirrored(lane, item - lane_start(lane));
  return static_cast<int>(std::ranges::upper_bound(ends_, turn) - ends_.begin());
}

std::vector<std::uint64_t> Schedule::items_of(int phase) const {
  std::vector<std::uint64_t> items;
  for (std::uint64_t lane = 0; lane < lanes_; ++lane) {
    const std::uint64_t end = std::min(ends_[phase], lane_start(lane + 1) - lane_start(lane));
    for (std::uint64_t turn = phase > 0 ? ends_[phase - 1] : 0; turn < end; ++turn) {
      items.push_back(lane_start(lane) + mirrored(lane, turn));
    }
  }
  return items;
}

std::optional<std::uint64_t> Schedule::after(std::uint64_t item, std::uint64_t turns) const {
  const std::uint64_t lane = item * lanes_ / items_;
  const std::uint64_t turn = mirrored(lane, item - lane_start(lane)) + turns;
  if (lane_start(lane) + turn >= lane_start(lane + 1)) return std::nullopt;
  return lane_start(lane) + mirrored(lane, turn);
}

std::uint64_t Schedule::mirrored(std::uint64_t lane, std::uint64_t place) const {
  return backwards_ ? lane_start(lane + 1) - lane_start(lane) - 1 - place : place;
}

std::uint64_t Schedule::lane_start(std::uint64_t lane) const {
  return ceil_div(lane * items_, lanes_);
}

}  // namespace epocharray::dataflow
