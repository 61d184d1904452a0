// What a worker knows of slow machines and of waits, in the form of the status.
#pragma once

#include "monitoring/status/status.h"
#include "worker/generation_state.h"

namespace epocharray {

std::vector<monitoring::SickMachine> sick_machines_in(const health::SlowMachines& slow_machines);
std::vector<monitoring::TotalWait> total_waits_in(const health::SlowMachines& slow_machines);
std::vector<monitoring::AwaitedMachine> awaited_by_job(const health::SlowMachines& slow_machines,
                                                       const Roster& roster);
/// By this worker alone.
monitoring::AwaitedMachine awaited_by(const GenerationState& generation_state);

}  // namespace epocharray
