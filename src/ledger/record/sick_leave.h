// How the ledger's record keeps a sick machine out of the job. Pure functions.
//
// The machine is alive, so leaving it out is a choice, and must never cost more than time. It stays
// in, or is taken back, if the job needs its copies, its vote or its space.
#pragma once

#include "base/settings.h"
#include "ledger/record/ledger_record.h"

namespace epocharray {

/// "link", "disk" or "processor".
const char* name_of(wire::Sickness::Part part);
/// For the log: what is wrong with the machine, and that it is taken out for that.
std::string describe(const wire::Sickness& sickness);
std::string describe_leave(const wire::Sickness& sickness);

/// Null unless the machine is out.
const wire::SickLeave* find_sick_leave(const wire::LedgerRecord& record, std::string_view machine);

/// A drain aborts nothing, but takes two commits. An abort starts a view change at once.
enum class Removal { drain, abort };
/// All members must have caught up, and for an abort the others must have all of their copies.
/// Returns false, and changes nothing, if the job can't spare the machine, or has asked already.
bool begin_sick_leave(wire::LedgerRecord& record, const wire::Sickness& sickness, Removal removal,
                      const Settings& settings);

/// Removes from the new `members` those of the machines that are out. It ends the leave of any that
/// the others need. The record still lists the old members.
void leave_out_sick(wire::LedgerRecord& record, std::vector<wire::Member>& members);

/// Whether the machines that are out are a good part of the job's.
bool misses_room_of_sick(const wire::LedgerRecord& record);

/// The workers then ask to join, as any others do. Each returns whether the record has changed.
bool end_sick_leave(wire::LedgerRecord& record, std::string_view machine);
bool end_all_sick_leaves(wire::LedgerRecord& record);
/// The same, and those machines are never taken out again. The view change waits for their workers.
bool recall_sick_for_good(wire::LedgerRecord& record);

}  // namespace epocharray
