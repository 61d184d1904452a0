// Decides when the job is better off without a slow machine. It does no I/O.
//
// Weights keep data and work away from such a machine, but every sync still waits for it. The time
// that the job loses in this way is that machine's *debt*. It is taken out once that exceeds what
// taking it out costs. So a job of short phases soon drops a host that loses packets, while a large
// job with full disks bears even many slow ones (journal/taking-a-machine-out.md).
#pragma once

#include <array>
#include <optional>

#include "cluster/health/vitals.h"
#include "rpc/roster.h"

namespace epocharray::health {

/// A silence between two machines that has rolled the job back, although both are still there.
struct FalseAlarm {
  std::array<int, 2> machines;  ///< Either end may be at fault.
  Duration silence;
};

struct Times {
  Duration period;
  Duration elapsed;       ///< Since the last decision. A bad link delays the rounds themselves.
  float unsaved_periods;  ///< The work that an abort would lose.
  std::optional<FalseAlarm> false_alarm = {};  ///< Since the last decision.
};

/// Takes the debts from `last`, and the weights from `decision`. Sets the debts in `decision`,
/// lowers the weights of debtors, and sets the removal if one is due.
void settle_debts(const Decision& last, const Comparison& machines, const Roster& roster,
                  const Times& times, Decision& decision);

}  // namespace epocharray::health
