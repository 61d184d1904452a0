#include "rpc/racks.h"

#include <map>

namespace epocharray {

wire::Machine machine_of(const wire::Identity& identity) {
  wire::Machine machine;
  machine.set_name(identity.machine());
  machine.set_rack(identity.rack());
  machine.set_is_rack_a_hint(identity.is_rack_a_hint());
  return machine;
}

std::vector<std::vector<int>> group_by_rack(const MachineList& machines) {
  std::vector<std::vector<int>> racks;
  std::map<std::string_view, size_t> named;
  for (int place = 0; place < machines.size(); ++place) {
    const std::string& name = machines[place].rack();
    const size_t rack =
        name.empty() ? racks.size() : named.try_emplace(name, racks.size()).first->second;
    if (rack == racks.size()) racks.emplace_back();
    racks[rack].push_back(place);
  }
  return racks;
}

bool share_one_rack(const MachineList& machines) {
  return machines.size() > 1 && group_by_rack(machines).size() == 1;
}

MachineList with_counted_racks(MachineList machines, const wire::LedgerRecord& record) {
  for (wire::Machine& machine : machines) {
    if (machine.rack() == record.ignored_rack() ||
        (machine.is_rack_a_hint() && !record.counts_rack_hints()))
      machine.clear_rack();
  }
  return machines;
}

MachineList machines_of_members(const wire::LedgerRecord& record) {
  MachineList machines;
  for (const wire::Member& member : record.members()) {
    if (member.is_leaving()) continue;
    const wire::Identity& identity = record.identities().at(int(member.worker()) - 1);
    if (!machines.empty() && machines.rbegin()->name() == identity.machine()) continue;
    *machines.Add() = machine_of(identity);
  }
  return with_counted_racks(std::move(machines), record);
}

}  // namespace epocharray
