// Combines the contributions of two workers to a sync. Each `combine` throws UsageError if the two
// contradict each other.
#pragma once

#include "cluster/metadata/catalogue.h"
#include "rpc/roster.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

constexpr size_t kMaxOutcomeBytes = 4 << 20;
/// The limit for all saved phases of a run together. They are part of the snapshot, which can't be
/// encoded if it exceeds 2 GiB.
constexpr size_t kMaxSavedBytes = 1 << 30;
/// The snapshot also holds the catalogue, a few times over.
constexpr size_t kMaxCatalogueBytes = 128 << 20;
constexpr size_t kMaxChangedBlocksBytes = 4 << 20;
constexpr size_t kMaxMovesBytes = 240 << 20;

void combine(wire::Reduction& into, const wire::Reduction& other);
void combine(wire::Attribute& into, const wire::Attribute& other);
void combine(wire::Changes& into, wire::Changes other, const Roster& roster);

/// Throws UsageError if it is larger than kMaxOutcomeBytes.
void check_size(const wire::Outcome& outcome);
/// Makes the lists fit in a message. That of the changed blocks only tells caches what to drop, so
/// it may gain blocks. Throws UsageError if there are too many moves.
void limit_lists(wire::Changes& changes);

/// At the root: orders the gathered parts, and checks the size and that no doubt is left. Throws
/// EpochAborted if a worker wants the attempt repeated.
void finish(wire::Outcome& outcome);
/// Throws UsageError if `outcome` makes the catalogue grow beyond kMaxCatalogueBytes.
void check_room_in_catalogue(const wire::Outcome& outcome, const Catalogue& catalogue);
/// If `outcome` is that of a phase, throws UsageError unless it fits under kMaxSavedBytes together
/// with the `saved_bytes` that the run has saved already. A loop's later states replace its first.
void check_room_to_save(const wire::Outcome& outcome, size_t saved_bytes);

/// "phase 3 'drift'", for messages.
std::string describe(const wire::Step& step);

}  // namespace epocharray
