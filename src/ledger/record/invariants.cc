#include "ledger/record/invariants.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "ledger/record/drains.h"
#include "ledger/record/incarnation.h"
#include "ledger/record/quorum.h"

namespace epocharray {
namespace {

using Record = wire::LedgerRecord;

template <class List, class Name>
bool are_distinct(const List& list, Name name_of) {
  std::set<std::string_view> names;
  return std::ranges::all_of(
      list, [&](const auto& each) { return names.insert(std::invoke(name_of, each)).second; });
}

bool are_same_machines(const MachineList& one, const MachineList& other) {
  return std::ranges::equal(one, other, [](const wire::Machine& a, const wire::Machine& b) {
    return a.name() == b.name() && a.rack() == b.rack();
  });
}

/// Ranks, racks and quorums all rely on this order: a machine's members in a row, and leavers last.
void check_members(const Record& record) {
  EA_CHECK(!record.members().empty());
  EA_CHECK(std::ranges::is_partitioned(record.members(), std::not_fn(&wire::Member::is_leaving)));
  std::vector<bool> is_member(record.identities_size() + 1);
  std::set<std::string_view> machines;
  const std::string* previous = nullptr;
  for (const wire::Member& member : record.members()) {
    EA_CHECK(member.worker() != 0 && member.worker() < is_member.size());
    EA_CHECK(!is_member[member.worker()]);
    is_member[member.worker()] = true;
    const std::string& machine = member_identity(record, member).machine();
    if (previous != nullptr && *previous == machine) continue;
    previous = &machine;
    const bool is_first_of_machine = machines.insert(machine).second;
    EA_CHECK(is_first_of_machine && !is_drained(record, machine));
  }
  EA_CHECK(machines.size() == 1 || record.copies() == 2);
}

void check_commit(const Record& from, const Record& to) {
  // Only a running generation commits, and a program only one epoch at a time.
  EA_CHECK(from.state() == Record::RUNNING && to.commit_generation() == from.generation());
  EA_CHECK(to.commit_epoch() > from.commit_epoch());
  EA_CHECK(to.commit_epoch() == from.commit_epoch() + 1 || !to.has_job_committed());
  if (!needs_quorums(from)) return;
  EA_CHECK(are_same_machines(to.commit_machines(), machines_of_members(from)));
  // A generation's later commits follow one that the same members have made.
  const bool is_first = from.commit_generation() != from.generation();
  EA_CHECK(!is_first || !why_no_quorum(from).starts_with(kTooFewMachines));
}

void check_keeps_commit(const Record& from, const Record& to) {
  EA_CHECK(to.commit_generation() == from.commit_generation());
  EA_CHECK(to.map_digest() == from.map_digest());
  EA_CHECK(are_same_machines(to.commit_machines(), from.commit_machines()));
  EA_CHECK(to.old_lease_ms() >= from.old_lease_ms());  // Only a commit has waited for old leases.
}

}  // namespace

void check_record(const Record& record) {
  EA_CHECK(record.format() == kLedgerFormat && record.store() != 0);
  EA_CHECK(record.copies() == 1 || record.copies() == 2);
  EA_CHECK(record.commit_generation() <= record.generation());
  EA_CHECK(record.incarnation().base().epoch() <= record.commit_epoch());
  EA_CHECK(are_distinct(record.drains(), &wire::Drain::machine));
  EA_CHECK(record.state() != Record::ENDED || record.members().empty());
  if (record.state() != Record::RUNNING) return;
  check_members(record);
  EA_CHECK(record.lease_ms() != 0 && record.short_lease_ms() <= record.lease_ms());
}

void check_swap(const Record& from, const Record& to) {
  check_record(to);
  EA_CHECK(to.store() == from.store() && to.incarnation().id() == from.incarnation().id());
  EA_CHECK(to.incarnation().number() == from.incarnation().number());
  EA_CHECK(decode(to.incarnation().base()) == decode(from.incarnation().base()));
  EA_CHECK(to.block_bytes() == from.block_bytes() && to.copies() >= from.copies());
  EA_CHECK(to.generation() == from.generation() || to.generation() == from.generation() + 1);
  EA_CHECK(!changes_running_generation(from, to));

  // The disks name workers by their places among the identities.
  EA_CHECK(to.identities_size() >= from.identities_size());
  EA_CHECK(std::equal(from.identities().begin(), from.identities().end(), to.identities().begin(),
                      [](const auto& a, const auto& b) { return a.name() == b.name(); }));
  // The list of hosts is the opening's. A drain only moves a host to the second list.
  EA_CHECK(to.listed_hosts_size() + to.once_drained_hosts_size() ==
           from.listed_hosts_size() + from.once_drained_hosts_size());

  if (to.state() == Record::RUNNING && from.state() != Record::RUNNING) {
    EA_CHECK(are_distinct(to.identities(), &wire::Identity::name));
    EA_CHECK(author_of(to.incarnation(), to.commit_epoch() + 1) == to.members(0).process());
  }
  if (to.commit_epoch() == from.commit_epoch()) return check_keeps_commit(from, to);
  check_commit(from, to);
}

bool changes_running_generation(const Record& from, const Record& to) {
  if (from.state() != Record::RUNNING || to.generation() != from.generation()) return false;
  return to.state() != Record::RUNNING || to.run() != from.run() ||
         !std::ranges::equal(to.members(), from.members(), {}, &wire::Member::process,
                             &wire::Member::process);
}

}  // namespace epocharray
