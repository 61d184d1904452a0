// A barrier within an epoch. It commits nothing.
#pragma once

#include "rpc/rounds.h"

namespace epocharray {

/// Returns the parts of all workers, combined. The name of the step in `mine` must say what the
/// barrier is for.
///
/// A barrier uses the same kind of round as the first step of a sync. So workers that disagree
/// about the program's next step get an error, instead of waiting for each other for ever. That
/// error goes to `scope`, and ends the attempt.
Task<wire::Changes> barrier(Context& context, Peers& peers, Rounds& rounds, Scope& scope,
                            wire::Changes mine);

}  // namespace epocharray
