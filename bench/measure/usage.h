// What a worker has done and used, by its counters and by the kernel's accounting.
#pragma once

#include <map>
#include <span>
#include <string>

#include "epocharray/job.hpp"

namespace epocharray::bench {

/// Counters by their names in docs/reference.md, or the sums that a phase made of them.
using Names = std::span<const char* const>;

/// Tells how much this worker's counters have risen since it was made. The job must outlive it.
class CounterWatch {
 public:
  explicit CounterWatch(const Job& job) : job_(&job), start_(job.counters()) {}

  uint64_t rise(const std::string& name) const;
  /// The rise of every counter, all read at one instant.
  std::map<std::string, uint64_t> rises() const;
  /// Adds each counter's rise to the phase's sum of the same name.
  void contribute(const Phase& phase, Names counters) const;

 private:
  const Job* job_;
  std::map<std::string, uint64_t> start_;
};

/// Sums that are added up over several phases.
using Totals = std::map<std::string, double>;
void add_sums(Totals& totals, const Results& results, Names sums);

/// The time that all threads of this process have spent on a processor.
double cpu_seconds();
/// This process's peak resident memory.
uint64_t peak_rss_bytes();

}  // namespace epocharray::bench
