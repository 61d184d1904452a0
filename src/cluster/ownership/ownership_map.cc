#include "cluster/ownership/ownership_map.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "base/hash.h"
#include "base/run_list.h"

namespace epocharray {

void Tally::move(Placement from, Placement to, int64_t extents) {
  add(from, -extents);
  add(to, extents);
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

void OwnershipMap::set(PlacedRange range) {
  const auto [begin, end, placement] = range;
  EA_CHECK(!placement || placement.owner != placement.backup);
  if (begin >= end) return;
  const auto forget = [this](PlacedRange old) {
    tally_.move(old.placement, {}, static_cast<int64_t>(raw(old.end) - raw(old.begin)));
    digest_ -= digest_of(old);
  };
  scan_ranges(forget, begin, end);
  tally_.move({}, placement, static_cast<int64_t>(raw(end) - raw(begin)));
  digest_ += digest_of(range);

  const uint64_t last = (raw(end) - 1) / kPageExtents;
  for (uint64_t number = raw(begin) / kPageExtents; number <= last; ++number) {
    // A release may cover a whole array's ids, nearly all of which have no page.
    const auto entry = placement ? pages_.try_emplace(number).first : pages_.lower_bound(number);
    if (entry == pages_.end() || entry->first > last) return;
    number = entry->first;
    const uint64_t first = number * kPageExtents;
    Page& page = entry->second;
    room_for_ranges_ -= page.capacity();
    set_in(page, std::max(raw(begin), first) - first, std::min(raw(end) - first, kPageExtents),
           placement);
    room_for_ranges_ += page.empty() ? 0 : page.capacity();
    if (page.empty()) pages_.erase(entry);
  }
}

OwnershipMap::Page::const_iterator OwnershipMap::range_after(const Page& page, uint64_t index) {
  return std::ranges::upper_bound(page, index, {}, &RangeStart::begin);
}

void OwnershipMap::set_in(Page& page, uint16_t begin, uint16_t end, Placement placement) {
  const auto placement_before = [&](Page::const_iterator range) {
    return range == page.begin() ? Placement{} : range[-1].placement;
  };
  const auto first = begin == 0 ? page.cbegin() : range_after(page, begin - 1);
  const auto last = range_after(page, end);
  absl::InlinedVector<RangeStart, 2> starts;
  if (placement != placement_before(first)) starts.push_back({begin, placement});
  if (placement != placement_before(last) && end < kPageExtents)
    starts.push_back({end, placement_before(last)});
  const auto place = first - page.begin();
  page.erase(first, last);
  // A vector that doubles would waste a third of the map's memory.
  const size_t size = page.size() + starts.size();
  if (size > page.capacity()) page.reserve(size + size / 8);
  page.insert(page.begin() + place, starts.begin(), starts.end());
  if (size < page.capacity() / 2) page.shrink_to_fit();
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

uint64_t OwnershipMap::digest_of(PlacedRange range) {
  if (!range.placement) return 0;
  uint64_t digest = 0;
  for (uint64_t extent = raw(range.begin); extent < raw(range.end); ++extent)
    digest += scramble(scramble(extent) + range.placement.packed());
  return digest;
}

std::string OwnershipMap::encode() const {
  RunWriter runs;
  scan_ranges([&](PlacedRange range) {
    runs.add(Run{raw(range.begin), raw(range.end), range.placement.packed()});
  });
  return runs.finish();
}

}  // namespace epocharray
