// A seed means one run. sim/job/replay.sh compares totals across processes, and this each seed.
#include <gtest/gtest.h>

#include "sim/job/simulation.h"

namespace epocharray::sim {
namespace {

TEST(Simulator, ASeedReplaysExactly) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const Report first = simulate(Scenario::of_seed(seed));
    const Report second = simulate(Scenario::of_seed(seed));
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counts, second.counts) << "seed " << seed;
  }
}

}  // namespace
}  // namespace epocharray::sim
