// Finds out which machines a worker can talk to, without costing the job an abort.
#pragma once

#include <set>

#include "io/context.h"
#include "io/network.h"
#include "io/task.h"
#include "wire/records.pb.h"

namespace epocharray {

/// Calls one of the record's members on each other machine, and returns the addresses that were
/// silent. Only for a worker that is in no generation: it may break all connections.
Task<std::set<std::string>> find_silent_machines(Context& context, Network& network,
                                                 const wire::LedgerRecord& record);
/// The same for these addresses, which get `patience` to answer.
Task<std::set<std::string>> find_silent(Context& context, Network& network,
                                        std::set<std::string> addresses, Duration patience);

}  // namespace epocharray
