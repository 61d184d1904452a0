// Combines the contributions of two workers to a sync. Each `combine` throws UsageError if the two
// contradict each other.
#pragma once

#include "rpc/roster.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

constexpr size_t kMaxOutcomeBytes = 4 << 20;
/// The limit for all saved phases of a run together. They are part of the snapshot, which can't be
/// encoded if it exceeds 2 GiB.
constexpr size_t kMaxSavedBytes = 1 << 30;

void combine(wire::Reduction& into, const wire::Reduction& other);
void combine(wire::Attribute& into, const wire::Attribute& other);
void combine(wire::Changes& into, wire::Changes other, const Roster& roster);

/// Throws UsageError if it is larger than kMaxOutcomeBytes.
void check_size(const wire::Outcome& outcome);

/// At the root: orders the gathered parts, and checks the size and that no doubt is left.
void finish(wire::Outcome& outcome);
/// If `outcome` is that of a phase, throws UsageError unless it fits under kMaxSavedBytes together
/// with the `saved_bytes` that the run has saved already.
void check_room_to_save(const wire::Outcome& outcome, size_t saved_bytes);

/// "phase 3 'drift'", for messages.
std::string describe(const wire::Step& step);

}  // namespace epocharray
