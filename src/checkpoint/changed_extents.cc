#include "checkpoint/changed_extents.h"

#include "base/check.h"
#include "base/run_list.h"

namespace epocharray::checkpoint {

void ChangedExtents::note(Epoch commit, const wire::Changes& changes, const Metadata& metadata) {
  EA_CHECK(commit > since_);
  if (raw(commit) - raw(since_) > UINT32_MAX) *this = ChangedExtents(Epoch{raw(commit) - 1});
  forget_arrays_not_in(metadata.map());
  const auto mark = [&](ExtentId extent, Placement = {}) {
    pages_[raw(extent) / kPageExtents][raw(extent) % kPageExtents] = raw(commit) - raw(since_);
  };
  // The list of blocks may have been coarsened, so only the map bounds its runs. An extent that the
  // map lacks is among the moves.
  for (RunReader runs(changes.blocks()); runs.peek(); runs.skip_to(runs.peek()->end)) {
    metadata.map().for_each(mark, extent_of(BlockId{runs.peek()->begin}),
                            next(extent_of(BlockId{runs.peek()->end - 1})));
  }
  for_each_in(changes.moves(), [&](uint64_t extent, uint32_t) { mark(ExtentId{extent}); });
  for (const wire::Edit& edit : changes.outcome().step().edits()) {
    const ArrayId id{edit.array().id()};
    if (edit.kind() != wire::Edit::SHRINK) continue;
    const Geometry geometry(edit.array(), metadata.block_bytes());
    mark(extent_of(block_at(id, edit.array().size() / geometry.records_per_block)));
  }
}

void ChangedExtents::forget_arrays_not_in(const OwnershipMap& committed) {
  const auto first_of = [](ArrayId array) { return extent_of(block_at(array, 0)); };
  for (auto page = pages_.begin(); page != pages_.end();) {
    const ArrayId array = array_of(ExtentId{page->first * kPageExtents});
    const ExtentId end = first_of(next(array));
    const auto after = pages_.lower_bound(raw(end) / kPageExtents);
    page = committed.next_owned(first_of(array)) < end ? after : pages_.erase(page, after);
  }
}

bool ChangedExtents::is_unchanged_since(Epoch ancestor, ExtentId extent) const {
  const auto page = pages_.find(raw(extent) / kPageExtents);
  const uint32_t last = page == pages_.end() ? 0 : page->second[raw(extent) % kPageExtents];
  return raw(since_) + last <= raw(ancestor);
}

std::string ChangedExtents::unchanged_since(Epoch ancestor, const OwnershipMap& map) const {
  if (ancestor < since_) return "";
  RunWriter unchanged;
  map.scan([&](ExtentId extent, Placement) {
    if (is_unchanged_since(ancestor, extent)) unchanged.add(raw(extent));
  });
  return unchanged.finish();
}

}  // namespace epocharray::checkpoint
