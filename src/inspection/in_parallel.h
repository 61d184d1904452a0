#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/threads.h"

namespace epocharray {

/// The disks of one host are often one device, which a few threads keep busy.
constexpr size_t kDiskThreads = 8;

/// Calls `body(item)` for each item below `count`, on up to `threads` threads, of which this is
/// one. It makes do with fewer if the system refuses some. An exception ends the loop.
inline void in_parallel(size_t count, size_t threads, const auto& body) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    try {
      for (size_t item = next++; item < count; item = next++) body(item);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min(threads, count)) {
    const NoSignals no_signals;
    helpers.push_back(std::async(std::launch::async | std::launch::deferred, work));
  }
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

}  // namespace epocharray
