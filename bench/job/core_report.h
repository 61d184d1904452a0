// Where the cores' time went in one stage, over all hosts and on each of them.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/measure/usage.h"

namespace epocharray::bench {

/// Adds to this machine's totals how much this worker's CPU times and waits, and its host's
/// figures, have risen.
void contribute_core_usage(const Phase& phase, const Job& job, const CounterWatch& since);

/// The totals that a phase has made by `contribute_core_usage`, with a row for each machine.
class CoreReport {
 public:
  CoreReport() = default;
  explicit CoreReport(const Results& results);

  /// Adds machine by machine. After a loss the machines are numbered anew, so a row may then mix
  /// two machines.
  CoreReport& operator+=(const CoreReport& other);

  /// `core_seconds`, `idle_seconds_by_wait`, `network_bytes` and `slowest_machines`, as
  /// docs/operations.md describes them.
  nlohmann::ordered_json to_json() const;

 private:
  std::vector<std::int64_t> rows_;
};

}  // namespace epocharray::bench
