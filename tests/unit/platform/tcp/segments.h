#pragma once

#include <cstdint>

namespace epocharray {

/// How many TCP segments this process's connections to that port have sent and received.
uint32_t segments_of_connections_to(uint16_t port);

}  // namespace epocharray
