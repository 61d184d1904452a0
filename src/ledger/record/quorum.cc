#include "ledger/record/quorum.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/record/ledger_record.h"
#include "ledger/record/listed_hosts.h"

namespace epocharray {
namespace {

constexpr size_t kFewestRacks = 3;

MachineNames in_both(const MachineNames& one, const MachineNames& other) {
  MachineNames both;
  std::ranges::set_intersection(one, other, std::inserter(both, both.end()));
  return both;
}

/// A machine that is left out looks for later commits only on the hosts that it knows of. Two
/// members must be among those, since one may lose its disk. Added hosts may have other lists.
bool are_known_to_the_absent(const MachineNames& members, const Quorums& commit,
                             const wire::LedgerRecord& record) {
  const MachineNames listed(record.listed_hosts().begin(), record.listed_hosts().end());
  const bool has_listed_machine =
      std::ranges::any_of(listed, [&](const std::string& host) { return commit.contains(host); });
  return std::ranges::count_if(members, [&](const std::string& machine) {
           return commit.contains(machine) || (has_listed_machine && listed.contains(machine));
         }) >= 2;
}

std::string why_too_few_are_listed(const wire::LedgerRecord& record) {
  const MachineList machines = machines_of_members(record);
  if (can_be_found(machines, record)) return "";
  MachineNames absent = listed_hosts(record);
  for (const wire::Machine& machine : machines) absent.erase(machine.name());
  return fmt::format(
      "{}{}{} (added hosts work only beside two listed ones in two racks, which may be empty, "
      "since "
      "{})",
      kTooFewListedHosts, absent.empty() ? "" : " without ", fmt::join(absent, ", "),
      advice_to_list(machines));
}

struct Attendance {
  MachineNames members, holders, marked;
};

Attendance attendance_of(const wire::LedgerRecord& record) {
  // An opening counts as a commit of its witnesses, whatever their disks had.
  const bool follows_opening = record.commit_epoch() == record.incarnation().base().epoch();
  MachineNames members, holders, marked;
  for (const wire::Member& member : record.members()) {
    const std::string& machine = member_identity(record, member).machine();
    members.insert(machine);
    if (follows_opening ? member.has_opening() : member.has_commit()) holders.insert(machine);
    if (member.is_marked()) marked.insert(machine);
  }
  return {members, holders, marked};
}

}  // namespace

Quorums::Quorums(const MachineList& machines) {
  const bool counts_racks = group_by_rack(machines).size() >= kFewestRacks;
  for (const wire::Machine& machine : machines)
    rack_of_[machine.name()] = counts_racks ? machine.rack() : "";
}

MachineNames Quorums::without(const MachineNames& present) const {
  MachineNames absent;
  for (const auto& [machine, rack] : rack_of_) {
    if (!present.contains(machine)) absent.insert(absent.end(), machine);
  }
  return absent;
}

MachineNames Quorums::among(const MachineNames& machines) const {
  MachineNames own = machines;
  std::erase_if(own, [this](const std::string& machine) { return !contains(machine); });
  return own;
}

size_t Quorums::count_outside_fullest_rack(const MachineNames& machines) const {
  std::map<std::string_view, size_t> in_rack;
  size_t fullest = machines.empty() ? 0 : 1;
  for (const std::string& machine : machines) {
    const auto found = rack_of_.find(machine);
    if (found != rack_of_.end() && !found->second.empty())
      fullest = std::max(fullest, ++in_rack[found->second]);
  }
  return machines.size() - fullest;
}

bool Quorums::is_one_rack(const MachineNames& machines) const {
  return count_outside_fullest_rack(machines) == 0;
}

/// Whichever rack is absent, two of them remain, and one of those has a sound disk.
bool Quorums::is_sturdy(const MachineNames& machines) const {
  return count_outside_fullest_rack(among(machines)) >= 2;
}

bool Quorums::is_all_but_one_rack(const MachineNames& machines) const {
  return !among(machines).empty() && is_one_rack(without(machines));
}

bool Quorums::is_quorum(const MachineNames& holders, const MachineNames& marked) const {
  return is_sturdy(holders) || is_all_but_one_rack(in_both(holders, marked));
}

/// No mark survives a reboot. But if none of the commit's machines has left the job, then all
/// witnesses of an opening would have had to forget it.
bool Quorums::may_go_on(const MachineNames& members, const MachineNames& holders,
                        const MachineNames& marked) const {
  return is_quorum(holders, marked) || (without(members).empty() && is_all_but_one_rack(holders));
}

bool Quorums::outlast_any_rack(const MachineList& members) const {
  MachineNames all;
  for (const wire::Machine& machine : members) all.insert(machine.name());
  const size_t spare = count_outside_fullest_rack(among(all));
  return std::ranges::all_of(group_by_rack(members), [&](const std::vector<int>& rack) {
    if (spare >= rack.size() + 2) return true;  // Spares hundreds of small racks the work below.
    MachineNames left = all;
    for (const int place : rack) left.erase(members[place].name());
    return left.size() >= 2 && is_quorum(left, left);
  });
}

bool Quorums::may_open(const Answers& answers) const {
  const MachineNames absent = without(answers.witnesses);
  if (!is_one_rack(absent)) return false;
  // If the absent machines have lost their disks, no other disk has been put back.
  const bool are_all_sound = !absent.empty() && std::ranges::includes(answers.empty, absent);
  if (is_sturdy(answers.witnesses) ||
      !is_one_rack(among(are_all_sound ? answers.witnesses : answers.marked)))
    return true;
  if (absent.empty()) return answers.are_complete;
  // Nobody can contradict a lone witness, so only its mark shows that its commit is the last.
  return answers.are_complete && is_one_rack(answers.empty) && !among(answers.marked).empty();
}

std::string why_no_quorum(const wire::LedgerRecord& record) {
  if (!needs_quorums(record)) return "";
  if (const MachineList machines = machines_of_members(record); share_one_rack(machines))
    return fmt::format("{}, but only hosts of rack {} are here", kTooFewRacks, machines[0].rack());
  if (record.commit_machines().empty()) return why_too_few_are_listed(record);
  const auto [members, holders, marked] = attendance_of(record);
  const Quorums quorums(record.commit_machines());
  if (!quorums.may_go_on(members, holders, marked))
    return fmt::format("{} without {}", kTooFewMachines, fmt::join(quorums.without(holders), ", "));
  const MachineNames absent = quorums.without(members);
  if (absent.empty() || are_known_to_the_absent(members, quorums, record))
    return why_too_few_are_listed(record);
  return fmt::format(
      "{} without {} (an added host replaces it only in a new start, with --rebuild-ledger and a "
      "new --hosts)",
      kTooFewMachines, fmt::join(absent, ", "));
}

}  // namespace epocharray
