// Which commit descends from which, across stores.
//
// A restore makes a new store, or a new branch of an old one, so epoch numbers repeat. But two
// histories that have the same author for an epoch are the same up to that epoch
// (ledger/record/incarnation.h). A store's history is that of the checkpoint from which it was
// restored, and then its own. But --from begins a branch, which must never pass for the sequel of
// its source, and so does not count as its descendant.
#pragma once

#include "checkpoint/format/checkpoint.pb.h"
#include "cluster/metadata/metadata.h"

namespace epocharray::checkpoint {

/// A manifest with only the name and the history of a store's commit, and its size of blocks.
Manifest name_commit(StoreId store, Stamp commit, const Metadata& metadata);

/// It grows whenever --from begins a store.
uint32_t branchings_of(const Manifest& commit);

/// True also if both are the same commit.
bool descends_from(const Manifest& later, const Manifest& earlier);

}  // namespace epocharray::checkpoint
