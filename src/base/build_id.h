#pragma once

#include <cstdint>

namespace epocharray {

/// A digest of the linker's notes, which hold its build id, in the program or shared library that
/// this code is part of.
uint32_t build_id();

}  // namespace epocharray
