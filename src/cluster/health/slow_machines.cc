#include "cluster/health/slow_machines.h"

#include <fmt/format.h>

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
  has_been_member_ = true;
  const std::set<std::string> before = std::exchange(relieved_, {});
  std::vector<wire::Sickness> found;
  for (const Weight& weight : decision_.weights()) {
    if (!roster.contains(WorkerId{static_cast<uint16_t>(weight.worker())})) continue;
    const wire::Sickness sickness = sickness_of(weight, roster);
    const std::string& name = sickness.machine();
    if (weight.slow_periods() < kSlowPeriodsToShow && !before.contains(name)) continue;
    relieved_.insert(name);
    if (ever_relieved_.insert_or_assign(name, sickness).second) found.push_back(sickness);
  }
  return found;
}

std::map<std::string, SlowMachines::Entry> SlowMachines::all() const {
  std::map<std::string, Entry> all;
  for (const auto& [name, sickness] : ever_relieved_)
    all[name] = {sickness, relieved_.contains(name) ? State::relieved : State::recovered};
  for (const wire::SickLeave& leave : ledger_.record().sick_leaves()) {
    const std::string& name = leave.sickness().machine();
    if (leave.is_out() || !all.contains(name))
      all[name] = {leave.sickness(), leave.is_out() ? State::out : State::recovered};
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
      if (has_been_member_ && periods_out < least_periods) continue;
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
