#include "cluster/ownership/ownership_map.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "base/hash.h"
#include "base/run_list.h"

namespace epocharray {
namespace {

/// The first of a page's ranges that begins after `index`.
auto range_after(auto& page, uint64_t index) {
  return std::ranges::partition_point(page,
                                      [&](const auto& range) { return range.begin <= index; });
}

}  // namespace

void Tally::move(Placement from, Placement to) {
  add(from, -1);
  add(to, 1);
}

void Tally::add(Placement placement, int64_t amount) {
  if (!placement) return;
  const size_t size = std::max(raw(placement.owner), raw(placement.backup)) + size_t{1};
  if (held_.size() < size) {
    held_.resize(size);
    owned_.resize(size);
  }
  owned_[raw(placement.owner)] += amount;
  held_[raw(placement.owner)] += amount;
  held_[raw(placement.backup)] += amount;
}

Placement OwnershipMap::at(ExtentId extent) const {
  const auto page = pages_.find(raw(extent) / kPageExtents);
  if (page == pages_.end()) return {};
  const auto after = range_after(page->second, raw(extent) % kPageExtents);
  return after == page->second.begin() ? Placement{} : after[-1].placement;
}

void OwnershipMap::set(ExtentId extent, Placement placement) {
  EA_CHECK(!placement || placement.owner != placement.backup);
  const auto entry = pages_.try_emplace(raw(extent) / kPageExtents).first;
  Page& page = entry->second;
  room_for_ranges_ -= page.capacity();
  const Placement old = set_in(page, raw(extent) % kPageExtents, placement);
  tally_.move(old, placement);
  digest_ += digest_of(extent, placement) - digest_of(extent, old);
  if (page.empty()) {
    pages_.erase(entry);
  } else {
    room_for_ranges_ += page.capacity();
  }
}

/// Returns the old placement.
Placement OwnershipMap::set_in(Page& page, uint16_t index, Placement placement) {
  const auto placement_before = [&](Page::iterator range) {
    return range == page.begin() ? Placement{} : range[-1].placement;
  };
  const auto after = range_after(page, index);
  const Placement old = placement_before(after);
  if (old == placement) return old;

  // Only whether ranges begin at this extent, and at the next, can change.
  const auto next = static_cast<uint16_t>(index + 1);
  const auto first = after != page.begin() && after[-1].begin == index ? after - 1 : after;
  const auto last = after != page.end() && after->begin == next ? after + 1 : after;
  absl::InlinedVector<RangeStart, 2> starts;
  if (placement != placement_before(first)) starts.push_back({index, placement});
  if (placement != placement_before(last) && next < kPageExtents)
    starts.push_back({next, placement_before(last)});
  const auto place = first - page.begin();
  page.erase(first, last);
  // A vector that doubles would waste a third of the map's memory.
  const size_t size = page.size() + starts.size();
  if (size > page.capacity()) page.reserve(size + size / 8);
  page.insert(page.begin() + place, starts.begin(), starts.end());
  if (size < page.capacity() / 2) page.shrink_to_fit();
  return old;
}

ExtentId OwnershipMap::next_owned(ExtentId extent) const {
  for (auto page = pages_.lower_bound(raw(extent) / kPageExtents); page != pages_.end(); ++page) {
    const uint64_t first = page->first * kPageExtents;
    const Page& ranges = page->second;
    auto range = range_after(ranges, std::max(first, raw(extent)) - first);
    if (range != ranges.begin()) --range;
    for (; range != ranges.end(); ++range) {
      if (range->placement) return std::max(extent, ExtentId{first + range->begin});
    }
  }
  return kNoExtent;
}

uint64_t OwnershipMap::bytes() const {
  constexpr uint64_t kBytesPerPage = 56;  // Its entry in the tree, and the allocator's header.
  return room_for_ranges_ * sizeof(RangeStart) + pages_.size() * kBytesPerPage;
}

uint64_t OwnershipMap::digest_of(ExtentId extent, Placement placement) {
  return placement ? scramble(scramble(raw(extent)) + placement.packed()) : 0;
}

std::string OwnershipMap::encode() const {
  RunWriter runs;
  scan_ranges([&](ExtentId begin, ExtentId end, Placement placement) {
    runs.add(Run{raw(begin), raw(end), placement.packed()});
  });
  return runs.finish();
}

}  // namespace epocharray
