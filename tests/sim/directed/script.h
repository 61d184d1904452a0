// For directed tests: a job whose phases and faults are written out by hand.
//
// There is one such test for each place where the design is known to invite a bug, and for each bug
// that a seed has found. The oracle judges every byte and every refusal, so a test's own
// expectations mostly prove that it did get to the place that it names.
#pragma once

#include <gtest/gtest.h>

#include "sim/job/faults.h"
#include "sim/job/moments.h"

namespace epocharray::sim {

/// The one array of a scripted job. Its records are bytes.
constexpr ArrayId kArray{1};
const uint64_t kExtentBytes = uint64_t{kBlockBytes} * kExtentBlocks;

using Body = std::function<Task<>(Client&)>;

/// Runs the bodies as phases, so the one at index N runs in epoch N, and again after an abort. The
/// last has no sync: it ends in the final barrier. The oracle and the audit watch as always.
class Script {
 public:
  Script(const Scenario& scenario, std::vector<Body> bodies);

  Cluster cluster;
  Faults faults;
  Moments moments;
  /// What any program was told, in order. It tries again whatever the error.
  std::vector<Error> errors;
  /// How often a body was begun, by worker and epoch.
  std::map<std::pair<std::string, uint64_t>, int> attempts;

  Duration timeout() const { return cluster.scenario.failure_timeout; }
  Machine& machine(size_t index) { return cluster.machines.at(index); }
  /// Each fails the test if it does not come about.
  void run_until(const std::function<bool()>& condition);
  void run_to_epoch(uint64_t epoch);
  /// Runs the job to its end, and returns its counts.
  std::map<std::string, uint64_t> finish();

  bool was_told(ErrorKind kind) const;

 private:
  Task<> run(Client& client);

  std::vector<Body> bodies_;
};

/// Races go differently with each seed, so each directed test runs with several. `play` returns the
/// counts of one job, and this adds them up.
std::map<std::string, uint64_t> with_many_seeds(
    std::vector<int> machines,
    const std::function<std::map<std::string, uint64_t>(Scenario)>& play);

// Bodies, and parts of them.
Range whole_array(const Client& client);
Task<> create(Client& client, uint64_t bytes);
/// Creates the array with two extents for each worker, and has them write it.
Task<> create_and_fill(Client& client);
/// The workers take the extents in turns, and with each epoch they shift by one.
Task<> rewrite(Client& client);
Task<> read_all(Client& client);
Task<> do_nothing(Client& client);
Body computing_for(Duration duration);

}  // namespace epocharray::sim
