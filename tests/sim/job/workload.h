#pragma once

#include <list>

#include "sim/job/client.h"
#include "sim/job/scenario.h"

namespace epocharray::sim {

/// The body of a random phase. What is collective follows from the seed and the phase's ordinal;
/// the rest is drawn anew by each worker in each attempt.
class Workload {
 public:
  static Task<> run(Client& client, const Scenario& scenario);
  /// Between phases. Does nothing if there are enough arrays.
  static void create_with_next_phase(Client& client, const Scenario& scenario);

 private:
  enum Operation {
    kRead,
    kReread,
    kHotRead,
    kScan,
    kGather,
    kWrite,
    kBatch,
    kNeighbour,
    kStrided,
    kClustered,
    kScatter,
    kAcrossExtents,
    kRewrite,
    kDiscard,
    kPrefetch,
    kOperations
  };
  /// Records that one of this worker's tasks is using.
  struct Use {
    ArrayId array;
    Range range;
    bool is_write;
  };
  class Lock;

  Workload(Client& client, const Scenario& scenario);

  Task<> run_phase();
  Task<> edit_catalogue();
  Task<> accumulate();
  Task<> open_loop();
  Task<> run_tasks(bool has_loop);
  Task<> run_task(bool has_loop, std::exception_ptr& error);
  Task<> pin_too_much();

  Task<> perform(Operation operation);
  Task<> read(ArrayId array, std::vector<Range> ranges);
  Task<> prefetch_and_read(const wire::Array& array);
  Task<> prefetch_and_write(const wire::Array& array);
  Task<> gather(const wire::Array& array);
  Task<> scan(const wire::Array& array);
  Task<> write(ArrayId array, std::vector<Range> ranges);
  Task<> write_strided(const wire::Array& array);
  Task<> write_clustered(const wire::Array& array);
  Task<> scatter(const wire::Array& array);
  Task<> put(ArrayId array, Range range);
  Task<> discard(ArrayId array, Range range);

  Range small_range(const wire::Array& array);
  Range large_range(const wire::Array& array);
  Range neighbours_range(const wire::Array& array);
  Range range_across_extents(const wire::Array& array);
  Duration draw_hold();

  Client& client_;
  const Scenario& scenario_;
  Random& random_;
  Random shared_;  // Every worker draws the same numbers from this.
  uint64_t hot_spot_;
  std::vector<Operation> mix_;
  ArrayId looped_array_{};
  uint64_t edits_ = 0;
  bool has_shrunk_ = false;
  std::list<Use> in_use_;
  std::vector<Use> used_;
};

}  // namespace epocharray::sim
