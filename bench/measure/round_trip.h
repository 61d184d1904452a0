// What the network alone costs, as a yardstick for what the library makes of it.
#pragma once

#include "epocharray/job.hpp"

namespace epocharray::bench {

/// Collective, and two phases. All workers at once send single bytes over a plain TCP connection
/// to the worker half the job away, whose thread echoes them. Returns the mean time of one.
double bare_round_trip_seconds(Job& job);

}  // namespace epocharray::bench
