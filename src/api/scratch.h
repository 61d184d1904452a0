#pragma once

#include "epocharray/job.hpp"

namespace epocharray::detail {

/// As Job::scratch.
Scratch take_scratch(Client& client, uint64_t bytes);

}  // namespace epocharray::detail
