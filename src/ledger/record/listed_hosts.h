// A later start looks for the store on the hosts of --hosts, and knows of an added host only from
// their disks. So a commit that includes an added host must include listed hosts that no one
// failure takes. Pure functions. tests/model/opening.pml checks the rule.
#pragma once

#include "base/settings.h"
#include "ledger/record/quorum.h"

namespace epocharray {

/// Those of --hosts at the ledger's opening, less those that are drained now.
MachineNames listed_hosts(const wire::LedgerRecord& record);

/// Whether a commit of these machines follows that rule. So a list of one host takes no added one,
/// and a list of one rack takes none of another rack.
bool can_be_found(const MachineList& machines, const wire::LedgerRecord& record);

/// Whether that still holds after the loss of any one of `groups`, which are places in `machines`.
bool can_be_found_without_any(const std::vector<std::vector<int>>& groups,
                              const MachineList& machines, const wire::LedgerRecord& record);

/// Removes from the new `members` the added hosts that bring no copy, and with which the others
/// would break the rule.
void leave_out_added_hosts_that_block(const wire::LedgerRecord& record,
                                      std::vector<wire::Member>& members);
/// For a joiner that would be removed so: why, and what the operator can do. Otherwise empty.
std::string why_added_host_must_wait(const wire::LedgerRecord& record, const Settings& joiner);

/// Sentences for the operator, on how the job can do with these machines alone.
std::string advice_to_list(const MachineList& machines);

}  // namespace epocharray
