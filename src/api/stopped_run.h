// What a job that goes on with a stopped run must know of that run.
#pragma once

#include "worker/replay.h"
#include "worker/worker.h"

namespace epocharray::detail {

/// The id by which the store knows the job's run. Until the first commit of a job that repeats a
/// program (`repeated_run`), that is the old run's.
uint64_t run_in_store(Worker& worker, uint64_t own_run);

/// Throws UsageError if an operator has dropped the array while the run was stopped. The program
/// would otherwise take it for one that it has yet to make, and go on with zeros.
void check_was_not_dropped(Worker& worker, std::string_view name);

/// For a program's end. Throws UsageError if it has not come to all the phases that its unfinished
/// run has saved, since it would end that run with the rest undone.
void check_replay_is_over(Worker& worker, const Replay& replay);

}  // namespace epocharray::detail
