#include "commit/commit_plan.h"

#include <algorithm>
#include <set>

#include "base/run_list.h"

namespace epocharray {
namespace {

Cut end_of(const wire::Array& array, uint32_t block_bytes) {
  const Geometry geometry(array, block_bytes);
  return {block_at(geometry.id, array.size() / geometry.records_per_block),
          static_cast<uint32_t>(array.size() % geometry.records_per_block * array.record_bytes())};
}

/// The new ends of the arrays whose last edit shrinks them to a point inside an extent, keyed by
/// that extent.
std::map<ExtentId, Cut> cuts_of(const wire::Step& step, uint32_t block_bytes) {
  std::map<uint32_t, const wire::Edit*> last_edits;
  for (const wire::Edit& edit : step.edits()) last_edits[edit.array().id()] = &edit;
  std::map<ExtentId, Cut> cuts;
  for (const auto& [id, edit] : last_edits) {
    const Cut cut = end_of(edit->array(), block_bytes);
    if (edit->kind() == wire::Edit::SHRINK &&
        (cut.offset > 0 || position_in_extent(cut.block) > 0)) {
      cuts[extent_of(cut.block)] = cut;
    }
  }
  return cuts;
}

/// Those of a run list's blocks that are in the cache.
std::vector<BlockId> cached_among(Cache& cache, std::string_view blocks) {
  std::vector<BlockId> found;
  for_each_in_both(
      blocks, cache.frames(), [&] { return cache.blocks(); },
      [&](BlockId block) {
        if (cache.find(block) != nullptr) found.push_back(block);
      });
  return found;
}

void add_if_held(std::vector<ExtentId>& extents, PlacedRange range, WorkerId holder) {
  if (!range.placement.includes(holder)) return;
  for (ExtentId extent = range.begin; extent < range.end; extent = next(extent))
    extents.push_back(extent);
}

}  // namespace

CommitPlan::CommitPlan(const Metadata& metadata, const Layout& layout, const wire::Delta& delta,
                       WorkerId self, const std::vector<ExtentId>& strays)
    : map_digest(metadata.map().digest()) {
  const std::map<ExtentId, Cut> all_cuts = cuts_of(delta.outcome().step(), metadata.block_bytes());
  std::map<ExtentId, Placement> cut_placements;
  for (const auto& [extent, cut] : all_cuts) cut_placements[extent] = layout.at(extent);

  metadata.for_each_move(delta, [&](PlacedRange move) {
    const auto replace = [&](PlacedRange old) {
      map_digest -= OwnershipMap::digest_of(old);
      if (!move.placement.includes(self)) add_if_held(leaving, old, self);
    };
    metadata.map().scan_ranges(replace, move.begin, move.end);
    map_digest += OwnershipMap::digest_of(move);
    add_if_held(arriving, move, self);
    if (!move.placement.includes(self)) {
      layout.amendments().scan_ranges([&](PlacedRange old) { add_if_held(leaving, old, self); },
                                      move.begin, move.end);
    }
    for (auto cut = cut_placements.lower_bound(move.begin);
         cut != cut_placements.end() && cut->first < move.end; ++cut) {
      cut->second = move.placement;
    }
  });

  std::erase_if(leaving, [&](ExtentId extent) { return !layout.at(extent).includes(self); });
  std::ranges::copy_if(strays, std::back_inserter(leaving), [&](ExtentId stray) {
    return !std::ranges::binary_search(arriving, stray);
  });
  std::ranges::sort(leaving);
  leaving.erase(std::unique(leaving.begin(), leaving.end()), leaving.end());
  for (const auto& [extent, cut] : all_cuts) {
    if (cut_placements[extent].includes(self)) cuts.push_back(cut);
  }
}

bool has_edit(const wire::Step& step, wire::Edit::Kind kind) {
  return std::ranges::count(step.edits(), kind, &wire::Edit::kind) > 0;
}

std::string blocks_of(std::string_view extents) {
  RunWriter blocks;
  for_each_in(extents, [&](uint64_t extent, uint32_t) {
    blocks.add(Run{extent * kExtentBlocks, (extent + 1) * kExtentBlocks});
  });
  return blocks.finish();
}

std::vector<ExtentId> dropped_among(std::vector<ExtentId> extents, const wire::Step& step) {
  std::set<ArrayId> dropped;
  for (const wire::Edit& edit : step.edits()) {
    if (edit.kind() == wire::Edit::DROP) dropped.insert(ArrayId{edit.array().id()});
  }
  std::erase_if(extents, [&](ExtentId extent) { return !dropped.contains(array_of(extent)); });
  return extents;
}

uint64_t invalidate(Cache& cache, const wire::Changes& changes, uint32_t block_bytes,
                    const std::function<bool(BlockId)>& is_current) {
  uint64_t count = 0;
  for (const BlockId block : cached_among(cache, changes.blocks())) {
    if (is_current(block)) continue;
    cache.erase(*cache.find(block));
    ++count;
  }
  for (const wire::Edit& edit : changes.outcome().step().edits()) {
    if (edit.kind() != wire::Edit::SHRINK && edit.kind() != wire::Edit::DROP) continue;
    const ArrayId array{edit.array().id()};
    const BlockId first = edit.kind() == wire::Edit::DROP ? block_at(array, 0)
                                                          : end_of(edit.array(), block_bytes).block;
    cache.erase_if([&](const Cache::Entry& entry) {
      const bool is_gone = array_of(entry.block) == array && entry.block >= first;
      count += is_gone ? 1 : 0;
      return is_gone;
    });
  }
  return count;
}

}  // namespace epocharray
