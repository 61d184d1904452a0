#include "monitoring/status/history.h"

#include <algorithm>
#include <chrono>
#include <cinttypes>
#include <cstdio>
#include <numeric>

namespace epocharray::monitoring {
namespace {

constexpr const char* kOtherPhases = "(all later names)";

void add_span(std::vector<Account>& timeline, const Account& account) {
  if (!timeline.empty() && timeline.back().phase == account.phase) {
    timeline.back() += account;
    return;
  }
  timeline.push_back(account);
  if (timeline.size() <= History::kMaxSpans) return;
  const auto with_next_s = [](auto span) { return span[0].total_s() + span[1].total_s(); };
  auto shortest = timeline.begin();
  for (auto span = shortest; span + 1 != timeline.end(); ++span) {
    if (with_next_s(span) < with_next_s(shortest)) shortest = span;
  }
  if (shortest[1].total_s() > shortest[0].total_s()) shortest[0].phase = shortest[1].phase;
  shortest[0] += shortest[1];
  timeline.erase(shortest + 1);
}

void add_to_phase(std::vector<Account>& phases, const Account& account) {
  auto row = std::ranges::find(phases, account.phase, &Account::phase);
  if (row == phases.end()) {
    if (phases.size() < History::kMaxPhases) phases.push_back({account.phase});
    if (phases.size() == History::kMaxPhases) phases.back().phase = kOtherPhases;
    row = phases.end() - 1;
  }
  *row += account;
}

template <class Row>
void keep_greatest(std::vector<Row>& rows, size_t count, auto Row::*measure) {
  std::ranges::stable_sort(rows, std::greater(), measure);
  if (rows.size() > count) rows.resize(count);
}

void add_delay(std::vector<Straggler>& rows, const Straggler& straggler,
               std::string Straggler::*key) {
  auto row = std::ranges::find(rows, straggler.*key, key);
  if (row == rows.end()) {
    // A new straggler always gets a row, or its many small delays could never add up.
    if (rows.size() >= History::kMaxStragglers) rows.pop_back();
    row = rows.emplace(rows.end());
  }
  *row = {straggler.worker, row->epochs + straggler.epochs, row->delay_s + straggler.delay_s,
          straggler.machine};
  keep_greatest(rows, History::kMaxStragglers, &Straggler::delay_s);
}

}  // namespace

Traffic& Traffic::operator+=(const Traffic& other) {
  hits += other.hits;
  misses += other.misses;
  disk_read_bytes += other.disk_read_bytes;
  disk_written_bytes += other.disk_written_bytes;
  fetched_bytes += other.fetched_bytes;
  return *this;
}

Traffic Traffic::operator-(const Traffic& earlier) const {
  return {hits - earlier.hits, misses - earlier.misses, disk_read_bytes - earlier.disk_read_bytes,
          disk_written_bytes - earlier.disk_written_bytes, fetched_bytes - earlier.fetched_bytes};
}

double Account::total_s() const { return std::accumulate(seconds.begin(), seconds.end(), 0.0); }

Account& Account::operator+=(const Account& other) {
  epochs += other.epochs;
  for (size_t use = 0; use < kUses; ++use) seconds[use] += other.seconds[use];
  traffic += other.traffic;
  usage += other.usage;
  for (size_t kind = 0; kind < small_calls.size(); ++kind) {
    small_calls[kind].count += other.small_calls[kind].count;
    small_calls[kind].seconds += other.small_calls[kind].seconds;
  }
  return *this;
}

void History::add(const Account& account) {
  add_span(timeline, account);
  add_to_phase(phases, account);
}

void History::add(const Straggler& straggler) {
  add_delay(stragglers, straggler, &Straggler::worker);
}

void History::add(const HotBlock& block) {
  const auto row = std::ranges::find(hot_blocks, block.block, &HotBlock::block);
  if (row == hot_blocks.end()) {
    hot_blocks.push_back(block);
  } else if (block.requests > row->requests) {
    *row = block;
  }
  keep_greatest(hot_blocks, kMaxHotBlocks, &HotBlock::requests);
}

void History::add(const Abort& abort) {
  const auto position = std::ranges::lower_bound(aborts, abort.generation, {}, &Abort::generation);
  if (position != aborts.end() && position->generation == abort.generation) {
    position->lost_s = std::max(position->lost_s, abort.lost_s);
    position->recovery_s = std::max(position->recovery_s, abort.recovery_s);
    return;
  }
  aborts.insert(position, abort);
  if (aborts.size() <= kMaxAborts) return;
  aborts.erase(aborts.begin());
  ++earlier_aborts;
}

void History::add(const History& later) {
  for (const Account& span : later.timeline) add_span(timeline, span);
  for (const Account& phase : later.phases) add_to_phase(phases, phase);
  for (const Straggler& row : later.stragglers) add_delay(stragglers, row, &Straggler::worker);
  for (const Straggler& row : later.slow_machines)
    add_delay(slow_machines, row, &Straggler::machine);
  for (const HotBlock& block : later.hot_blocks) add(block);
  for (const Abort& abort : later.aborts) add(abort);
  checkouts.add(later.checkouts);
}

Account History::total() const {
  Account total;
  for (const Account& phase : phases) total += phase;
  return total;
}

PhaseName::PhaseName(const std::string& name) : whole(name) {
  const size_t space = name.rfind(' ');
  uint64_t index = 0;
  uint64_t count = 0;
  char rest = 0;
  if (space == std::string::npos ||
      std::sscanf(&name[space], " %9" SCNu64 "/%9" SCNu64 "%c", &index, &count, &rest) != 2 ||
      index == 0 || index > count) {
    return;
  }
  whole.resize(space);
  part = index;
  parts = count;
}

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace epocharray::monitoring
