#include "monitoring/recorder/slowness.h"

#include <cmath>

#include "ledger/record/sick_leave.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostTotalWaits = 16;

double seconds_in(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

std::vector<monitoring::SickMachine> sick_machines_in(const health::SlowMachines& slow_machines) {
  using Known = health::SlowMachines::State;
  using State = monitoring::SickMachine::State;
  std::vector<monitoring::SickMachine> machines;
  for (const auto& [name, slow] : slow_machines.all()) {
    const State state = slow.state == Known::relieved ? State::relieved
                        : slow.state == Known::out    ? State::out
                                                      : State::recovered;
    machines.push_back({name, name_of(slow.sickness.part()), slow.sickness.slowdown(), state,
                        seconds_in(slow.time)});
  }
  std::ranges::stable_sort(machines, std::greater(), [](const monitoring::SickMachine& sick) {
    return std::tuple(sick.state == State::out, sick.state == State::relieved, sick.seconds);
  });
  return machines;
}

std::vector<monitoring::TotalWait> total_waits_in(const health::SlowMachines& slow_machines) {
  std::vector<monitoring::TotalWait> waits;
  for (const auto& [what, time] : slow_machines.waits())
    waits.push_back({what.first, health::name_of(what.second), seconds_in(time)});
  std::ranges::stable_sort(waits, std::greater(), &monitoring::TotalWait::seconds);
  waits.resize(std::min(waits.size(), kMostTotalWaits));
  return waits;
}

std::vector<monitoring::AwaitedMachine> awaited_by_job(const health::SlowMachines& slow_machines,
                                                       const Roster& roster) {
  std::vector<monitoring::AwaitedMachine> machines;
  if (!slow_machines.is_decision_fresh()) return machines;
  for (const health::Awaited& each : slow_machines.decision().awaited()) {
    machines.push_back({roster.machine_name(WorkerId{static_cast<uint16_t>(each.worker())}),
                        health::name_of(each.part()), each.seconds(),
                        static_cast<int>(std::lround(each.workers()))});
  }
  return machines;
}

monitoring::AwaitedMachine awaited_by(const GenerationState& generation_state) {
  constexpr std::array kPartNames{"link", "disk", "worker"};
  const std::optional<Holdup> holdup = generation_state.longest_holdup();
  if (!holdup || holdup->time < 1s) return {};
  return {generation_state.roster().machine_name(holdup->peer),
          kPartNames.at(static_cast<size_t>(holdup->part)), seconds_in(holdup->time), 1};
}

}  // namespace epocharray
