// Where a run's time has gone, in a size that does not grow with its epochs or its workers.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "monitoring/status/checkout_times.h"
#include "monitoring/status/host_usage.h"

namespace epocharray::monitoring {

/// What a compute thread's time can go to.
enum class Use {
  computing,
  reads,   ///< Waiting for a block from a disk or a peer.
  claims,  ///< Waiting for an arbiter.
  writes,  ///< Waiting for room in the cache, or for the old bytes of a write checkout.
  others,  ///< Out of work, and waiting for the slowest worker.
  sync,    ///< Draining, preparing and committing.
  lost,    ///< In attempts that were aborted, and in the recoveries from them.
};
constexpr size_t kUses = 7;
constexpr std::array<const char*, kUses> kUseNames{"computing", "reads", "claims", "writes",
                                                   "others",    "sync",  "lost"};

struct Traffic {
  uint64_t hits = 0;
  uint64_t misses = 0;
  uint64_t disk_read_bytes = 0;
  uint64_t disk_written_bytes = 0;
  uint64_t fetched_bytes = 0;  ///< From peers.

  Traffic& operator+=(const Traffic& other);
  Traffic operator-(const Traffic& earlier) const;
};

/// Single reads or writes of a few records, hits aside.
struct SmallCalls {
  enum Kind { reads, writes };
  uint64_t count = 0;
  double seconds = 0;  ///< Of the average thread.
};

/// One or more epochs, over all workers of the job.
struct Account {
  std::string phase;
  uint64_t epochs = 0;
  /// By Use, of the average thread. So they add up to the wall time.
  std::array<double, kUses> seconds{};
  Traffic traffic;
  HostUsage usage;
  std::array<SmallCalls, 2> small_calls;  ///< By their Kind.

  double& operator[](Use use) { return seconds[static_cast<size_t>(use)]; }
  double operator[](Use use) const { return seconds[static_cast<size_t>(use)]; }
  double total_s() const;
  /// Keeps its own name.
  Account& operator+=(const Account& other);
};

struct Straggler {
  std::string worker;
  uint64_t epochs = 0;  ///< In which it was the last to be ready.
  double delay_s = 0;   ///< By how much, against the average worker.
  std::string machine;
};

struct HotBlock {
  std::string block;
  std::string phase;
  uint64_t requests = 0;  ///< From other workers, in one epoch.
};

struct Abort {
  uint64_t generation = 0;  ///< The one that it ended.
  double unix_s = 0;
  std::string phase;
  std::string cause;
  double lost_s = 0;
  double recovery_s = 0;  ///< The part of that from the abort until the program went on.
};

/// The launcher keeps the whole run in a History. A worker uses one for what it has not reported
/// yet.
struct History {
  static constexpr size_t kMaxSpans = 200;
  static constexpr size_t kMaxPhases = 200;
  static constexpr size_t kMaxStragglers = 64;
  static constexpr size_t kMaxHotBlocks = 10;
  static constexpr size_t kMaxAborts = 100;

  /// In order of time. When it is full, the two adjacent spans that are shortest together are
  /// merged.
  std::vector<Account> timeline;
  /// By name, in order of appearance. When it is full, new names share the last row.
  std::vector<Account> phases;
  std::vector<Straggler> stragglers;  ///< Worst first.
  /// By machine, with the delays of slow answers and slow prepares too. A row's `worker` is one of
  /// that machine's.
  std::vector<Straggler> slow_machines;
  std::vector<HotBlock> hot_blocks;  ///< Hottest first.
  std::vector<Abort> aborts;         ///< The latest.
  uint64_t earlier_aborts = 0;
  CheckoutTimes checkouts;

  void add(const Account& account);
  void add(const Straggler& straggler);
  void add(const HotBlock& block);
  /// Many workers report the same abort, and each does so again when it knows what it has cost.
  void add(const Abort& abort);
  void add(const History& later);

  Account total() const;
};

/// A phase named "sort 3/8" is the third of eight parts of "sort".
struct PhaseName {
  explicit PhaseName(const std::string& name);

  std::string whole;
  uint64_t part = 1;
  uint64_t parts = 1;
};

/// This host's wall clock.
double unix_seconds();

}  // namespace epocharray::monitoring
