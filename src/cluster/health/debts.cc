#include "cluster/health/debts.h"

#include "cluster/health/slow_machines.h"

namespace epocharray::health {
namespace {

/// Sound machines of one cluster differ by a factor of two.
constexpr float kLeastSlowdown = 3.5;
/// A link that loses packets, or a processor that stalls, delays every message, however few.
constexpr float kLeastSlowdownOfHeartbeats = 2;
/// A single pause counts for no more.
constexpr float kMostPeriodsAtOnce = 2;
/// A job may wait for this part of its time at nobody's expense.
constexpr float kFreeShare = 0.5;
/// In any other period the debt falls by this much. So it grows only if the job stands still for
/// more than three tenths of its time.
constexpr float kForgiven = 0.2;
/// It takes longer than a failure timeout to run up this debt.
constexpr float kLeastDebt = 3;
static_assert(kLeastDebt >= (kPeriodsPerTimeout + 1) * (1 - kFreeShare));

/// The two view changes, as the machine goes and as it returns, take longer in a large job.
constexpr float kViewChangeSecondsPerMachine = 0.05;
constexpr float kRebuiltBytesPerSecond = 100e6;
/// A drain may add this to the debt before the epoch is aborted instead.
constexpr float kDebtOfDrain = 2;

/// From this debt on a machine's weight is lowered, if the job's calls have not done that.
constexpr float kDebtToRelieve = kLeastDebt / 2;

/// By machine. A weight outlasts its cause, so each must also stand out now.
std::map<int, wire::Sickness> find_culprits(const Comparison& machines, const Roster& roster,
                                            const Decision& decision) {
  std::map<int, wire::Sickness> culprits;
  const auto blame = [&](int machine, wire::Sickness::Part part, float slowdown) {
    wire::Sickness& sickness = culprits[machine];
    sickness.set_machine(roster.machine_name(roster.members_on(machine).front().id));
    sickness.set_part(part);
    sickness.set_slowdown(slowdown);
  };
  // Weights need calls from several machines, and most calls over a lossy link are quick.
  for (int machine = 0; machine < machines.machines(); ++machine) {
    const float of_heartbeats = machines.slowdown_of_heartbeats(machine);
    const float of_disk = machines.slowdown_of_disk(machine);
    if (of_heartbeats >= kLeastSlowdownOfHeartbeats) {
      const bool is_starved = machines.has_late_timers(machine);
      blame(machine, is_starved ? wire::Sickness::PROCESSOR : wire::Sickness::LINK, of_heartbeats);
    } else if (of_disk >= kLeastSlowdown && machines.has_busy_disk(machine)) {
      blame(machine, wire::Sickness::DISK, of_disk);
    }
  }
  for (const Weight& weight : decision.weights()) {
    const int machine = roster.member(WorkerId{static_cast<uint16_t>(weight.worker())}).machine;
    if (weight.slowdown() >= kLeastSlowdown && machines.stands_out(machine))
      blame(machine, weight.part(), weight.slowdown());
  }
  return culprits;
}

void relieve(uint32_t worker, const wire::Sickness& sickness, Decision& decision) {
  auto& weights = *decision.mutable_weights();
  const auto listed = std::ranges::find(weights, worker, &Weight::worker);
  Weight& weight = listed != weights.end() ? *listed : *weights.Add();
  weight.set_worker(worker);
  weight.set_part(sickness.part());
  weight.set_slowdown(std::max(weight.slowdown(), sickness.slowdown()));
  weight.set_slow_periods(std::max(weight.slow_periods(), kSlowPeriodsToShow));
}

float periods_to_remove(int machine, const Comparison& machines, Duration period) {
  const float seconds = kViewChangeSecondsPerMachine * float(machines.machines()) +
                        machines[machine].disk_bytes() / kRebuiltBytesPerSecond;
  return kLeastDebt + seconds / std::chrono::duration<float>(period).count();
}

/// While another machine lacks a copy, this one may have the only one.
bool is_needed(int machine, const Comparison& machines) {
  for (int other = 0; other < machines.machines(); ++other) {
    if (other != machine && machines[other].lacks_copies()) return true;
  }
  return false;
}

/// The periods that a false alarm has cost, if this machine was at one end of it. The rounds don't
/// show them: the rollback breaks one off, and nobody waits while the lost work is done again.
float lost_by_false_alarm(int machine, const Times& times) {
  if (!times.false_alarm || std::ranges::count(times.false_alarm->machines, machine) == 0) return 0;
  return (1 - kFreeShare) * (1.0F * times.false_alarm->silence / times.period);
}

}  // namespace

void settle_debts(const Decision& last, const Comparison& machines, const Roster& roster,
                  const Times& times, Decision& decision) {
  const float elapsed = std::min(kMostPeriodsAtOnce, 1.0F * times.elapsed / times.period);
  const float lost = elapsed * std::max(0.0F, machines.usual_wait_share() - kFreeShare);
  const std::map<int, wire::Sickness> culprits = find_culprits(machines, roster, decision);
  float most_overdue = 0;
  for (int machine = 0; machine < machines.machines(); ++machine) {
    const uint32_t worker = raw(roster.members_on(machine).front().id);
    const auto old = std::ranges::find(last.debts(), worker, &Debt::worker);
    const auto culprit = culprits.find(machine);
    const float charge = culprit == culprits.end() ? 0 : lost + lost_by_false_alarm(machine, times);
    // The more machines hold the job up, the less it gains by dropping one.
    const float periods = (old != last.debts().end() ? old->periods() : 0) +
                          (charge > 0 ? charge / float(culprits.size()) : -kForgiven);
    if (periods <= 0) continue;
    const float due = periods_to_remove(machine, machines, times.period);
    const float due_for_abort = std::max(due, (1 - kFreeShare) * times.unsaved_periods);
    Debt& debt = *decision.add_debts();
    debt.set_worker(worker);
    // A machine that the job can't spare is soon forgiven once it is fast again.
    debt.set_periods(std::min(periods, due_for_abort + kDebtOfDrain));

    if (culprit == culprits.end()) continue;
    if (charge > 0 && periods >= kDebtToRelieve) relieve(worker, culprit->second, decision);
    // A debt that is due is collected even if nobody waits now, as just after a rollback.
    if (periods - due <= most_overdue) continue;
    most_overdue = periods - due;
    *decision.mutable_removal() = culprit->second;
    // A drain's commits and copies would all have to pass through a bad link, or a slow disk.
    const float for_drain = culprit->second.part() == wire::Sickness::PROCESSOR ? kDebtOfDrain : 0;
    decision.set_may_abort(periods >= due_for_abort + for_drain && !is_needed(machine, machines));
  }
}

}  // namespace epocharray::health
