// Decides, without any I/O, what the keeper's bulletin asks of one host. mending.h is the other
// side: what the keeper does to the list of members.
#pragma once

#include "hosts/host_list.h"
#include "hosts/ledger_memory.h"
#include "ledger/bulletin.h"

namespace epocharray {

struct MemberDuty {
  enum class Step {
    none,
    start_learner,  ///< In place of whatever member was here.
    erase_member,   ///< If there is one: it is not among the ledger's.
  };
  Step step = Step::none;
  /// To be remembered once the step is taken.
  LedgerMemory memory;
};

/// `bulletin` must be of the ledger that `memory` names.
MemberDuty duty_under(const Bulletin& bulletin, const HostList& hosts, LedgerMemory memory);

}  // namespace epocharray
