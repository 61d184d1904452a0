// A later start looks for the store on the hosts of --hosts, and knows of an added host only from
// their disks. So a commit that includes an added host must include listed hosts that no one
// failure takes. Pure functions. tests/model/opening.pml checks the rule.
#pragma once

#include "ledger/record/quorum.h"

namespace epocharray {

/// Those of --hosts at the ledger's opening, less those that are drained now.
MachineNames listed_hosts(const wire::LedgerRecord& record);

/// Whether a commit of these machines follows that rule, as far as the list allows. With a single
/// listed host it always does, since no wait could guard against the loss of that one's disk.
bool can_be_found(const MachineList& machines, const wire::LedgerRecord& record);

/// Sentences for the operator, on how the job can do with these machines alone.
std::string advice_to_list(const MachineList& machines);

}  // namespace epocharray
