// How the ledger's record takes machines out of a job without an abort. Pure functions.
//
//     ASKED    the next commit starts a view change
//     MOVING   the machine's workers are *leavers*: members that serve their copies, and get none
//     MOVED    that generation has committed, on the other machines alone. View changes leave it
//     out DONE     a later generation has put that commit, and the machine's name, on all of its
//     disks
//
// A drain that is ASKED or MOVING may be REFUSED. The machine then has all that it had.
#pragma once

#include <set>

#include "ledger/record/ledger_record.h"

namespace epocharray {

/// A machine that leaves for now stays in the job's list of hosts, and its workers wait. They are
/// taken back if the job would otherwise have one machine.
enum class Leave { for_now, for_good };

/// Null if there is none.
const wire::Drain* find_drain(const wire::LedgerRecord& record, std::string_view machine);
/// Whether it is MOVED or DONE.
bool is_drained(const wire::LedgerRecord& record, std::string_view machine);
bool is_drained_for_good(const wire::LedgerRecord& record, std::string_view machine);
std::set<std::string> drained_for_good(const wire::LedgerRecord& record);
/// Whether it is DONE for good, so that nothing needs the machine's workers or their disks.
bool has_left(const wire::LedgerRecord& record, std::string_view machine);
/// Whether some drain can go on only after the next commit.
bool drain_awaits_commit(const wire::LedgerRecord& record);

/// Those of the settings, less the listed hosts that were drained before the ledger's opening.
uint32_t expected_machines(const wire::LedgerRecord& record, const Settings& settings);
uint32_t expected_workers(const wire::LedgerRecord& record, const Settings& settings);

// These three return whether the record has changed.

/// The drain is REFUSED at once if too few machines would stay, or too few listed ones.
bool ask_to_drain(wire::LedgerRecord& record, const std::string& machine, Leave leave);
/// Lets a machine that is drained join again, or forgets a refusal.
bool end_drain(wire::LedgerRecord& record, std::string_view machine);
/// For when all members of the running generation have caught up.
bool confirm_drains(wire::LedgerRecord& record);

// Parts of the transitions.

/// Takes the drained machines out of a new generation's `members`. It marks the leavers, and moves
/// them to the end, so that the others keep their ranks when the leavers go.
void apply_drains(wire::LedgerRecord& record, std::vector<wire::Member>& members);
/// At a commit that has moved all copies off the leavers.
void note_copies_moved(wire::LedgerRecord& record);
/// Refuses all that are MOVING, and returns whether there were any.
bool refuse_moving_drains(wire::LedgerRecord& record, const std::string& why);
/// Keeps only the drains that outlast a job.
void call_off_drains(wire::LedgerRecord& record, const std::string& why);

}  // namespace epocharray
