// When a long loop (Job::for_each) should save its work.
//
// About once a second the workers are polled, while their threads go on. All get the same sums, and
// so come to the same decision.
#pragma once

#include "rpc/wire/messages.pb.h"

namespace epocharray {

void combine(wire::SavePoll& into, const wire::SavePoll& other);

/// For how long a save would leave the cores idle.
double idle_seconds_of_save(const wire::SavePoll& all);

/// Whether the phase should end now. It should if its work is done, or if it has run for so long
/// that a save costs only a small share of its time, or less than an abort is likely to. That is
/// after 30 to 180 s at the latest, by what a save costs, unless long items keep every save
/// waiting.
bool is_save_due(const wire::SavePoll& all);

/// How many items a worker may begin until the next save, of the `room` that all `workers` have
/// together. Each may begin one. The rest is divided by the `items_begun` in the last poll, so that
/// a slow worker does not keep room for which the others wait.
int64_t quota_of(uint64_t room, uint64_t workers, uint64_t own_items_begun,
                 uint64_t all_items_begun);

}  // namespace epocharray
