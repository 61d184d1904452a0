// A pass is a parallel loop cut into several phases. The Schedule makes the first cuts, so that the
// disk space of consumed input is freed before all of the output is written. Job::for_each makes
// further cuts, by time, so that a failure loses only a few seconds of work.
#pragma once

#include "dataflow/passes/schedule.h"
#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// The results of a pass's phases, combined.
struct PassResults {
  std::vector<Results> phases;

  /// Element by element. Empty if nobody contributed.
  std::vector<std::int64_t> integers(std::string_view name, Reduce how) const;
  std::vector<double> reals(std::string_view name, Reduce how) const;
  std::int64_t integer(std::string_view name, Reduce how, std::int64_t otherwise = 0) const;
  double real(std::string_view name, Reduce how, double otherwise = 0) const;
  /// The sums of the terms that were given to `sum_exactly` under this name.
  std::vector<double> exact_sums(std::string_view name) const;

  template <class T>
  std::vector<T> gathered(std::string_view name) const {
    std::vector<T> all;
    for (const Results& results : phases) {
      for (const T& value : results.gathered<T>(name)) all.push_back(value);
    }
    return all;
  }
};

/// Like a phase's own sum, but its result is the same in whatever order the terms come.
void sum_exactly(const Phase& phase, std::string_view name, std::span<const double> terms);

/// For each item, one thread calls `gather`, then `ahead` for the item that it expects next, and
/// then `body`. Only `body` is required.
struct Pass {
  std::string name;
  Schedule schedule;
  /// The rank that holds the item's input, as in Items.
  std::function<int(std::uint64_t item)> home = nullptr;
  /// Starts to fetch the input of a later item, which may be in the next phase.
  std::function<void(std::uint64_t item)> ahead = nullptr;
  /// Reads the input of an item that needs all of it before it computes. It runs before `ahead`, so
  /// the next item's fetches don't delay it. Those fetches then keep the disk busy during `body`.
  std::function<void(std::uint64_t item)> gather = nullptr;
  std::function<void(Phase& phase, std::uint64_t item)> body;
  /// Runs on every worker at the end of each phase.
  std::function<void(Phase& phase)> before_sync = nullptr;
  /// Runs as a phase of its own after each of the schedule's phases but the last. `index` is that
  /// of the phase which has just been saved. Use it to discard input that several items have
  /// shared.
  std::function<void(Phase& phase, int index)> release = nullptr;
  /// Runs after each of the schedule's phases, with the results so far and the share that is done.
  std::function<void(const PassResults& results, double done)> saved = nullptr;
  bool is_cpu_bound = false;   ///< As in Items.
  bool may_hand_back = false;  ///< As in Items.
  /// As in Items, for a schedule of one phase.
  std::function<std::uint64_t(std::uint64_t saved)> most_begun = nullptr;
};

/// Collective. The phases are named "NAME 1/3", "NAME 2/3", and so on.
PassResults run_pass(Job& job, const Pass& pass);

/// Collective. Saves a description of what the following phases depend on, such as their options.
/// Throws UsageError if the program resumes a run that had saved a different description. A replay
/// can't notice the difference by itself, since it compares only the phases' names.
void declare_task(Job& job, const std::string& description);
inline constexpr char kBeginPhase[] = "begin";  ///< The phase of `declare_task`.

}  // namespace epocharray::dataflow
