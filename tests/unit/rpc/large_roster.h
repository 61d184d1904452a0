#pragma once

#include "rpc/roster.h"

namespace epocharray {

/// One worker on each machine. The worker of rank N has the id N + 1.
inline Roster roster_of_machines(int machines) {
  wire::LedgerRecord record;
  for (int rank = 0; rank < machines; ++rank) {
    record.add_identities()->set_machine(std::to_string(rank));
    record.add_members()->set_worker(rank + 1);
  }
  return Roster(record);
}

}  // namespace epocharray
