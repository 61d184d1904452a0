#pragma once

#include "sim/job/client.h"
#include "sim/job/scenario.h"

namespace epocharray::sim {

/// What each worker of a random job runs from its first line: phases, loops of phases (Job::loop),
/// which may nest, and parallel loops that take several phases (Job::for_each). Its shape follows
/// from the seed. A Workload fills the plain phases.
Task<> run_random_program(Client& client, const Scenario& scenario);

}  // namespace epocharray::sim
