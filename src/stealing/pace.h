// Whether a steal is worth it. Nothing here does I/O or reads a clock.
#pragma once

#include <chrono>
#include <cstdint>

namespace epocharray {

/// Not an integer, so that no figure from a peer can make the arithmetic overflow.
using Seconds = std::chrono::duration<double>;

/// What stolen items would cost a thief, as intervals. Zero for one that has had no item yet.
struct Cost {
  Seconds first{};  ///< Nothing has been fetched for it, and nothing near it is in the cache.
  Seconds later{};
};

/// How a worker is getting on with the items of a loop.
struct Pace {
  uint64_t done = 0;
  uint64_t running = 0;
  uint64_t queued = 0;
  Seconds worked{};       ///< Since the loop began, without the time spent looking for items.
  Seconds since_start{};  ///< Of the latest item.

  /// The time from one item's start to the next, on whichever thread. Zero if none has begun.
  Seconds interval() const;
  /// From now until it would begin its last queued item.
  Seconds until_last_start() const;
  /// The threads that are running items, unless they seem to be stuck.
  uint64_t busy_threads() const;

  /// How many of the last queued items a thief would finish before this worker, if both have that
  /// many threads. Half, if nothing is known of either's speed.
  uint64_t worth_giving(Cost cost, int threads) const;
};

}  // namespace epocharray
