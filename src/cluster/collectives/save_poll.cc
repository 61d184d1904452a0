#include "cluster/collectives/save_poll.h"

#include <algorithm>
#include <cmath>

#include "cluster/collectives/pace.h"

namespace epocharray {
namespace {

constexpr double kMostIdleShare = 0.02;
/// Between these times a save is overdue, the later the more it costs. Only items that can't be
/// suspended put it off further, until waiting for their ends takes no more than this share.
constexpr double kSoonestOverdueSeconds = 30;
constexpr double kLatestOverdueSeconds = 180;
constexpr double kMostIdleShareWhenOverdue = 0.1;
/// For Young's formula, while there has been no abort. Failures are far rarer, but a user who meets
/// one should not lose many minutes.
constexpr double kSecondsBetweenFailures = 600;
constexpr double kFewThreads = 16;
constexpr double kLastRounds = 2;

double unsaved_seconds(const wire::SavePoll& all) { return all.phase_s() / all.threads(); }

/// What a save may cost. Where aborts are frequent, that is the work that they can be expected to
/// undo, as in Young's formula. A loop that saved less often than it is aborted would never end.
double worth_of_save_s(const wire::SavePoll& all) {
  const double unsaved_s = unsaved_seconds(all);
  return unsaved_s * std::max(kMostIdleShare, all.aborts_per_s() * unsaved_s / 2);
}

double seconds_for_items(wire::SavePoll all) {
  all.clear_last_wait_s();
  return idle_seconds_of_save(all);
}

/// All wait for the last thread to let go, which among thousands is several times as late as the
/// mean one (journal/pace.md).
double cost_of_save_s(const wire::SavePoll& all) {
  return std::max(idle_seconds_of_save(all),
                  seconds_for_items(all) * std::log(all.threads() / kFewThreads));
}

bool is_overdue(const wire::SavePoll& all) {
  return unsaved_seconds(all) >=
             std::clamp(std::sqrt(2 * cost_of_save_s(all) * kSecondsBetweenFailures),
                        kSoonestOverdueSeconds, kLatestOverdueSeconds) &&
         seconds_for_items(all) <= kMostIdleShareWhenOverdue * unsaved_seconds(all);
}

/// Whether the holds so far say little about a save's cost. Until about half of the first items
/// have ended, their longest holds may be yet to come. And many of the last items are stolen, and
/// hold for longer. A loop that has been aborted saves in spite of that, or it might never end.
bool is_cost_unknown(const wire::SavePoll& all) {
  if (all.held_s() == 0 || all.pace().wall_s() == 0 || all.aborts_per_s() > 0) return false;
  return 2 * static_cast<double>(all.pace().finished_items()) < all.threads() ||
         static_cast<double>(all.items_waiting()) < kLastRounds * all.threads();
}

/// Whether the loop's own end comes so soon that a save costs more than a failure until then can be
/// expected to. The last items may be far longer than the usual one, so this holds only for a time.
bool ends_too_soon(const wire::SavePoll& all) {
  const wire::Pace& pace = all.pace();
  if (pace.finished_items() == 0 || unsaved_seconds(all) >= kLatestOverdueSeconds) return false;
  const double rounds_left = static_cast<double>(all.items_waiting()) / all.threads() + 1;
  const double left_s =
      rounds_left * pace.finished_s() / static_cast<double>(pace.finished_items());
  const double failures = left_s * std::max(1 / kSecondsBetweenFailures, all.aborts_per_s());
  return cost_of_save_s(all) > failures * unsaved_seconds(all);
}

}  // namespace

void combine(wire::SavePoll& into, const wire::SavePoll& other) {
  into.set_has_work(into.has_work() || other.has_work());
  into.set_is_recovering(into.is_recovering() || other.is_recovering());
  into.set_needs_room(into.needs_room() || other.needs_room());
  into.set_is_awaited(into.is_awaited() || other.is_awaited());
  into.set_aborts_per_s(std::max(into.aborts_per_s(), other.aborts_per_s()));
  into.set_items_begun(into.items_begun() + other.items_begun());
  into.set_is_unready(into.is_unready() || other.is_unready());
  into.set_items_waiting(into.items_waiting() + other.items_waiting());
  combine(*into.mutable_pace(), other.pace());
  into.set_threads(into.threads() + other.threads());
  into.set_cores(into.cores() + other.cores());
  into.set_phase_s(into.phase_s() + other.phase_s());
  into.set_held_s(into.held_s() + other.held_s());
  into.set_held_squared_s(into.held_squared_s() + other.held_squared_s());
  into.set_last_wait_s(into.last_wait_s() + other.last_wait_s());
}

/// A thread is expected to wait as long as it did at the last save, and at least as long as another
/// thread takes to release the SaveGate. That takes half the length of a hold, and a long hold is
/// more likely to be under way than a short one. Hence the sum of the squares.
///
/// Where threads share cores, the other threads use the share of a thread that waits. That helps
/// less when more of them wait too, and the fraction that waits is about the fraction of the time
/// for which they hold the gate.
double idle_seconds_of_save(const wire::SavePoll& all) {
  if (all.phase_s() <= 0) return 0;
  const double wait_s =
      std::max(all.last_wait_s() / all.threads(), all.held_squared_s() / all.phase_s() / 2);
  return wait_s * std::max(all.cores() / all.threads(), all.held_s() / all.phase_s());
}

/// No save is due during a recovery. The commit would wait for the recovery to end, and so would
/// every thread that needs to write.
bool is_save_due(const wire::SavePoll& all) {
  if (!all.has_work()) return true;
  if (all.is_recovering()) return false;
  if (all.needs_room() || all.is_awaited()) return true;
  if (cost_of_save_s(all) <= worth_of_save_s(all) && !is_cost_unknown(all)) return true;
  return is_overdue(all) && !ends_too_soon(all);
}

/// Each worker counts with one item more, so one that has begun none can work its way back.
int64_t quota_of(uint64_t room, uint64_t workers, uint64_t own_items_begun,
                 uint64_t all_items_begun) {
  const uint64_t rest = room - std::min(room, workers);
  return static_cast<int64_t>(1 + rest * (own_items_begun + 1) / (all_items_begun + workers));
}

}  // namespace epocharray
