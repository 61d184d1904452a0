// Measures the pace of a long loop's items on this worker (cluster/collectives/pace.h).
#pragma once

#include <ctime>
#include <mutex>
#include <optional>
#include <vector>

#include "cluster/collectives/pace.h"
#include "io/loop.h"

namespace epocharray {

/// Thread-safe. Threads are named by their indices in the loop.
class ItemClocks {
 public:
  explicit ItemClocks(int threads) : running_(threads) {}

  /// These two must be called by that thread. An item whose beginning was not noted is ignored.
  void begin_item(int thread);
  void end_item(int thread, bool is_finished);

  struct Reading {
    wire::Pace in_loop;
    ItemTimes lately;
  };
  /// `lately` forgets by a factor of e for each `memory` that passes between the calls.
  Reading read(std::chrono::duration<double> memory);
  /// As of the last `read`. Nothing if the thread has no item.
  std::optional<ItemTimes> item_of(int thread) const;

 private:
  struct Running {
    clockid_t cpu_clock{};
    Time read_at;
    double cpu_read_s = 0;
    ItemTimes so_far;
  };

  void catch_up(Running& item);

  mutable std::mutex mutex_;
  std::vector<std::optional<Running>> running_;
  wire::Pace pace_;
  ItemTimes lately_;
  Time read_at_ = std::chrono::steady_clock::now();
};

}  // namespace epocharray
