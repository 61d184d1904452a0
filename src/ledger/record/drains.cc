#include "ledger/record/drains.h"

#include <algorithm>

#include "ledger/record/listed_hosts.h"

namespace epocharray {
namespace {

using Drain = wire::Drain;
using Record = wire::LedgerRecord;

bool is_under_way(const Drain& drain) {
  return drain.state() == Drain::ASKED || drain.state() == Drain::MOVING;
}

bool has_moved(const Drain& drain) {
  return drain.state() == Drain::MOVED || drain.state() == Drain::DONE;
}

void refuse(Drain& drain, const std::string& why) {
  drain.set_state(Drain::REFUSED);
  drain.set_refusal(why);
}

template <class List, class Condition>
bool erase_from(List& list, Condition condition) {
  const int before = list.size();
  list.erase(std::remove_if(list.begin(), list.end(), condition), list.end());
  return list.size() != before;
}

/// Null if the members that are not being drained can keep a block's two copies apart.
template <class Members>
const char* why_too_few_would_stay(const Record& record, const Members& members) {
  std::set<std::string_view> counted;
  for (const Drain& drain : record.drains()) {
    if (drain.state() != Drain::REFUSED) counted.insert(drain.machine());
  }
  MachineList staying;
  for (const wire::Member& member : members) {
    const wire::Identity& identity = member_identity(record, member);
    if (counted.insert(identity.machine()).second) *staying.Add() = machine_of(identity);
  }
  if (staying.size() < 2)
    return "fewer than two machines would stay, and the store keeps two copies";
  return share_one_rack(with_counted_racks(std::move(staying), record))
             ? "only one rack would stay, and a block's two copies must lie in two"
             : nullptr;
}

/// Refuses the drain of a listed host that the record's members need, to be found later.
void keep_if_listed_and_needed(const Record& record, Drain& drain) {
  const MachineNames listed = listed_hosts(record);
  const auto is_listed = [&](const wire::Member& member) {
    return listed.contains(member_identity(record, member).machine());
  };
  if (!listed.contains(drain.machine()) || std::ranges::all_of(record.members(), is_listed)) return;
  Record after = record;
  for (wire::Member& member : *after.mutable_members()) {
    const Drain* its = find_drain(record, member_identity(record, member).machine());
    member.set_is_leaving(its != nullptr && its->state() != Drain::REFUSED);
  }
  if (can_be_found(machines_of_members(after), record)) return;
  refuse(drain,
         "too few of the listed hosts would stay: " + advice_to_list(machines_of_members(record)));
}

}  // namespace

const Drain* find_drain(const Record& record, std::string_view machine) {
  const auto found = std::ranges::find(record.drains(), machine, &Drain::machine);
  return found == record.drains().end() ? nullptr : &*found;
}

bool is_drained(const Record& record, std::string_view machine) {
  const Drain* drain = find_drain(record, machine);
  return drain != nullptr && has_moved(*drain);
}

bool is_drained_for_good(const Record& record, std::string_view machine) {
  return is_drained(record, machine) && find_drain(record, machine)->is_for_good();
}

std::set<std::string> drained_for_good(const Record& record) {
  std::set<std::string> machines;
  for (const Drain& drain : record.drains()) {
    if (has_moved(drain) && drain.is_for_good()) machines.insert(drain.machine());
  }
  return machines;
}

bool has_left(const Record& record, std::string_view machine) {
  const Drain* drain = find_drain(record, machine);
  return drain != nullptr && drain->is_for_good() && drain->state() == Drain::DONE;
}

bool drain_awaits_commit(const Record& record) {
  return std::ranges::any_of(record.drains(), is_under_way);
}

uint32_t expected_machines(const Record& record, const Settings& settings) {
  const int64_t gone = std::ranges::count_if(record.drains(), &Drain::is_listed);
  return uint32_t(std::max<int64_t>(1, settings.expected_machines - gone));
}

uint32_t expected_workers(const Record& record, const Settings& settings) {
  return uint32_t(uint64_t{settings.expected_workers} * expected_machines(record, settings) /
                  settings.expected_machines);
}

bool ask_to_drain(Record& record, const std::string& machine, Leave leave) {
  auto& drains = *record.mutable_drains();
  erase_from(drains, [&](const Drain& each) {
    return each.machine() == machine && each.state() == Drain::REFUSED;
  });
  if (const auto asked = std::ranges::find(drains, machine, &Drain::machine);
      asked != drains.end()) {
    if (asked->is_for_good() || leave == Leave::for_now) return false;
    asked->set_is_for_good(true);
    // No disk knows of a machine that has left for now. It takes a view change to tell them.
    if (has_moved(*asked)) asked->set_state(Drain::ASKED);
    return true;
  }
  Drain& drain = *drains.Add();
  drain.set_machine(machine);
  drain.set_is_for_good(leave == Leave::for_good);
  if (record.state() != Record::RUNNING) return true;
  if (const char* why = why_too_few_would_stay(record, record.members())) {
    refuse(drain, why);
  } else {
    keep_if_listed_and_needed(record, drain);
  }
  return true;
}

bool end_drain(Record& record, std::string_view machine) {
  return erase_from(*record.mutable_drains(), [&](const Drain& drain) {
    return drain.machine() == machine && !is_under_way(drain);
  });
}

bool confirm_drains(Record& record) {
  bool has_changed = false;
  for (Drain& drain : *record.mutable_drains()) {
    if (drain.state() != Drain::MOVED) continue;
    drain.set_state(Drain::DONE);
    has_changed = true;
  }
  return has_changed;
}

void apply_drains(Record& record, std::vector<wire::Member>& members) {
  auto& drains = *record.mutable_drains();
  if (drains.empty()) return;
  // Machines may have been lost since the drains were asked for. The latest give way first.
  for (auto drain = drains.rbegin(); drain != drains.rend(); ++drain) {
    const char* const why = why_too_few_would_stay(record, members);
    if (why == nullptr) break;
    if (is_under_way(*drain) || !drain->is_for_good()) refuse(*drain, why);
  }
  record.mutable_members()->Assign(members.begin(), members.end());
  for (auto drain = drains.rbegin(); drain != drains.rend(); ++drain) {
    if (is_under_way(*drain) || (has_moved(*drain) && !drain->is_for_good()))
      keep_if_listed_and_needed(record, *drain);
  }
  for (Drain& drain : drains) {
    if (drain.state() == Drain::ASKED) drain.set_state(Drain::MOVING);
  }
  std::erase_if(members, [&](const wire::Member& member) {
    return is_drained(record, member_identity(record, member).machine());
  });
  for (wire::Member& member : members) {
    const Drain* drain = find_drain(record, member_identity(record, member).machine());
    member.set_is_leaving(drain != nullptr && drain->state() == Drain::MOVING);
  }
  std::ranges::stable_partition(members, std::not_fn(&wire::Member::is_leaving));
}

void note_copies_moved(Record& record) {
  for (Drain& drain : *record.mutable_drains()) {
    if (drain.state() != Drain::MOVING) continue;
    drain.set_state(Drain::MOVED);
    if (!drain.is_for_good()) continue;
    // No opening will look for the store there.
    const auto is_it = [&](const std::string& host) { return host == drain.machine(); };
    if (erase_from(*record.mutable_listed_hosts(), is_it))
      record.add_once_drained_hosts(drain.machine());
  }
}

bool refuse_moving_drains(Record& record, const std::string& why) {
  bool was_any_moving = false;
  for (Drain& drain : *record.mutable_drains()) {
    if (drain.state() != Drain::MOVING) continue;
    refuse(drain, why);
    was_any_moving = true;
  }
  return was_any_moving;
}

void call_off_drains(Record& record, const std::string& why) {
  erase_from(*record.mutable_drains(), std::not_fn(&Drain::is_for_good));
  for (Drain& drain : *record.mutable_drains()) {
    if (is_under_way(drain)) refuse(drain, why);
  }
}

}  // namespace epocharray
