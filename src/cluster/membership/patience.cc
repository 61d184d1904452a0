#include "cluster/membership/patience.h"

#include <cmath>

#include "cluster/membership/timeouts.h"
#include "ledger/record/quorum.h"

namespace epocharray {
namespace {

using Seconds = std::chrono::duration<double>;

/// 0.7 s by default, in which TCP sends a lost packet twice more.
constexpr double kLeastShareOfTimeout = 0.14;
constexpr double kMarginOverDelays = 4;
constexpr int kTimeoutsToHalveDelay = 6;
/// A false alarm costs a large job about ten seconds, so this keeps their cost near 1%.
constexpr int kTimeoutsToHalveAlarm = 240;
/// Among many machines some are likely to pause, so a job has first to show that none does. It
/// begins as if it had seen this delay for each machine beyond a few.
constexpr Duration kAssumedDelayPerMachine = std::chrono::milliseconds(50);
constexpr int kFewMachines = 16;

}  // namespace

double Patience::Fading::at(Time now, Duration half_life) const {
  return value == 0 ? 0 : value * std::exp2(-Seconds(now - since) / half_life);
}

double Patience::limit_for_delays_s() const {
  return for_delays_s_.at(context_.loop.now(),
                          kTimeoutsToHalveDelay * context_.settings.failure_timeout);
}

double Patience::limit_for_alarms_s() const {
  const Duration timeout = context_.settings.failure_timeout;
  return std::max(kLeastShareOfTimeout * Seconds(timeout).count(),
                  for_alarms_s_.at(context_.loop.now(), kTimeoutsToHalveAlarm * timeout));
}

Duration Patience::limit() const {
  return std::chrono::round<Duration>(
      Seconds(std::max(limit_for_delays_s(), limit_for_alarms_s())));
}

void Patience::note_delay(Duration delay) {
  // A pause of an hour says no more about the next minutes than one of a few seconds.
  const Duration counted = std::min<Duration>(delay, context_.settings.failure_timeout);
  const double limit_s = kMarginOverDelays * Seconds(counted).count();
  if (limit_s > limit_for_delays_s()) for_delays_s_ = {limit_s, context_.loop.now()};
}

void Patience::note_members(const wire::LedgerRecord& record) {
  note_delay(std::max(0, machines_of_members(record).size() - kFewMachines) *
             kAssumedDelayPerMachine);
  if (const wire::Suspicion* suspicion = early_suspicion(record)) {
    suspected_process_ = suspicion->suspected_process();
    awaited_until_ = context_.loop.now() + context_.settings.failure_timeout;
  }
  if (!suspected_process_ ||
      std::ranges::count(record.members(), *suspected_process_, &wire::Member::process) == 0) {
    return;
  }
  suspected_process_.reset();
  context_.counters.add(Counter::false_alarms);
  for_alarms_s_ = {2 * limit_for_alarms_s(), context_.loop.now()};
  note_delay(context_.settings.failure_timeout);  // The abort has hidden how long that pause was.
}

}  // namespace epocharray
