// One run of the launchers' simulation: a store is made, and then suffers faults, one after
// another.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace epocharray::sim {

struct LaunchersOutcome {
  /// The first promise that was broken, and the fault that did it. Empty if none was.
  std::string breach;
  /// Of the faults by kind, and of the commits.
  std::map<std::string, uint64_t> counts;
};

/// The same seed gives the same run. With `verbose` it prints what happens. If `only` names a kind
/// of fault, no other follows the start.
LaunchersOutcome simulate_launchers(uint64_t seed, bool verbose, std::string_view only = {});

}  // namespace epocharray::sim
