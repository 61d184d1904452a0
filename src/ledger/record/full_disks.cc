#include "ledger/record/full_disks.h"

#include <algorithm>
#include <set>

#include "rpc/roster.h"

namespace epocharray {
namespace {

/// By then the worker has given up every copy for which another had room.
constexpr int kMostRetriesForOneDisk = 3;
constexpr int kMostRetries = 8;

}  // namespace

bool spare_full_disk(wire::LedgerRecord& record, WorkerId worker) {
  record.add_filled_workers(raw(worker));
  const Roster roster(record);
  std::set<int> racks_with_room;
  int filled = 0;
  for (const Roster::Member& member : roster.members()) {
    if (member.times_filled > 0) {
      ++filled;
    } else {
      racks_with_room.insert(roster.rack_of(member.id));
    }
  }
  return roster.machines() >= 3 && racks_with_room.size() >= 2 && 3 * filled <= roster.size() &&
         std::ranges::count(record.filled_workers(), raw(worker)) <= kMostRetriesForOneDisk &&
         record.filled_workers_size() <= kMostRetries;
}

}  // namespace epocharray
