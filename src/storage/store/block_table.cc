#include "storage/store/block_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace epocharray::store {
namespace {

PageRun run_of(const std::pair<const uint32_t, uint32_t>& entry) {
  return {entry.first, entry.second};
}

constexpr BlockMask bit(uint32_t position) { return BlockMask{1} << position; }

void merge(const ExtentBlocks& changes, ExtentBlocks& into, SlotVisitor unused,
           DeltaVisitor unused_delta) {
  for_each_position(changes.stored() | changes.zeroed(), [&](uint32_t position) {
    const auto location = changes.find(position);
    const auto before = location ? into.put(position, *location) : into.erase(position);
    if (before) unused(*before);
    into.cut_deltas(position, 0, unused_delta);
  });
  for (const BlockDelta& delta : changes.deltas()) {
    into.cut_deltas(delta.position, delta.kept, unused_delta);
    into.add_delta(delta);
  }
}

}  // namespace

void PageRuns::insert(PageRun run) {
  if (run.pages == 0) return;
  const auto next = pages_by_first_.lower_bound(run.first);
  const PageRun after = next == pages_by_first_.end() ? PageRun() : run_of(*next);
  const PageRun before = next == pages_by_first_.begin() ? PageRun() : run_of(*std::prev(next));
  EA_CHECK(before.end() <= run.first && (after.pages == 0 || run.end() <= after.first));
  if (after.first == run.end()) {
    remove(after);
    run.pages += after.pages;
  }
  if (before.end() == run.first) {
    remove(before);
    run = {before.first, before.pages + run.pages};
  }
  add(run);
}

void PageRuns::erase(PageRun run) {
  if (run.pages == 0) return;
  const auto next = pages_by_first_.upper_bound(run.first);
  EA_CHECK(next != pages_by_first_.begin());
  const PageRun whole = run_of(*std::prev(next));
  EA_CHECK(run.end() <= whole.end());
  remove(whole);
  add({whole.first, run.first - whole.first});
  add({run.end(), whole.end() - run.end()});
}

std::optional<PageRun> PageRuns::best_fit(uint32_t pages) const {
  const auto found = by_length_.lower_bound({pages, 0});
  if (found == by_length_.end()) return std::nullopt;
  return PageRun{found->second, found->first};
}

PageRun PageRuns::longest() const {
  return empty() ? PageRun() : PageRun{by_length_.rbegin()->second, by_length_.rbegin()->first};
}

void PageRuns::add(PageRun run) {
  if (run.pages == 0) return;
  pages_by_first_.emplace(run.first, run.pages);
  by_length_.insert({run.pages, run.first});
  pages_ += run.pages;
}

void PageRuns::remove(PageRun run) {
  if (run.pages == 0) return;
  pages_by_first_.erase(run.first);
  by_length_.erase({run.pages, run.first});
  pages_ -= run.pages;
}

size_t ExtentBlocks::index_of(uint32_t position) const {
  return std::popcount(stored_ & (bit(position) - 1));
}

std::optional<Location> ExtentBlocks::find(uint32_t position) const {
  if ((stored_ & bit(position)) == 0) return std::nullopt;
  return locations_[index_of(position)];
}

std::optional<Slot> ExtentBlocks::put(uint32_t position, Location location) {
  const auto place = locations_.begin() + index_of(position);
  if ((stored_ & bit(position)) != 0) return std::exchange(*place, location).slot;
  locations_.insert(place, location);
  stored_ |= bit(position);
  zeroed_ &= ~bit(position);
  return std::nullopt;
}

std::optional<Slot> ExtentBlocks::erase(uint32_t position) {
  const auto before = find(position);
  if (!before) return std::nullopt;
  locations_.erase(locations_.begin() + index_of(position));
  stored_ &= ~bit(position);
  if (stored_ == 0) locations_.clear();  // Unlike `erase`, this frees the memory.
  return before->slot;
}

std::optional<Slot> ExtentBlocks::put_zeros(uint32_t position) {
  zeroed_ |= bit(position);
  return erase(position);
}

std::span<const BlockDelta> ExtentBlocks::deltas_of(uint32_t position) const {
  return std::ranges::equal_range(deltas_, position, {}, &BlockDelta::position);
}

BlockMask ExtentBlocks::with_deltas() const {
  BlockMask blocks = 0;
  for (const BlockDelta& delta : deltas_) blocks |= bit(delta.position);
  return blocks;
}

void ExtentBlocks::add_delta(const BlockDelta& delta) {
  deltas_.insert(std::ranges::upper_bound(deltas_, delta.position, {}, &BlockDelta::position),
                 delta);
}

void ExtentBlocks::cut_deltas(uint32_t position, size_t kept, DeltaVisitor removed) {
  const auto chain = std::ranges::equal_range(deltas_, position, {}, &BlockDelta::position);
  if (chain.size() <= kept) return;
  const auto first = chain.begin() + static_cast<ptrdiff_t>(kept);
  std::for_each(first, chain.end(), removed);
  deltas_.erase(first, chain.end());
  if (deltas_.size() <= deltas_.capacity() / 4) deltas_.shrink_to_fit();
}

void apply_changes(const Changes& changes, BlockTable& held, SlotVisitor unused,
                   DeltaVisitor unused_delta) {
  const auto give_up = [&](const ExtentBlocks& blocks) {
    for_each_slot(blocks, unused);
    for (const BlockDelta& delta : blocks.deltas()) unused_delta(delta);
  };
  for (const ExtentId extent : changes.dropped) {
    const auto found = held.find(extent);
    if (found == held.end()) continue;
    give_up(found->second);
    held.erase(found);
  }
  for (const ExtentId extent : changes.gained) held.try_emplace(extent);
  for (const auto& [extent, staged] : changes.staged) {
    if (const auto found = held.find(extent); found != held.end()) {
      merge(staged, found->second, unused, unused_delta);
    } else {
      give_up(staged);
    }
  }
}

std::vector<ExtentId> extents_in(const BlockTable& table) {
  std::vector<ExtentId> extents;
  extents.reserve(table.size());
  for (const auto& [extent, blocks] : table) extents.push_back(extent);
  return extents;
}

BlockMask stored_in(const BlockTable& table, ExtentId extent) {
  const auto found = table.find(extent);
  return found == table.end() ? 0 : found->second.stored();
}

std::optional<Location> locate(const BlockTable& table, BlockId block) {
  const auto found = table.find(extent_of(block));
  return found == table.end() ? std::nullopt : found->second.find(position_in_extent(block));
}

void for_each_slot(const ExtentBlocks& blocks, SlotVisitor visit) {
  for (const Location& location : blocks.locations()) visit(location.slot);
}

void for_each_slot(const BlockTable& table, SlotVisitor visit) {
  for (const auto& [extent, blocks] : table) for_each_slot(blocks, visit);
}

std::span<const BlockDelta> deltas_in(const BlockTable& table, BlockId block) {
  const auto found = table.find(extent_of(block));
  if (found == table.end()) return {};
  return found->second.deltas_of(position_in_extent(block));
}

void for_each_delta(const BlockTable& table, DeltaVisitor visit) {
  for (const auto& [extent, blocks] : table) {
    for (const BlockDelta& delta : blocks.deltas()) visit(delta);
  }
}

void for_each_page(const BlockDelta& delta, SlotVisitor visit) {
  for (uint32_t page = 0; page < delta.pages(); ++page)
    visit({delta.first_page + page, kPageBytes});
}

}  // namespace epocharray::store
