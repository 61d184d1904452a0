// Finds particles that occur twice in the files of one snapshot, as they do if a file is from
// another run. It sorts nothing. So it finds every repeat only where the ids should be consecutive,
// and otherwise compares samples.
#pragma once

#include "dataflow/formats/snapshot_copies.h"

namespace epocharray::dataflow::hdf5 {

/// Throws UsageError if the ParticleIDs of a kind, or of all kinds together, must hold a number
/// twice. Collective, with one phase; without a `job`, the caller does all the work. Like
/// `check_rows_differ`, it must not be called under `lock()`.
void check_ids_differ(Job* job, const Pieces& pieces, Windows& windows);

}  // namespace epocharray::dataflow::hdf5
