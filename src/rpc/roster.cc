#include "rpc/roster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/malformed.h"
#include "rpc/racks.h"

namespace epocharray {
namespace {

// With its parent, a machine's first worker has 1 + 15 + 16 neighbours.
constexpr int kMaxNeighbours = 32;
constexpr int kFanOutWithinMachine = 15;
constexpr int kMaxFanOutAcrossMachines = 16;

constexpr int kPartners = 24;
constexpr int kMaxPartners = 32;

int depth_of_tree(int nodes, int fan_out) {
  int depth = 0;
  for (int last = nodes - 1; last > 0; last = (last - 1) / fan_out) ++depth;
  return depth;
}

/// The narrowest tree that is no deeper than the widest one. A parent sends to its children one
/// after another, so at the same depth a narrower tree is faster.
///
/// A wider tree is taken to save a third level, if the machines have few enough workers. Each level
/// has more inner nodes, and whichever of them is slow delays every round twice.
int fan_out_across(int machines, int most_workers) {
  const int widest = kMaxNeighbours - 1 - std::min(most_workers - 1, kFanOutWithinMachine);
  int depth = depth_of_tree(machines, kMaxFanOutAcrossMachines);
  if (depth > 2) depth = depth_of_tree(machines, widest);
  int fan_out = 1;
  while (depth_of_tree(machines, fan_out) > depth) ++fan_out;
  return fan_out;
}

}  // namespace

void Roster::check(const wire::LedgerRecord& record) {
  if (record.identities_size() >= UINT16_MAX) throw Malformed("list of identities");
  std::vector<bool> is_listed(record.identities_size() + 1);
  for (const wire::Member& member : record.members()) {
    if (member.worker() == 0 || member.worker() >= is_listed.size() || is_listed[member.worker()]) {
      throw Malformed("list of members");
    }
    is_listed[member.worker()] = true;
  }
}

Roster::Roster(const wire::LedgerRecord& record)
    : identities_(record.identities().begin(), record.identities().end()),
      ranks_(identities_.size() + 1, -1) {
  check(record);
  for (const wire::Member& member : record.members()) {
    const WorkerId id{static_cast<uint16_t>(member.worker())};
    if (members_.empty() || machine_name(id) != machine_name(members_.back().id)) {
      machine_starts_.push_back(size());
    }
    ranks_[raw(id)] = size();
    members_.push_back({id, static_cast<int>(machine_starts_.size()) - 1, member.address(),
                        member.process(), member.has_commit(), member.shared_memory(),
                        static_cast<int>(std::ranges::count(record.filled_workers(), raw(id)))});
    if (!member.is_leaving()) stayers_ = size();
  }
  machine_starts_.push_back(size());
  size_t most_workers = 1;
  for (int machine = 0; machine < machines(); ++machine)
    most_workers = std::max(most_workers, members_on(machine).size());
  fan_out_across_machines_ = fan_out_across(machines(), static_cast<int>(most_workers));
  lay_out_racks(record);
}

void Roster::lay_out_racks(const wire::LedgerRecord& record) {
  const MachineList staying = machines_of_members(record);
  racks_ = group_by_rack(staying);
  if (racks() == 1) racks_.clear();
  for (int machine = racks_.empty() ? 0 : staying.size(); machine < machines(); ++machine)
    racks_.push_back({machine});
  rack_of_machine_.resize(machines());
  machine_starts_by_rack_.resize(machines());
  rack_starts_.push_back(0);
  for (int rack = 0; rack < racks(); ++rack) {
    for (const int machine : racks_[rack]) {
      rack_of_machine_[machine] = rack;
      machine_starts_by_rack_[machine] = static_cast<int>(by_rack_.size());
      for (const Member& member : members_on(machine)) by_rack_.push_back(member.id);
    }
    rack_starts_.push_back(static_cast<int>(by_rack_.size()));
    if (racks_[rack].size() > 1 && 2 * workers_in_rack(rack) >= stayers_) rack_with_half_ = rack;
  }
}

bool Roster::same_host(WorkerId a, WorkerId b) const {
  const auto host_of = [&](WorkerId id) {
    const std::string_view address = member(id).address;
    return address.substr(0, address.rfind(':'));
  };
  return same_machine(a, b) || host_of(a) == host_of(b);
}

std::string Roster::describe(WorkerId id) const {
  if (id == WorkerId::none || raw(id) > identities_.size()) return "an unknown worker";
  return fmt::format("worker {} on machine {}", identities_[raw(id) - 1].name(), machine_name(id));
}

std::optional<WorkerId> Roster::parent(WorkerId id) const {
  const int machine = member(id).machine;
  const int first = machine_starts_[machine];
  const int place = rank_of(id) - first;
  if (place > 0) return members_[first + (place - 1) / kFanOutWithinMachine].id;
  if (machine > 0) return members_[machine_starts_[(machine - 1) / fan_out_across_machines_]].id;
  return std::nullopt;
}

std::vector<WorkerId> Roster::children(WorkerId id) const {
  std::vector<WorkerId> children;
  for (const Member& other : members_) {
    if (parent(other.id) == id) children.push_back(other.id);
  }
  return children;
}

std::vector<WorkerId> Roster::partners(WorkerId id) const {
  if (is_leaving(id)) return {};
  const int rack = rack_of(id);
  // The backups of a rack with half of the workers give the others their share already.
  const bool is_confined = rack_with_half_.value_or(rack) != rack;
  const int first = rack_starts_[is_confined ? *rack_with_half_ : rack + 1];
  const int elsewhere =
      is_confined ? workers_in_rack(*rack_with_half_) : stayers_ - workers_in_rack(rack);
  const int count = elsewhere <= kMaxPartners ? elsewhere : kPartners;
  // Take even steps through the other racks' workers, shifted by this worker's index in its own
  // rack, so that every worker is the partner of about equally many.
  const int place =
      machine_starts_by_rack_[member(id).machine] - rack_starts_[rack] + place_on_machine(id);
  std::vector<WorkerId> partners;
  for (int step = 0; step < count; ++step) {
    const int offset = (place + step * elsewhere / count) % elsewhere;
    partners.push_back(by_rack_[(first + offset) % stayers_]);
  }
  return partners;
}

std::vector<int> Roster::machines_to_ask(int machine) const {
  const int own = rack_of_machine_[machine];
  const size_t place = std::ranges::find(racks_[own], machine) - racks_[own].begin();
  std::vector<int> others;
  for (size_t round = 0; std::ssize(others) + 1 < machines(); ++round) {
    for (int step = 1; step <= racks(); ++step) {
      const std::vector<int>& rack = racks_[(own + step) % racks()];
      const int other = rack[(place + round) % rack.size()];
      if (round < rack.size() && other != machine) others.push_back(other);
    }
  }
  return others;
}

std::vector<bool> Roster::partner_machines(int machine) const {
  std::vector<bool> is_partner(machines());
  for (const Member& owner : members_) {
    for (const WorkerId backup : partners(owner.id)) {
      if (owner.machine == machine) is_partner[member(backup).machine] = true;
      if (member(backup).machine == machine) is_partner[owner.machine] = true;
    }
  }
  return is_partner;
}

}  // namespace epocharray
