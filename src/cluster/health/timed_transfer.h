#pragma once

#include "io/context.h"
#include "io/network.h"
#include "io/task.h"

namespace epocharray::health {

/// The time between two verdicts. A machine is taken out no sooner than a silent one would be.
Duration period_of(const Settings& settings);
/// How long a processor is tested. It spans several periods of a cgroup's quota.
constexpr Duration kProcessorTestLength = std::chrono::milliseconds(200);

/// Sends bytes to the worker at `address` and back, one round trip after another, so that a lost
/// packet costs as much as it costs a sync. Returns the bytes per second, within half a period. A
/// round trip that has failed or not ended counts as one that has lasted until then.
Task<float> time_transfer(Context& context, Network& network, std::string address);
/// The same with up to 2 MiB in flight, so that the length of a round trip does not matter. It
/// begins with little, and stops before a slow link is clogged.
Task<float> time_bandwidth(Context& context, Network& network, std::string address);

}  // namespace epocharray::health
