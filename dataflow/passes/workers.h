// The number of workers, for the library's own use.
#pragma once

#include <cstdint>

#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// The same number as Job::size. Call this outside phases, where a job takes `size` and `rank` for
/// what the program knows, and judges the program's end by them.
inline std::uint64_t worker_count(const Job& job) { return job.ranks_on(job.machines() - 1).end; }

}  // namespace epocharray::dataflow
