// Finds out which machines a worker can talk to, without costing the job an abort.
#pragma once

#include "io/context.h"
#include "io/network.h"
#include "io/task.h"
#include "wire/records.pb.h"

namespace epocharray {

/// Calls one of the record's members on each other machine, and returns how many were silent for
/// `patience`. Only for a worker that is in no generation: it may break all connections.
Task<uint32_t> count_unreached(Context& context, Network& network, const wire::LedgerRecord& record,
                               Duration patience);

}  // namespace epocharray
