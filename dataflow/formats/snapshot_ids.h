// Finds particles that occur twice in the files of one snapshot, as they do if a file is from
// another run. Where the ids should be consecutive, a sum of their hashes tells. Only others are
// shuffled.
#pragma once

#include "dataflow/formats/snapshot_copies.h"

namespace epocharray::dataflow::hdf5 {

/// Throws UsageError if ParticleIDs that should be consecutive are not, or if two files share one
/// of a kind whose ids are not all the same. Collective; without a `job`, the caller does all
/// the work. Like `check_rows_differ`, it must not be called under `lock()`.
void check_ids_differ(Job* job, const Pieces& pieces, Windows& windows);

}  // namespace epocharray::dataflow::hdf5
