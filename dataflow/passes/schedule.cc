#include "dataflow/passes/schedule.h"

#include <algorithm>
#include <cmath>

#include "dataflow/passes/integers.h"

namespace epocharray::dataflow {

Schedule::Schedule(std::uint64_t items, std::uint64_t shards, const std::vector<double>& ends)
    : items_(items), shards_(std::max<std::uint64_t>(1, std::min(shards, items))) {
  const std::uint64_t longest = ceil_div(items_, shards_);
  for (const double share : ends) {
    const auto end = static_cast<std::uint64_t>(std::llround(share * longest));
    if (end > (ends_.empty() ? 0 : ends_.back()) && end < longest) ends_.push_back(end);
  }
  ends_.push_back(longest);
}

Schedule Schedule::even(std::uint64_t items, std::uint64_t shards, int phases) {
  std::vector<double> ends;
  for (int i = 1; i <= phases; ++i) ends.push_back(static_cast<double>(i) / phases);
  return {items, shards, ends};
}

Schedule Schedule::backwards() const {
  Schedule reversed = *this;
  reversed.backwards_ = true;
  return reversed;
}

int Schedule::phase_of(std::uint64_t item) const {
  const std::uint64_t shard = item * shards_ / items_;
  const std::uint64_t wave = mirrored(shard, item - shard_start(shard));
  return static_cast<int>(std::ranges::upper_bound(ends_, wave) - ends_.begin());
}

std::vector<std::uint64_t> Schedule::items_of(int phase) const {
  std::vector<std::uint64_t> items;
  for (std::uint64_t shard = 0; shard < shards_; ++shard) {
    const std::uint64_t end = std::min(ends_[phase], shard_start(shard + 1) - shard_start(shard));
    for (std::uint64_t wave = phase > 0 ? ends_[phase - 1] : 0; wave < end; ++wave) {
      items.push_back(shard_start(shard) + mirrored(shard, wave));
    }
  }
  return items;
}

std::uint64_t Schedule::worker_of(std::uint64_t item, std::uint64_t workers,
                                  std::uint64_t turn_items) const {
  const std::uint64_t turns = std::max<std::uint64_t>(items_ / shards_ / workers / turn_items, 1);
  return item * shards_ % items_ * (workers * turns) / items_ % workers;
}

std::optional<std::uint64_t> Schedule::after(std::uint64_t item, std::uint64_t waves) const {
  const std::uint64_t shard = item * shards_ / items_;
  const std::uint64_t wave = mirrored(shard, item - shard_start(shard)) + waves;
  if (shard_start(shard) + wave >= shard_start(shard + 1)) return std::nullopt;
  return shard_start(shard) + mirrored(shard, wave);
}

std::uint64_t Schedule::mirrored(std::uint64_t shard, std::uint64_t place) const {
  return backwards_ ? shard_start(shard + 1) - shard_start(shard) - 1 - place : place;
}

std::uint64_t Schedule::shard_start(std::uint64_t shard) const {
  return ceil_div(shard * items_, shards_);
}

}  // namespace epocharray::dataflow
