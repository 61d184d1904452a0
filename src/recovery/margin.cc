#include "recovery/margin.h"

#include "ledger/record/listed_hosts.h"

namespace epocharray {
namespace {

/// Whether etcd's five members, or one on each host, can lie so that no rack has half of them.
bool can_spread_ledger(const std::vector<std::vector<int>>& racks, size_t machines) {
  size_t places = 0;
  for (const std::vector<int>& rack : racks) places += std::min<size_t>(rack.size(), 2);
  return places >= 5 || racks.size() == machines;
}

}  // namespace

Margin margin_of(const wire::LedgerRecord& record, uint64_t epoch) {
  const MachineList members = machines_of_members(record);
  if (members.size() < 3) return Margin::nothing;
  if (!needs_quorums(record)) return Margin::pretend_machine;
  const bool is_by_members = epoch > record.commit_epoch() || record.commit_machines().empty();
  const Quorums quorums(is_by_members ? members : record.commit_machines());
  const std::vector<std::vector<int>> racks = group_by_rack(members);
  // A ledger that is lost is made again from the disks, but only once they have a commit.
  const bool keeps_a_ledger = epoch != 0 || can_spread_ledger(racks, members.size());
  if (racks.size() >= 3 && keeps_a_ledger && quorums.outlast_any_rack(members) &&
      can_be_found_without_any(racks, members, record) &&
      std::ranges::any_of(members, [](const wire::Machine& each) { return !each.rack().empty(); }))
    return Margin::rack;
  const auto is_single = [](const std::vector<int>& rack) { return rack.size() == 1; };
  if (racks.size() == 2 && std::ranges::any_of(racks, is_single)) return Margin::nothing;
  MachineList singles = members;
  for (wire::Machine& machine : singles) machine.clear_rack();
  const bool outlasts_machine = quorums.outlast_any_rack(singles) &&
                                can_be_found_without_any(group_by_rack(singles), members, record);
  return outlasts_machine ? Margin::machine : Margin::nothing;
}

}  // namespace epocharray
