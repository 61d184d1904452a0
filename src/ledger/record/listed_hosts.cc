#include "ledger/record/listed_hosts.h"

#include <fmt/format.h>

#include "ledger/record/drains.h"

namespace epocharray {
namespace {

bool are_in_one_rack(const MachineList& machines) { return group_by_rack(machines).size() <= 1; }

/// A job does without racks if all listed hosts name the same one. They still fail together.
MachineList with_ignored_rack(MachineList machines, const wire::LedgerRecord& record) {
  MachineNames in_it;
  for (const wire::Identity& identity : record.identities()) {
    if (identity.rack() == record.ignored_rack() && !identity.is_rack_a_hint())
      in_it.insert(identity.machine());
  }
  for (wire::Machine& machine : machines) {
    if (in_it.contains(machine.name())) machine.set_rack(record.ignored_rack());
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
  const MachineList present = listed_among(machines, listed_hosts(record));
  if (present.size() == machines.size()) return true;
  // If all machines lie in one rack, its loss leaves no store to find.
  return present.size() >= 2 && (!are_in_one_rack(with_ignored_rack(present, record)) ||
                                 are_in_one_rack(with_ignored_rack(machines, record)));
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
    const bool may_have_copies = member.has_commit() && record.commit_epoch() != 0;
    if (may_have_copies || listed.contains(machine)) out.erase(machine);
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
    return !trial.members().empty() && why_no_quorum(trial).empty();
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
  if (!needs_quorums(record) || listed_hosts(record).contains(joiner.machine) ||
      !why_no_quorum(record).empty())
    return "";
  wire::LedgerRecord joined = record;
  wire::Identity& identity = *joined.add_identities();
  identity.set_machine(joiner.machine);
  identity.set_rack(joiner.rack);
  identity.set_is_rack_a_hint(joiner.is_rack_a_hint);
  if (std::ranges::count(machines_of_members(record), joiner.machine, &wire::Machine::name) == 0)
    joined.add_members()->set_worker(joined.identities_size());
  const MachineList machines = machines_of_members(joined);
  if (can_be_found(machines, joined)) return "";
  return "this host joins once listed hosts are at work on two machines, in two racks, since " +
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
