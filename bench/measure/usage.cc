#include "bench/measure/usage.h"

#include <ctime>
#include <fstream>

namespace epocharray::bench {

uint64_t CounterWatch::rise(const std::string& name) const {
  return job_->counters().at(name) - start_.at(name);
}

std::map<std::string, uint64_t> CounterWatch::rises() const {
  std::map<std::string, uint64_t> counters = job_->counters();
  for (auto& [name, value] : counters) value -= start_.at(name);
  return counters;
}

void CounterWatch::contribute(const Phase& phase, Names counters) const {
  const std::map<std::string, uint64_t> now = job_->counters();
  for (const char* name : counters) phase.sum(name, now.at(name) - start_.at(name));
}

void add_sums(Totals& totals, const Results& results, Names sums) {
  for (const char* name : sums) totals[name] += static_cast<double>(results.integer(name));
}

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

uint64_t peak_rss_bytes() {
  // Not getrusage, whose peak is inherited from the launcher across exec.
  std::ifstream status("/proc/self/status");
  uint64_t kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kib;
  }
  return kib << 10;
}

}  // namespace epocharray::bench
