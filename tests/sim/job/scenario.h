#pragma once

#include <string>
#include <vector>

#include "base/settings.h"
#include "sim/sim_network.h"

namespace epocharray::sim {

/// One page, unless the program links a block_bytes.cc of its own.
extern const uint32_t kBlockBytes;

/// How hard the faults of a run are, and so what the job owes its user.
enum class Severity {
  none,        ///< No abort at all.
  slowness,    ///< Short pauses, delays and slow disks: still no abort.
  survivable,  ///< Anything, but disks are lost on only one machine between two commits.
  rot,         ///< Anything, but one machine's disks rot, and no other's are lost.
  disaster,    ///< Disks are lost at will. If data is gone, a precise error; never wrong bytes.
};
const char* name_of(Severity severity);

/// The shape of a simulated job. The defaults suit a directed test.
struct Scenario {
  /// Draws every field. Most jobs are small, and a few have up to 400 workers.
  static Scenario of_seed(uint64_t seed);

  int workers() const;
  Duration start_timeout() const { return 12 * failure_timeout; }
  std::string describe() const;

  uint64_t seed = 1;
  /// How many workers each has.
  std::vector<int> machines = {1, 1, 1};
  /// Each machine's rack, as a letter. Those that are added later begin again from the first.
  std::string racks;
  uint64_t cache_blocks = 64;
  uint64_t disk_bytes = 64 << 20;
  /// If not 0, the quota on the first machine.
  uint64_t first_disk_bytes = 0;
  uint64_t manifest_log_bytes = Settings().manifest_log_bytes;
  uint64_t claim_bytes = Settings().claim_bytes;
  /// Scrubbing would mend the damage that a directed test has aimed at some other path.
  uint64_t scrub_bytes_per_s = 0;
  Duration failure_timeout = std::chrono::seconds(1);
  bool adapts_timeouts = false;
  /// --unavailable-timeout, in failure timeouts.
  int timeouts_of_patience = 24;
  Duration network_latency = std::chrono::microseconds(500);
  Fabric::Options fabric;
  /// Whether a restarted worker listens where its predecessor did.
  bool fixed_ports = false;
  /// Each machine's workers share a LedgerPool.
  bool pools_ledger_calls = false;
  /// The store is one on several hosts (ledger/record/quorum.h).
  bool needs_quorums = false;
  bool machine_sharing = true;
  /// If not, the job commits without repairs that find no room, as `export` does.
  bool leaves_two_copies = true;
  /// For tests that need a slow machine to open a race.
  bool keeps_sick_machines = false;
  CheckpointSettings checkpoint;

  uint64_t phases = 4;
  uint64_t array_extents = 4;
  /// Whether the program computes for so long that a phase lasts about as long as a fault.
  bool is_leisurely = false;
  Severity severity = Severity::survivable;
  uint64_t faults = 0;
  /// Whether the last fault is never undone, so that the job has to finish in spite of it.
  bool last_fault_stays = false;

  /// Prints what happens, with simulated times.
  bool verbose = false;
};

}  // namespace epocharray::sim
