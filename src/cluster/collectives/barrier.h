// A meeting of all workers within an epoch, which commits nothing.
#pragma once

#include "rpc/rounds.h"

namespace epocharray {

/// Returns everyone's parts, combined. The step's name must say what the barrier is for. It takes
/// the place of a sync's first round, so workers that disagree about the program's next step get an
/// error, and don't wait for each other for ever. That error goes to `scope`, and ends the attempt.
Task<wire::Changes> barrier(Context& context, Peers& peers, Rounds& rounds, Scope& scope,
                            wire::Changes mine);

}  // namespace epocharray
