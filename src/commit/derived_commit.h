// What a sync does for derived arrays: it records their checksums, and judges a remake by them.
#pragma once

#include <set>

#include "cluster/metadata/metadata.h"
#include "cluster/ownership/layout.h"
#include "rpc/rounds.h"
#include "storage/cache/cache.h"
#include "storage/store/store.h"

namespace epocharray {

/// Whether the commit itself may release derived extents that still have their copy.
inline bool may_lose_derived(const wire::Changes& changes) {
  return changes.outcome().step().is_remake() || changes.outcome().step().drops_derived();
}

/// The epoch's moves, with the release of the lost extents that it has not written. A remake may
/// also have written extents that the program had discarded, and those are released again.
std::string moves_with_losses(const wire::Changes& changes, const Layout& layout);

/// Collective. Fills in `delta.derived`, once all of the epoch's blocks are staged. That takes a
/// round if the epoch has changed a derived array.
Task<> record_derived(Rounds& rounds, const Store& store, const Metadata& metadata,
                      const Layout& layout, const wire::Changes& changes,
                      const std::set<uint32_t>& finished_recipes, wire::Delta& delta);

/// What a commit records of a remake that has written extents with the checksums `made`. If all
/// match, nothing is lost any more. Otherwise every extent of the recipe's arrays becomes lost, so
/// that no program sees bytes of two makings together. But a finished recipe's arrays never get
/// other values: for those this throws DataUnavailable, and the remake is not committed.
///
/// An unfinished recipe that reads an input has compared that input itself. Its extents differ
/// because they were half made, so they only get their new checksums.
wire::Derived judge_remake(const Metadata& metadata, std::string_view lost, std::string_view made,
                           const std::set<uint32_t>& finished_recipes);

/// Drops the cached blocks of derived extents that have no owner.
void forget_unowned_blocks(Cache& cache, const Layout& layout);

}  // namespace epocharray
