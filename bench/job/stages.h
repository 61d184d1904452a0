// Times the stages of a job, in a way that survives the replacement of any worker.
#pragma once

#include <string>
#include <vector>

#include "bench/job/core_report.h"
#include "bench/measure/usage.h"
#include "epocharray/job.hpp"

namespace epocharray::bench {

struct Stage {
  std::string name;
  bool is_check = false;  ///< Not part of the job's time.
  double started_unix_s = 0;
  double seconds = 0;
  // Totals over the workers. What a worker did in a stage that it did not survive is missing.
  double cpu_seconds = 0;
  std::int64_t checkouts = 0;
  std::map<std::string, std::int64_t> counters;  ///< Those that tell where the time went.
  CoreReport cores;
  // The peaks so far.
  std::int64_t peak_disk_bytes = 0;
  std::int64_t rss_over_cache_bytes = 0;
};

/// Every stage ends with a small phase in which the workers report their clocks and counters. So
/// the figures are saved results, and a worker that replays the program gets the same ones.
class Stages {
 public:
  /// Collective. The first stage starts now.
  Stages(Job& job, std::function<void(const std::string& stage)> on_start,
         std::function<double()> probe_disk = nullptr);

  /// Collective. Both run `work` and print the progress. A check is not part of the job's time.
  void time(const std::string& name, const std::function<void()>& work);
  void check(const std::string& name, const std::function<void()>& work) { run(name, true, work); }

  /// Prints a line on the stage, once for the job, unless the stage was only replayed.
  void print(const std::string& name, const std::string& text) const;

  const std::vector<Stage>& all() const { return stages_; }
  /// What `probe_disk` gave before the first timed stage, and after each.
  const std::vector<double>& disk_probes() const { return disk_probes_; }
  /// The sum of the stages, checks aside, whose names start with `prefix`.
  Stage total(std::string_view prefix = {}) const;
  double check_seconds() const;
  /// The workers' reports at the start, and after the latest stage. Besides a Stage's figures, they
  /// have generation, workers, machines, threads, cache_bytes, and the peaks rss_over_cache_bytes,
  /// disk_bytes and worker_disk_bytes.
  const Results& first() const { return first_; }
  const Results& latest() const { return latest_; }

 private:
  void run(const std::string& name, bool is_check, const std::function<void()>& work);
  void probe();
  Results report(const std::string& name);

  Job& job_;
  std::function<void(const std::string&)> on_start_;
  std::function<double()> probe_disk_;
  std::vector<double> disk_probes_;
  bool is_replaying_ = false;  // As of the last report.
  // What this process had done at its last report.
  CounterWatch reported_counters_;
  double reported_cpu_seconds_ = 0;
  Results first_;
  Results latest_;
  std::vector<Stage> stages_;
};

}  // namespace epocharray::bench
