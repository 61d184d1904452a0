#include "recovery/margin.h"

#include "ledger/record/quorum.h"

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
  MachineList members = machines_of_members(record);
  if (members.size() < 3) return Margin::nothing;
  if (!needs_quorums(record)) return Margin::pretend_machine;
  const bool is_by_members = epoch > record.commit_epoch() || record.commit_machines().empty();
  const Quorums quorums(is_by_members ? members : record.commit_machines());
  const std::vector<std::vector<int>> racks = group_by_rack(members);
  // A ledger that is lost is made again from the disks, but only once they have a commit.
  const bool keeps_a_ledger = epoch != 0 || can_spread_ledger(racks, members.size());
  if (racks.size() >= 3 && keeps_a_ledger && quorums.outlast_any_rack(members) &&
      std::ranges::any_of(members, [](const wire::Machine& each) { return !each.rack().empty(); }))
    return Margin::rack;
  for (wire::Machine& machine : members) machine.clear_rack();
  return quorums.outlast_any_rack(members) ? Margin::machine : Margin::nothing;
}

}  // namespace epocharray
