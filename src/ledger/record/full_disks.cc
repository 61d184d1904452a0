#include "ledger/record/full_disks.h"

#include <algorithm>
#include <set>

#include "rpc/roster.h"

namespace epocharray {
namespace {

/// A worker that has filled so often gives up every copy for which another has room.
constexpr int kFillsToGiveUpAll = 2;
constexpr int kMostRetriesWithCopies = 3;
/// A machine that is left out comes back at later aborts, and may then fill again.
constexpr int kMostRetriesWithoutCopies = 8;
/// If more disks than these fill, they are probably all too small.
constexpr size_t kMostFullMachines = 8;

/// Whether the disks that have not filled could still keep two copies.
bool leaves_enough_disks(const wire::LedgerRecord& record) {
  const Roster roster(record);
  std::set<int> racks_with_room;
  for (const Roster::Member& member : roster.members()) {
    if (member.times_filled == 0) racks_with_room.insert(roster.rack_of(member.id));
  }
  std::set<std::string> full_machines;
  for (const uint32_t worker : record.filled_workers())
    full_machines.insert(roster.machine_name(WorkerId{static_cast<uint16_t>(worker)}));
  return roster.machines() >= 3 && racks_with_room.size() >= 2 &&
         full_machines.size() <= kMostFullMachines;
}

}  // namespace

std::optional<Cause> spare_full_disk(wire::LedgerRecord& record, const Cause& cause,
                                     WorkerId reporter) {
  const Cause::FullDisk& disk = cause.full_disk.value();
  const Roster roster(record);
  const auto neighbours = roster.members_on(roster.member(reporter).machine);
  const auto [least, most] = std::ranges::minmax(neighbours, {}, &Roster::Member::times_filled);
  // A quota is one worker's, until a second one on that machine fills, or sparing has not helped.
  const bool is_alone = disk.is_quota && most.times_filled < kFillsToGiveUpAll &&
                        most.times_filled == roster.member(reporter).times_filled;
  for (const Roster::Member& member : neighbours) {
    if (!is_alone || member.id == reporter) record.add_filled_workers(raw(member.id));
  }
  const bool is_relieved = least.times_filled > 0 && disk.others_take_its_copies;
  const int most_retries = is_relieved ? kMostRetriesWithoutCopies : kMostRetriesWithCopies;
  if (least.times_filled >= most_retries || !leaves_enough_disks(record)) return std::nullopt;
  // At its second error the machine is excluded. By then others have taken all of its copies.
  return Cause{.message = "a full disk is spared: " + cause.message,
               .origin = is_relieved ? Cause::Origin::worker : Cause::Origin::cluster};
}

}  // namespace epocharray
