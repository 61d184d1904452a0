#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "sim/job/scenario.h"

namespace epocharray::sim {

struct Campaign {
  Scenario scenario_of(uint64_t seed) const;

  uint64_t first_seed = 1;
  uint64_t seeds = 1;
  unsigned processes = 1;
  /// No more seeds are started after this many have failed.
  uint64_t max_failures = 20;
  bool takes_checkpoints = false;
};

struct Totals {
  uint64_t passed = 0;
  uint64_t failed = 0;
  std::map<std::string, uint64_t> counts;
};

/// Runs the seeds in child processes, so that one which trips an assertion or never ends is just
/// another failure. Prints a line for each failure.
Totals run_campaign(const Campaign& campaign);

}  // namespace epocharray::sim
