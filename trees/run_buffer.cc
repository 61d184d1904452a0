#include "trees/run_buffer.h"

#include "base/check.h"

namespace epocharray::trees {

void RunBuffer::write(Phase& phase, const Runs& runs, std::uint64_t run,
                      std::uint64_t count) const {
  const auto order = scratch_.get<std::uint32_t>(2 * count).last(count);
  const bool fits = runs.write(phase, run, records(count), buckets(count), order);
  EA_CHECK(fits);
}

}  // namespace epocharray::trees
