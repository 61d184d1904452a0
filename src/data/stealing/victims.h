// Whom a thief asks for items. In a large job those are only a few, and each worker is asked by as
// many. So thieves never all turn to one victim, and a slow worker always has several thieves.
#pragma once

#include "rpc/roster.h"

namespace epocharray {

/// Workers of the thief's own machine.
std::vector<WorkerId> neighbours_of(const Roster& roster, WorkerId thief);
/// Workers of other machines, which have the same position on their machines as the thief.
std::vector<WorkerId> counterparts_of(const Roster& roster, WorkerId thief);

}  // namespace epocharray
