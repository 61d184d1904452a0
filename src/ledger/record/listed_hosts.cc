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

MachineList listed_among(const MachineList& machines, const MachineNames& listed) {
  MachineList present;
  for (const wire::Machine& machine : machines) {
    if (listed.contains(machine.name())) *present.Add() = machine;
  }
  return present;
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
  const MachineList present = listed_among(machines, listed);
  if (listed.size() < 2 || present.size() == machines.size()) return true;
  return present.size() >= 2 && (!are_in_one_rack(present) || are_in_one_rack(machines) ||
                                 are_in_one_rack(known_among(listed, record)));
}

bool can_be_found_without_any(const std::vector<std::vector<int>>& groups,
                              const MachineList& machines, const wire::LedgerRecord& record) {
  const MachineList present = listed_among(machines, listed_hosts(record));
  if (present.size() == machines.size() || group_by_rack(present).size() > 2) return true;
  return std::ranges::all_of(groups, [&](const std::vector<int>& lost) {
    MachineList left;
    for (int place = 0; place < machines.size(); ++place) {
      if (!std::ranges::binary_search(lost, place)) *left.Add() = machines[place];
    }
    return can_be_found(left, record);
  });
}

void leave_out_added_hosts_that_block(const wire::LedgerRecord& record,
                                      std::vector<wire::Member>& members) {
  const MachineNames listed = listed_hosts(record);
  MachineNames out;
  for (const wire::Member& member : members) out.insert(member_identity(record, member).machine());
  for (const wire::Member& member : members) {
    const std::string& machine = member_identity(record, member).machine();
    if (member.has_commit() || listed.contains(machine)) out.erase(machine);
  }
  if (out.empty()) return;

  wire::LedgerRecord trial = record;
  const auto is_out = [&](const wire::Member& member) {
    return out.contains(member_identity(record, member).machine());
  };
  const auto can_others_go_on = [&] {
    trial.clear_members();
    for (const wire::Member& member : members) {
      if (!is_out(member)) *trial.add_members() = member;
    }
    return why_no_quorum(trial).empty();
  };
  const MachineNames newcomers = std::exchange(out, {});
  if (can_others_go_on()) return;
  out = newcomers;
  if (!can_others_go_on()) return;
  for (const std::string& machine : newcomers) {
    out.erase(machine);
    if (!can_others_go_on()) out.insert(machine);
  }
  std::erase_if(members, is_out);
}

std::string why_added_host_must_wait(const wire::LedgerRecord& record, const Settings& joiner) {
  if (listed_hosts(record).contains(joiner.machine) || !why_no_quorum(record).empty()) return "";
  wire::LedgerRecord joined = record;
  wire::Identity& identity = *joined.add_identities();
  identity.set_machine(joiner.machine);
  identity.set_rack(joiner.rack);
  identity.set_is_rack_a_hint(joiner.is_rack_a_hint);
  if (std::ranges::count(machines_of_members(record), joiner.machine, &wire::Machine::name) == 0)
    joined.add_members()->set_worker(joined.identities_size());
  const MachineList machines = machines_of_members(joined);
  if (can_be_found(machines, record)) return "";
  return "this host joins once listed hosts are at work in two racks, since " +
         advice_to_list(machines);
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
