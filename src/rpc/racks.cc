#include "rpc/racks.h"

#include <algorithm>
#include <map>
#include <set>

namespace epocharray {
namespace {

/// The other racks' machines then hold a quarter more than an even share.
constexpr double kLargestShareOfAHintedRack = 0.6;

bool are_too_uneven(const MachineList& machines) {
  const std::vector<std::vector<int>> racks = group_by_rack(machines);
  const size_t fullest = std::ranges::max(racks, {}, [](auto& rack) { return rack.size(); }).size();
  // Two machines that are racks by themselves are then a quorum, so after a reboot the store would
  // not open without either of them.
  const bool hangs_on_two = racks.size() == 3 && fullest > 1 && machines.size() - fullest == 2;
  return hangs_on_two || double(fullest) / machines.size() > kLargestShareOfAHintedRack;
}

}  // namespace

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

void drop_uneven_hints(MachineList& machines) {
  if (std::ranges::none_of(machines, &wire::Machine::is_rack_a_hint) || !are_too_uneven(machines))
    return;
  for (wire::Machine& machine : machines) {
    if (machine.is_rack_a_hint()) machine.clear_rack();
  }
}

MachineList machines_of_members(const wire::LedgerRecord& record) {
  MachineList machines;
  for (const wire::Member& member : record.members()) {
    if (member.is_leaving()) continue;
    const wire::Identity& identity = record.identities().at(int(member.worker()) - 1);
    if (!machines.empty() && machines.rbegin()->name() == identity.machine()) continue;
    wire::Machine& machine = *machines.Add();
    machine.set_name(identity.machine());
    machine.set_rack(identity.rack());
    machine.set_is_rack_a_hint(identity.is_rack_a_hint());
  }
  drop_uneven_hints(machines);
  return machines;
}

bool is_down_to_one_rack(const wire::LedgerRecord& record) {
  std::set<std::string_view> racks;
  for (const wire::Member& member : record.members()) {
    if (!member.is_leaving()) racks.insert(record.identities().at(int(member.worker()) - 1).rack());
  }
  if (racks.size() != 1 || racks.contains("")) return false;
  const auto before =
      std::ranges::count(record.commit_machines(), *racks.begin(), &wire::Machine::rack);
  return before > 0 && before < record.commit_machines_size();
}

}  // namespace epocharray
