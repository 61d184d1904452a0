#pragma once

#include "io/network.h"

namespace epocharray::tcp {

/// The shortest round trip that the kernel has seen on a connected socket, or zero if it won't say.
Duration least_round_trip(int descriptor);

/// Fills in the flow's counts of bytes, and `is_peer_full`. False if the kernel won't say.
bool measure_flow(int descriptor, Flow& flow);

}  // namespace epocharray::tcp
