// How long workers wait for each other: for an answer, and for a registration. Pure functions.
#pragma once

#include "base/settings.h"
#include "io/loop.h"
#include "membership/ledger_record.h"

namespace epocharray {

/// How long a member may be silent. It is the failure timeout, until one generation after another
/// has ended in silence without a commit. The hosts may then be only overloaded, and recovery adds
/// to that.
Duration patience(const wire::LedgerRecord& record, const Settings& settings);

/// Whether an open list has nobody left to wait for.
bool all_registered(const wire::LedgerRecord& record, std::span<const wire::Notice> notices,
                    const Settings& settings);
/// How long the list stays open otherwise, if these are the workers that have registered.
Duration registration_window(const wire::LedgerRecord& record,
                             std::span<const wire::Notice> notices, const Settings& settings);
/// The window when one machine is missing. Other pauses while a list is open are parts of it.
Duration shortest_window(const wire::LedgerRecord& record, const Settings& settings);

}  // namespace epocharray
