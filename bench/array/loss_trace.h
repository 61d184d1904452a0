// What a worker's requests go through when a machine falls silent amid them.
#pragma once

#include <vector>

#include "bench/array/benchmarks.h"
#include "bench/measure/latencies.h"
#include "bench/measure/stopwatch.h"

namespace epocharray::bench {

/// It outlives the attempts at one phase, so a request's time includes any rollback since the one
/// before. Its clock begins with the first attempt.
class LossTrace {
 public:
  /// The job's last machine falls silent after a third of `phase_seconds`. Its workers stop
  /// themselves, so no TCP reset tells the others early.
  LossTrace(const Job& job, double phase_seconds);

  /// Call it after each request.
  void note_request();
  void contribute(const Phase& phase) const;
  static Figures figures_of(const Results& results);

 private:
  const Stopwatch watch_;
  const double loss_s_;
  bool is_victim_;
  double last_s_ = 0;
  double longest_s_ = 0;
  Latencies before_, after_;
  std::vector<int64_t> requests_by_slice_;
};

}  // namespace epocharray::bench
