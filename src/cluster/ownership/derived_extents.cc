#include "cluster/ownership/derived_extents.h"

#include <algorithm>

#include "base/run_list.h"

namespace epocharray {
namespace {

std::string runs_where(std::string_view list, const auto& is_kept) {
  RunWriter kept;
  for (RunReader runs(list); runs.peek(); runs.skip_to(runs.peek()->end)) {
    if (is_kept(*runs.peek())) kept.add(*runs.peek());
  }
  return kept.finish();
}

}  // namespace

void DerivedExtents::apply(const wire::Derived& change, std::set<ArrayId> arrays) {
  const bool are_checksums_same = arrays == arrays_ && change.checksums().empty();
  arrays_ = std::move(arrays);
  const auto is_derived = [this](Run run) { return includes(ExtentId{run.begin}); };
  state_.set_lost(runs_where(change.lost(), is_derived));
  state_.set_are_dropped(change.are_dropped() && !lost().empty());
  std::set<uint32_t> unsettled(state_.unsettled().begin(), state_.unsettled().end());
  unsettled.insert(change.unsettled().begin(), change.unsettled().end());
  std::erase_if(unsettled, [&](uint32_t recipe) {
    return !arrays_.contains(ArrayId{recipe}) || std::ranges::count(change.settled(), recipe) > 0;
  });
  state_.mutable_unsettled()->Assign(unsettled.begin(), unsettled.end());
  if (are_checksums_same) return;
  state_.set_checksums(runs_where(merge_runs(checksums(), change.checksums()),
                                  [&](Run run) { return run.value != 0 && is_derived(run); }));
}

bool DerivedExtents::is_unsettled(ArrayId recipe) const {
  return std::ranges::count(state_.unsettled(), raw(recipe)) > 0;
}

bool has_extent_of(std::string_view extents, ArrayId array) {
  RunReader runs(extents);
  runs.skip_to(raw(extent_of(block_at(array, 0))));
  return runs.peek() && array_of(ExtentId{runs.peek()->begin}) == array;
}

}  // namespace epocharray
