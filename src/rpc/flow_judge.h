// Finds the connections that stall or crawl. There is no I/O here.
#pragma once

#include <map>
#include <span>

#include "io/network.h"

namespace epocharray {

/// A connection *crawls* if bytes wait for it from one tick to the next, and it moves far less than
/// its share of what this worker's link has been seen to carry. It is *quiet* if blocks are awaited
/// on it and nothing moves. Neither holds while the peer merely has no room.
///
/// From one end, a collapsed connection looks the same as a crowded link. A new connection is the
/// test that tells them apart. So the judge asks for one early, and gives each successor twice as
/// long as its predecessor had. See journal/queues-and-moves.md.
class FlowJudge {
 public:
  explicit FlowJudge(Duration tick) : tick_(tick) {}

  /// Call it once in each tick. Returns the connections to replace.
  std::vector<uint64_t> judge(std::span<const Flow> flows);
  /// Whether, at the last tick, bytes were waiting for the network on such a connection.
  bool is_backed_up(const std::string& address, TrafficClass traffic_class) const;

 private:
  struct Watched {
    Flow flow;
    uint64_t moved_bytes = 0;  // In the last tick.
    bool is_backed_up = false;
    int crawling_ticks = 0;
    uint64_t crawled_bytes = 0;  // In those ticks.
    int quiet_ticks = 0;
    bool is_condemned = false;
  };
  struct Patience {
    int factor = 1;
    uint64_t until_tick = 0;  // From then on the factor is 1 again.
  };

  Watched follow(const Flow& flow) const;
  uint64_t least_bytes_per_tick(size_t backed_up) const;
  bool has_run_out_of_patience(const Watched& watched);

  const Duration tick_;
  uint64_t ticks_ = 0;
  uint64_t most_bytes_per_tick_ = 0;  // Of all connections together.
  std::map<uint64_t, Watched> watched_;
  std::map<uint64_t, Patience> patience_;  // With the successors of these connections.
};

}  // namespace epocharray
