#pragma once

#include "io/loop.h"

namespace epocharray::tcp {

/// The shortest round trip that the kernel has seen on a connected socket, or zero if it won't say.
Duration least_round_trip(int descriptor);

}  // namespace epocharray::tcp
