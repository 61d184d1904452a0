// Which machines may fail together. Copies, quorums and `status` all go by these lists.
#pragma once

#include <vector>

#include "rpc/wire/records.pb.h"

namespace epocharray {

using MachineList = google::protobuf::RepeatedPtrField<wire::Machine>;

wire::Machine machine_of(const wire::Identity& identity);

/// The places in the list of each rack's machines.
std::vector<std::vector<int>> group_by_rack(const MachineList& machines);

/// Whether there are several machines, and one rack has them all.
bool share_one_rack(const MachineList& machines);

/// Clears the racks that do not count in the record's job. Those machines are racks by themselves.
MachineList with_counted_racks(MachineList machines, const wire::LedgerRecord& record);

/// The machines that make the generation's commits: those of its members, less the leavers. They
/// are in the members' order, with the racks that count.
MachineList machines_of_members(const wire::LedgerRecord& record);

}  // namespace epocharray
