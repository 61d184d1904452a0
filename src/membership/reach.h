// Finds out which machines a worker can talk to, without costing the job an abort.
#pragma once

#include <set>

#include "io/context.h"
#include "io/network.h"
#include "io/task.h"
#include "wire/records.pb.h"

namespace epocharray {

/// The addresses of one of the record's members on each machine but `own_machine`.
std::set<std::string> one_on_each_machine(const wire::LedgerRecord& record,
                                          const std::string& own_machine);

/// Calls them all, and returns those that were silent for `patience`. Only for a worker that is in
/// no generation: it may break all connections.
Task<std::set<std::string>> find_silent(Context& context, Network& network,
                                        std::set<std::string> addresses, Duration patience);

}  // namespace epocharray
