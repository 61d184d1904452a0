// A job on one host: pretend machines, loopback only, a generated secret and the embedded ledger.
#pragma once

#include "launcher/supervisor.h"

namespace epocharray {

/// Runs in the background from construction on. Use it from one thread. While it lives, SIGTERM and
/// SIGINT stop the job and not this process. Destroying it kills whatever still runs.
class LocalCluster {
 public:
  /// Throws UsageError for bad options, or a folder that is in use or of a larger shape.
  explicit LocalCluster(const JobOptions& options);
  ~LocalCluster();

  const std::filesystem::path& folder() const;
  /// By start order.
  std::vector<WorkerStatus> workers() const;

  /// Kills a machine's workers for good, and erases their folders once they are dead.
  void destroy_machine(int machine);

  /// Whether the job ended within `limit`.
  bool wait_for(Duration limit) const;
  Outcome wait() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Runs the job to its end, prints its cause of failure and its result, and returns the exit code.
int run_locally(const JobOptions& options);

}  // namespace epocharray
