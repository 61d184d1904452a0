// Which racks count in a job. The opening judges that by the listed hosts, silent ones too, and
// writes it into the ledger. So no loss of hosts can change the verdict, and put both copies of a
// block into one rack.
#pragma once

#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// Completes the plan's record. It takes the record away if the hosts that answer share one rack,
/// or if a job that is starting could not do without one of its hosts.
void judge_racks(std::span<const wire::Offer> offers, const OpeningTerms& terms, OpeningPlan& plan);

}  // namespace epocharray
