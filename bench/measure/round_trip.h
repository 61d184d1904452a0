// What the network alone costs, as a baseline for the library's own times.
#pragma once

#include "epocharray/job.hpp"

namespace epocharray::bench {

/// Collective, and two phases. All workers at once send single bytes over a plain TCP connection to
/// the worker whose rank is half the job's size away. A thread of that worker echoes them. Returns
/// the mean time of a round trip.
double bare_round_trip_seconds(Job& job);

}  // namespace epocharray::bench
