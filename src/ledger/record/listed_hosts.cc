#include "ledger/record/listed_hosts.h"

#include <fmt/format.h>

#include "ledger/record/drains.h"

namespace epocharray {
namespace {

bool are_in_one_rack(const MachineList& machines) { return group_by_rack(machines).size() <= 1; }

/// Those of `hosts` that have ever been in the store's jobs, with their racks.
MachineList known_among(MachineNames hosts, const wire::LedgerRecord& record) {
  MachineList machines;
  for (const wire::Identity& identity : record.identities()) {
    if (hosts.erase(identity.machine()) != 0) machines.Add()->set_rack(identity.rack());
  }
  return machines;
}

}  // namespace

MachineNames listed_hosts(const wire::LedgerRecord& record) {
  MachineNames listed(record.listed_hosts().begin(), record.listed_hosts().end());
  for (const std::string& host : record.once_drained_hosts()) {
    if (!is_drained_for_good(record, host)) listed.insert(host);
  }
  return listed;
}

bool can_be_found(const MachineList& machines, const wire::LedgerRecord& record) {
  const MachineNames listed = listed_hosts(record);
  MachineList present;
  for (const wire::Machine& machine : machines) {
    if (listed.contains(machine.name())) *present.Add() = machine;
  }
  if (listed.size() < 2 || present.size() == machines.size()) return true;
  return present.size() >= 2 && (!are_in_one_rack(present) || are_in_one_rack(machines) ||
                                 are_in_one_rack(known_among(listed, record)));
}

std::string advice_to_list(const MachineList& machines) {
  std::vector<std::string> names;
  for (const wire::Machine& machine : machines) names.push_back(machine.name());
  return fmt::format(
      "a later start would look for the store only on the hosts of --hosts. To rely on the added "
      "ones too, stop the job, and start it with --hosts {}",
      fmt::join(names, ","));
}

}  // namespace epocharray
