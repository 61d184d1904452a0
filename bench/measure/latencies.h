// The distribution of many short times, which a phase's reduction can add up over all workers.
#pragma once

#include <array>

#include "epocharray/job.hpp"

namespace epocharray::bench {

/// A histogram from a nanosecond to hours, in steps of about 2%. For one thread at a time.
class Latencies {
 public:
  Latencies() = default;
  /// The sum of the histograms that the workers contributed under `name`.
  Latencies(const Results& results, std::string_view name);
  void contribute(const Phase& phase, std::string_view name) const;

  void record(double seconds);
  Latencies& operator+=(const Latencies& other);
  double quantile_seconds(double fraction) const;

 private:
  static constexpr int kStepsPerDoubling = 32;
  static constexpr int kDoublings = 44;
  std::array<int64_t, kDoublings * kStepsPerDoubling> counts_{};
};

}  // namespace epocharray::bench
