// Finds what the job waits for: the machine, and the part of it. It does no I/O.
#pragma once

#include "cluster/health/vitals.h"
#include "rpc/roster.h"

namespace epocharray::health {

using AwaitedList = google::protobuf::RepeatedPtrField<Awaited>;

/// As in the status: "link", "disk", "processor", "worker", "program", "copies" or "ledger".
const char* name_of(Awaited::Part part);

/// The few things that most workers have waited for in this period, the worst first. `last` is the
/// list of the period before, and `decision` has this period's weights.
AwaitedList find_awaited(const AwaitedList& last, const Comparison& machines, const Roster& roster,
                         Duration period, const Decision& decision);

}  // namespace epocharray::health
