#include "checkpoint/member.h"

#include "base/run_list.h"
#include "checkpoint/format/descent.h"

namespace epocharray::checkpoint {
namespace {

void merge(Part& into, const Part& other) {
  into.set_is_due(into.is_due() || other.is_due());
  into.set_stops(into.stops() || other.stops());
  into.set_is_kept(into.is_kept() || other.is_kept());
  into.set_run_going_back(std::max(into.run_going_back(), other.run_going_back()));
  into.set_is_reading(into.is_reading() || other.is_reading());
  into.mutable_damaged_files()->MergeFrom(other.damaged_files());
  for (const uint64_t request : other.requests()) {
    if (std::ranges::count(into.requests(), request) == 0) into.add_requests(request);
  }
  if (into.error().empty()) into.set_error(other.error());
  into.mutable_files()->MergeFrom(other.files());
  into.mutable_kept_files()->MergeFrom(other.kept_files());
  into.set_interruptions(std::max(into.interruptions(), other.interruptions()));
  into.mutable_veterans()->MergeFrom(other.veterans());
  into.mutable_tokens()->MergeFrom(other.tokens());
  into.set_staged(merge_runs(into.staged(), other.staged()));
  into.set_unreadable(merge_runs(into.unreadable(), other.unreadable()));
}

}  // namespace

Task<Part> Member::exchange(Part mine, const Decide& decide) {
  return rounds.exchange<Part>(wire::Round::CHECKPOINT, std::move(mine), merge, decide);
}

Task<Part> Member::meet(Part mine) {
  static const Decide kNothing = [](Part&) -> Task<> { co_return; };
  return exchange(std::move(mine), kNothing);
}

Manifest Member::last_commit() const {
  return name_commit(state.store().id(), state.store().committed(), state.metadata());
}

}  // namespace epocharray::checkpoint
