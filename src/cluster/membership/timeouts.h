// How long workers wait for each other: for an answer, and for a registration. Pure functions.
#pragma once

#include "base/settings.h"
#include "io/loop.h"
#include "ledger/record/ledger_record.h"

namespace epocharray {

/// How long a member may be silent. It is the failure timeout, until one generation after another
/// has ended in silence without a commit. The hosts may then be only overloaded, and recovery adds
/// to that.
Duration silence_timeout(const wire::LedgerRecord& record, const Settings& settings);

/// Whether an open list has nobody left to wait for.
bool all_registered(const wire::LedgerRecord& record,
                    std::span<const wire::Registration> registrations, const Settings& settings);
/// The member whose silence has opened the record's list, or null. Also null if there have been
/// other suspicions since the last commit, since the suspect may then be busy testing its links.
const wire::Member* silent_member(const wire::LedgerRecord& record);
/// Whether an open list lacks only that member, or all of its machine. They have had the failure
/// timeout already, and get only `grace_for_silent` more, which lets the victim of a partial cut
/// register.
bool all_but_silent_registered(const wire::LedgerRecord& record,
                               std::span<const wire::Registration> registrations,
                               const Settings& settings);
Duration grace_for_silent(const Settings& settings);
/// How long the list stays open otherwise, if these are the workers that have registered.
Duration registration_window(const wire::LedgerRecord& record,
                             std::span<const wire::Registration> registrations,
                             const Settings& settings);
/// The window when one machine is missing. Other pauses while a list is open are parts of it.
Duration shortest_window(const wire::LedgerRecord& record, const Settings& settings);

}  // namespace epocharray
