// What the members that stay do for a drain (ledger/record/drains.h), besides the Repairer's
// copies.
#pragma once

#include "cluster/metadata/durable_state.h"
#include "cluster/ownership/layout.h"
#include "ledger/record/ledger_client.h"

namespace epocharray {

/// Throws OutOfDisk if the leavers' copies that the layout gives this worker would leave it no room
/// for an epoch like the last. `free_bytes` is what blocks may still take of the machine's disk.
/// It comes before any copy is made, since only a commit could free that copy again.
void check_room_for_drain(const Layout& layout, DurableState& durable_state, WorkerId self,
                          uint64_t quota_bytes, uint64_t free_bytes);

/// The same question before there is a layout: whether this worker could take an even share of some
/// other machine's copies.
bool has_room_without_a_machine(const Roster& roster, DurableState& durable_state, WorkerId self,
                                uint64_t quota_bytes, uint64_t free_bytes);

/// For the root, once all members of `generation` have caught up.
Task<> confirm_drains(LedgerClient& ledger, Generation generation);

}  // namespace epocharray
