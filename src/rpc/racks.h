// Which machines may fail together. Copies, quorums and `status` all go by these lists.
#pragma once

#include <vector>

#include "rpc/wire/records.pb.h"

namespace epocharray {

using MachineList = google::protobuf::RepeatedPtrField<wire::Machine>;

/// The places in the list of each rack's machines.
std::vector<std::vector<int>> group_by_rack(const MachineList& machines);

/// A scheduler may give a job fifteen hosts in one rack and one in another, which would then hold a
/// copy of everything. So if the racks are that uneven, this forgets those that are only hints.
void drop_uneven_hints(MachineList& machines);

/// The machines that make the generation's commits: those of its members, less the leavers. They
/// are in the members' order, with the racks that count.
MachineList machines_of_members(const wire::LedgerRecord& record);
/// Whether those machines lie in one rack, and the last commit's did not.
bool is_down_to_one_rack(const wire::LedgerRecord& record);

}  // namespace epocharray
