#include "bench/measure/latencies.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace epocharray::bench {

Latencies::Latencies(const Results& results, std::string_view name) {
  const std::vector<int64_t> counts = results.integers(name);
  std::copy_n(counts.begin(), std::min(counts.size(), counts_.size()), counts_.begin());
}

void Latencies::contribute(const Phase& phase, std::string_view name) const {
  phase.reduce(name, Reduce::sum, counts_);
}

void Latencies::record(double seconds) {
  const float nanoseconds = std::max(1.0F, static_cast<float>(seconds * 1e9));
  const auto step = static_cast<size_t>(std::log2(nanoseconds) * kStepsPerDoubling);
  ++counts_[std::min(step, counts_.size() - 1)];
}

Latencies& Latencies::operator+=(const Latencies& other) {
  for (size_t step = 0; step < counts_.size(); ++step) counts_[step] += other.counts_[step];
  return *this;
}

double Latencies::quantile_seconds(double fraction) const {
  const auto total = static_cast<double>(std::reduce(counts_.begin(), counts_.end()));
  size_t step = 0;
  for (int64_t seen = counts_[0]; static_cast<double>(seen) < fraction * total;) {
    seen += counts_[++step];
  }
  return std::exp2((static_cast<double>(step) + 0.5) / kStepsPerDoubling) / 1e9;
}

}  // namespace epocharray::bench
