#include "ledger/record/sick_leave.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/record/drains.h"
#include "ledger/record/quorum.h"
#include "ledger/record/transitions.h"

namespace epocharray {
namespace {

using Members = std::vector<wire::Member>;

/// Each try aborts the epoch, so a machine that is needed again and again is borne until a commit.
constexpr uint32_t kMostTriesPerEpoch = 2;
constexpr int kMembersForOneMissed = 8;

Members without(Members members, const wire::LedgerRecord& record, std::string_view machine) {
  std::erase_if(members, [&](const wire::Member& member) {
    return member_identity(record, member).machine() == machine;
  });
  return members;
}

/// Two racks keep a block's copies apart, and three keep a quorum without one of them.
bool have_enough_racks(const MachineList& staying, const MachineList& all) {
  const int racks = static_cast<int>(group_by_rack(all).size());
  return racks == all.size() || std::ssize(group_by_rack(staying)) >= std::min(racks, 3);
}

/// Whether `staying` can keep two copies as far apart as `all` can, and are a quorum.
bool can_go_on(const Members& staying, const Members& all, wire::LedgerRecord record) {
  record.mutable_members()->Assign(all.begin(), all.end());
  const MachineList before = machines_of_members(record);
  record.mutable_members()->Assign(staying.begin(), staying.end());
  const MachineList after = machines_of_members(record);
  return after.size() >= 2 && have_enough_racks(after, before) && why_no_quorum(record).empty();
}

/// Whether `members` have all the copies that the record's members on other machines have.
bool keep_their_copies(const Members& members, const wire::LedgerRecord& record,
                       std::string_view machine) {
  std::set<uint32_t> with_commit;
  for (const wire::Member& member : members) {
    if (member.has_commit()) with_commit.insert(member.worker());
  }
  return std::ranges::all_of(record.members(), [&](const wire::Member& member) {
    return with_commit.contains(member.worker()) ||
           member_identity(record, member).machine() == machine;
  });
}

/// One machine may always go. A further one must wait for a commit, which shows that the copies of
/// the last were rebuilt, and must leave three quarters of the job. A machine whose leave has
/// ended is still away until the next commit admits it.
bool are_too_many_out(const wire::LedgerRecord& record, const Settings& settings) {
  const MachineList members = machines_of_members(record);
  const auto staying = static_cast<uint32_t>(members.size()) - 1;
  return drain_awaits_commit(record) ||
         std::ranges::any_of(record.sick_leaves(), [&](const wire::SickLeave& leave) {
           const bool is_away =
               std::ranges::count(members, leave.sickness().machine(), &wire::Machine::name) == 0;
           return (leave.is_out() && leave.epoch() == record.commit_epoch()) ||
                  ((leave.is_out() || is_away) &&
                   4 * staying < 3 * expected_machines(record, settings));
         });
}

/// From here on it is the leave that keeps the machine out. An operator's drain stays.
void take_over_from_drain(wire::LedgerRecord& record, wire::SickLeave& leave) {
  auto& drains = *record.mutable_drains();
  const auto drain = std::ranges::find(drains, leave.sickness().machine(), &wire::Drain::machine);
  if (drain != drains.end() && !drain->is_for_good()) drains.erase(drain);
  leave.set_is_draining(false);
  leave.set_is_out(true);
}

void follow_drain(wire::LedgerRecord& record, wire::SickLeave& leave) {
  const std::string& machine = leave.sickness().machine();
  if (is_drained(record, machine)) return take_over_from_drain(record, leave);
  const wire::Drain* drain = find_drain(record, machine);
  leave.set_is_draining(drain != nullptr && drain->state() != wire::Drain::REFUSED);
}

wire::SickLeave* find_any(wire::LedgerRecord& record, std::string_view machine) {
  for (wire::SickLeave& leave : *record.mutable_sick_leaves()) {
    if (leave.sickness().machine() == machine) return &leave;
  }
  return nullptr;
}

}  // namespace

const char* name_of(wire::Sickness::Part part) {
  return part == wire::Sickness::LINK   ? "link"
         : part == wire::Sickness::DISK ? "disk"
                                        : "processor";
}

std::string describe(const wire::Sickness& sickness) {
  return fmt::format("machine {} is sick: its {} is {:.0f} times as slow as the others'{}",
                     sickness.machine(), name_of(sickness.part()), sickness.slowdown(),
                     sickness.part() == wire::Sickness::LINK ? ", or loses packets" : "");
}

std::string describe_leave(const wire::Sickness& sickness) {
  return describe(sickness) + "; the job goes on without it, and tries it again later";
}

const wire::SickLeave* find_sick_leave(const wire::LedgerRecord& record, std::string_view machine) {
  for (const wire::SickLeave& leave : record.sick_leaves()) {
    if (leave.is_out() && leave.sickness().machine() == machine) return &leave;
  }
  return nullptr;
}

bool begin_sick_leave(wire::LedgerRecord& record, const wire::Sickness& sickness, Removal removal,
                      const Settings& settings) {
  const std::string& machine = sickness.machine();
  const Members all(record.members().begin(), record.members().end());
  Members others = without(all, record, machine);
  // As they will register, now that they have caught up.
  for (wire::Member& member : others) {
    member.set_has_commit(true);
    member.set_has_opening(true);
    member.set_is_marked(true);
  }
  if (!can_go_on(others, all, record)) return false;

  wire::SickLeave* leave = find_any(record, machine);
  if (leave == nullptr || !leave->is_draining()) {
    const bool is_retry = leave != nullptr && leave->epoch() == record.commit_epoch();
    if (are_too_many_out(record, settings) || find_drain(record, machine) != nullptr ||
        (leave != nullptr && leave->is_needed()) ||
        (is_retry && leave->times_in_epoch() >= kMostTriesPerEpoch)) {
      return false;
    }
    if (leave == nullptr) leave = record.add_sick_leaves();
    leave->set_times(leave->times() + 1);
    leave->set_times_in_epoch(is_retry ? leave->times_in_epoch() + 1 : 1);
  } else if (removal == Removal::drain) {
    return false;
  }
  *leave->mutable_sickness() = sickness;
  leave->set_epoch(record.commit_epoch());
  if (removal == Removal::drain) {
    leave->set_is_draining(true);
    ask_to_drain(record, machine, Leave::for_now);
  } else {
    take_over_from_drain(record, *leave);
    start_view_change(record, {ErrorKind::epoch_aborted, describe_leave(sickness)});
  }
  return true;
}

void leave_out_sick(wire::LedgerRecord& record, Members& members) {
  for (wire::SickLeave& leave : *record.mutable_sick_leaves()) {
    if (leave.is_draining()) follow_drain(record, leave);
    if (!leave.is_out()) continue;
    const std::string& machine = leave.sickness().machine();
    Members others = without(members, record, machine);
    // Until the next commit the machine may have the only other copy of what a lost worker had.
    const bool needs_copies =
        leave.epoch() == record.commit_epoch() && !keep_their_copies(others, record, machine);
    if (needs_copies || !can_go_on(others, members, record)) {
      end_sick_leave(record, machine);
    } else {
      members = std::move(others);
    }
  }
}

bool misses_room_of_sick(const wire::LedgerRecord& record) {
  const auto out = std::ranges::count_if(record.sick_leaves(), &wire::SickLeave::is_out);
  return out > 0 && kMembersForOneMissed * out >= machines_of_members(record).size();
}

bool end_sick_leave(wire::LedgerRecord& record, std::string_view machine) {
  if (find_sick_leave(record, machine) == nullptr) return false;
  find_any(record, machine)->set_is_out(false);
  return true;
}

bool end_all_sick_leaves(wire::LedgerRecord& record) {
  bool has_changed = false;
  for (const wire::SickLeave& leave : record.sick_leaves())
    has_changed |= end_sick_leave(record, leave.sickness().machine());
  return has_changed;
}

bool recall_sick_for_good(wire::LedgerRecord& record) {
  for (const wire::Identity& worker : record.identities()) {
    if (find_sick_leave(record, worker.machine()) != nullptr &&
        std::ranges::count(record.waiting(), worker.name()) == 0)
      record.add_waiting(worker.name());
  }
  for (wire::SickLeave& leave : *record.mutable_sick_leaves()) {
    if (leave.is_out()) leave.set_is_needed(true);
  }
  return end_all_sick_leaves(record);
}

}  // namespace epocharray
