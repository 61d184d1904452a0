#pragma once

#include <cstdint>

namespace epocharray {

/// Tells builds apart: a checksum of the linker's notes, which hold the build id, in the program or
/// shared library that this code is part of.
uint32_t build_id();

}  // namespace epocharray
