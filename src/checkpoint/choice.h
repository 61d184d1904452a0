// Whether a starting job goes on from its store or from a checkpoint.
#pragma once

#include "checkpoint/format/heads.h"
#include "checkpoint/schedule.h"

namespace epocharray::checkpoint {

/// Returns a plan for restoring, or one without a manifest if the job runs on the store as it is.
/// It logs which. `head` is the last in --checkpoint. `store` names the store's last commit, and
/// `metadata` is that commit's. Throws UsageError if the job may do neither, and what the folders
/// throw.
Task<Part> choose_start(Context& context, const Seams& seams, const Head& head,
                        const Manifest& store, const Metadata& metadata);

/// Whether the job has the name of that run, or without names its command. A visit is of any run.
bool is_of_run(const Settings& settings, const wire::Command& run);

/// Whether `choose_start` will pass over a store at `epoch`, for what the `folder` of --checkpoint
/// has. That may be null. `store` names the last commit, if this worker's disk has it.
Task<bool> is_outdone(SharedFolder* folder, uint64_t epoch, std::optional<Manifest> store);

/// Whether the folder's last checkpoint knows of a run of that name that has not succeeded.
Task<bool> has_unfinished_run(SharedFolder& folder, std::string name);

/// For a store that does not descend from the checkpoint, and may not be replaced by it.
std::string why_diverged(const SharedFolder& folder, const Manifest& checkpoint,
                         const Manifest& store);

}  // namespace epocharray::checkpoint
