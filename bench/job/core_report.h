// Where the cores' time went in one stage, over all hosts and on each of them.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/measure/usage.h"

namespace epocharray::bench {

/// Adds the rise of this worker's CPU times, waits and host's figures to its machine's totals.
void contribute_core_usage(const Phase& phase, const Job& job, const CounterWatch& since);

/// The sums that a phase has made of those, with a row for each machine.
class CoreReport {
 public:
  CoreReport() = default;
  explicit CoreReport(const Results& results);

  /// Machine by machine. After a loss the machines are numbered anew, which blurs the rows.
  CoreReport& operator+=(const CoreReport& other);

  /// `core_seconds`, `idle_seconds_by_wait`, `network_bytes` and `slowest_machines`, as
  /// docs/operations.md describes them.
  nlohmann::ordered_json to_json() const;

 private:
  std::vector<std::int64_t> rows_;
};

}  // namespace epocharray::bench
