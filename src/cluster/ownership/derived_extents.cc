#include "cluster/ownership/derived_extents.h"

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
  if (are_checksums_same) return;
  state_.set_checksums(runs_where(merge_runs(checksums(), change.checksums()),
                                  [&](Run run) { return run.value != 0 && is_derived(run); }));
}

bool has_extent_of(std::string_view extents, ArrayId array) {
  RunReader runs(extents);
  runs.skip_to(raw(extent_of(block_at(array, 0))));
  return runs.peek() && array_of(ExtentId{runs.peek()->begin}) == array;
}

}  // namespace epocharray
