#include "cluster/ownership/ownership_map.h"

#include "base/check.h"
#include "base/hash.h"
#include "base/run_list.h"

namespace epocharray {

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
  return page == pages_.end() ? Placement{} : page->second->placements[raw(extent) % kPageExtents];
}

void OwnershipMap::set(ExtentId extent, Placement placement) {
  EA_CHECK(!placement || placement.owner != placement.backup);
  const uint64_t number = raw(extent) / kPageExtents;
  std::unique_ptr<Page>& page = pages_[number];
  if (!page) page = std::make_unique<Page>();
  const Placement old = std::exchange(page->placements[raw(extent) % kPageExtents], placement);
  tally_.move(old, placement);
  digest_ += digest_of(extent, placement) - digest_of(extent, old);
  page->owned += (placement ? 1 : 0) - (old ? 1 : 0);
  if (page->owned == 0) pages_.erase(number);
}

ExtentId OwnershipMap::next_owned(ExtentId extent) const {
  for (auto page = pages_.lower_bound(raw(extent) / kPageExtents); page != pages_.end(); ++page) {
    const uint64_t first = page->first * kPageExtents;
    for (uint64_t index = std::max(first, raw(extent)) - first; index < kPageExtents; ++index) {
      if (page->second->placements[index]) return ExtentId{first + index};
    }
  }
  return kNoExtent;
}

uint64_t OwnershipMap::digest_of(ExtentId extent, Placement placement) {
  return placement ? scramble(scramble(raw(extent)) + placement.packed()) : 0;
}

std::string OwnershipMap::encode() const {
  RunWriter runs;
  scan([&](ExtentId extent, Placement placement) { runs.add(raw(extent), placement.packed()); });
  return runs.finish();
}

}  // namespace epocharray
