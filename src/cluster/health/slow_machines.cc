#include "cluster/health/slow_machines.h"

#include <fmt/format.h>

#include "base/malformed.h"
#include "cluster/health/vitals.h"
#include "cluster/membership/reach.h"
#include "ledger/record/sick_leave.h"

namespace epocharray::health {
namespace {

/// A return that fails costs the job about ten periods, so each makes the next wait twice as long.
/// A link is tested first, and so seldom fails.
constexpr int kPeriodsOutForLink = 10;
constexpr int kPeriodsOut = 60;
constexpr uint32_t kMostDoublings = 7;
/// Then it is tried in any case, since no link of the cluster may be fit.
constexpr int kMostPeriodsOut = kPeriodsOutForLink << kMostDoublings;
constexpr int kPeriodsBetweenLooks = 5;

wire::Sickness sickness_of(const Weight& weight, const Roster& roster) {
  wire::Sickness sickness;
  sickness.set_machine(roster.machine_name(WorkerId{static_cast<uint16_t>(weight.worker())}));
  sickness.set_part(weight.part());
  sickness.set_slowdown(weight.slowdown());
  return sickness;
}

}  // namespace

std::vector<wire::Sickness> SlowMachines::note(Decision decision, const Roster& roster) {
  decision_ = std::move(decision);
  noted_at_ = context_.loop.now();
  const Duration period = period_of(context_.settings);
  for (const Awaited& awaited : decision_.awaited()) {
    const WorkerId worker{static_cast<uint16_t>(awaited.worker())};
    if (!roster.contains(worker)) throw Malformed("list of what is awaited");
    const float share = std::min(1.0F, awaited.workers() / float(roster.size()));
    waits_[{roster.machine_name(worker), awaited.part()}] +=
        std::chrono::round<Duration>(period * share);
  }
  const std::set<std::string> before = std::exchange(relieved_, {});
  std::vector<wire::Sickness> found;
  for (const Weight& weight : decision_.weights()) {
    if (!roster.contains(WorkerId{static_cast<uint16_t>(weight.worker())})) continue;
    const wire::Sickness sickness = sickness_of(weight, roster);
    const std::string& name = sickness.machine();
    if (weight.slow_periods() < kSlowPeriodsToShow && !before.contains(name)) continue;
    relieved_.insert(name);
    if (!ever_relieved_.contains(name)) found.push_back(sickness);
    History& history = ever_relieved_[name];
    history.latest = sickness;
    if (sickness.slowdown() > history.worst.slowdown()) history.worst = sickness;
    history.time += period;
  }
  return found;
}

bool SlowMachines::is_decision_fresh() const {
  return noted_at_ && context_.loop.now() - *noted_at_ < 2 * period_of(context_.settings);
}

std::map<std::string, SlowMachines::Entry> SlowMachines::all() const {
  std::map<std::string, Entry> all;
  for (const auto& [name, history] : ever_relieved_) {
    all[name] = relieved_.contains(name) ? Entry{history.latest, State::relieved, history.time}
                                         : Entry{history.worst, State::recovered, history.time};
  }
  for (const wire::SickLeave& leave : ledger_.record().sick_leaves()) {
    const std::string& name = leave.sickness().machine();
    if (!leave.is_out() && all.contains(name)) continue;
    all[name].sickness = leave.sickness();
    all[name].state = leave.is_out() ? State::out : State::recovered;
  }
  return all;
}

/// Only the job's own calls show whether the machine is fast again, so it returns on trial. But
/// over a narrow link it would hold the job up for minutes, before it could be taken out again.
Task<> SlowMachines::end_own_leaves(Network& network) {
  const std::string& machine = context_.settings.machine;
  for (int periods_out = 0;;) {
    co_await sleep(context_.loop, kPeriodsBetweenLooks * period_of(context_.settings));
    const wire::SickLeave* leave = find_sick_leave(ledger_.record(), machine);
    periods_out = leave != nullptr ? periods_out + kPeriodsBetweenLooks : 0;
    if (leave == nullptr) continue;
    if (periods_out < kMostPeriodsOut) {
      const bool is_link = leave->sickness().part() == wire::Sickness::LINK;
      const int least_periods = (is_link ? kPeriodsOutForLink : kPeriodsOut)
                                << std::min(leave->times() - 1, kMostDoublings);
      // A host that has been started anew may have been repaired, and need not wait.
      if (noted_at_ && periods_out < least_periods) continue;
      const bool is_fit = co_await is_link_fit(context_.loop, network, ledger_.record());
      if (!is_fit) continue;
    }
    decision_.Clear();
    relieved_.clear();
    const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
      return end_sick_leave(record, machine);
    };
    context_.log(LogLevel::info, fmt::format("machine {} rejoins, on trial", machine));
    co_await ledger_.update(change);
  }
}

}  // namespace epocharray::health
