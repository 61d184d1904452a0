// How long workers wait for each other: for an answer, and for a registration. Pure functions.
#pragma once

#include "base/settings.h"
#include "io/loop.h"
#include "ledger/record/ledger_record.h"

namespace epocharray {

/// How long a member may be silent. Normally this is the failure timeout. It grows when one
/// generation after another has ended in silence without a commit, because the hosts may then only
/// be overloaded, and each recovery adds to their load.
Duration silence_timeout(const wire::LedgerRecord& record, const Settings& settings);

/// How many workers a starting job has yet to hear from. Hosts may differ in their numbers of
/// workers, so for a host of which none has registered this is a guess, but never 0.
size_t count_missing_workers(const wire::LedgerRecord& record,
                             std::span<const wire::Registration> registrations,
                             const Settings& settings);

/// Whether the view change has nobody left to wait for.
bool all_registered(const wire::LedgerRecord& record,
                    std::span<const wire::Registration> registrations, const Settings& settings);
/// The member whose silence has caused the present view change, or null. It is also null if there
/// have been other suspicions since the last commit, because the suspect may then be busy testing
/// its links.
const wire::Member* silent_member(const wire::LedgerRecord& record);
/// The same for a member whose connections have failed.
const wire::Member* crashed_member(const wire::LedgerRecord& record);
/// The member whose silence or crash has started this view change, or null.
const wire::Member* suspected_member(const wire::LedgerRecord& record);
/// The suspicion that began the record's generation, if it came before the failure timeout. Else
/// null.
const wire::Suspicion* early_suspicion(const wire::LedgerRecord& record);
/// Whether the view change lacks only that member, or only the whole of that member's machine.
/// False for null.
bool all_registered_but(const wire::Member* absent, const wire::LedgerRecord& record,
                        std::span<const wire::Registration> registrations,
                        const Settings& settings);
/// A silent member has had its time already, so it gets only this much more. That is enough for a
/// worker to register if it was merely cut off from some of its peers.
Duration grace_for_silent(const wire::LedgerRecord& record, const Settings& settings);
/// How long the view change waits in any other case, given the workers that have registered.
Duration registration_window(const wire::LedgerRecord& record,
                             std::span<const wire::Registration> registrations,
                             const Settings& settings);
/// The window when one machine is missing. The other pauses of a view change are fractions of it.
Duration shortest_window(const wire::LedgerRecord& record, const Settings& settings);

}  // namespace epocharray
