// Whether a starting job goes on from its store or from a checkpoint.
#pragma once

#include "checkpoint/schedule.h"

namespace epocharray::checkpoint {

/// Returns a plan for restoring, or one without a manifest if the job runs on the store as it is.
/// It logs which. `store` names the store's last commit, and `metadata` is that commit's. Throws
/// UsageError if the job may do neither, and what the folders throw.
Task<Part> choose_start(Context& context, const Seams& seams, const Manifest& store,
                        const Metadata& metadata);

/// Whether `choose_start` will pass over a store at `epoch`, for what the `folder` of --checkpoint
/// has. That may be null. `store` names the last commit, if this worker's disk has it.
Task<bool> is_outdone(SharedFolder* folder, uint64_t epoch, std::optional<Manifest> store);

/// Whether the folder's last checkpoint knows of a run of that name that has not succeeded.
Task<bool> has_unfinished_run(SharedFolder& folder, std::string name);

/// Whether a resume of `run` from this checkpoint would take an earlier run for it.
bool passes_for(const Manifest& checkpoint, const wire::Run& run);

/// For a store that does not descend from the checkpoint, and may not be replaced by it.
std::string why_diverged(const SharedFolder& folder, const Manifest& checkpoint,
                         const Manifest& store);

wire::Run run_of(const Manifest& checkpoint);

}  // namespace epocharray::checkpoint
