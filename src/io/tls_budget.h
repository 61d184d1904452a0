#pragma once

#include <algorithm>

#include "base/settings.h"

namespace epocharray {

/// How many encrypted connections a worker keeps open to its peers, and what its cache gives up for
/// them. A worker that can't keep one to each peer in each traffic class closes some, and pays for
/// a key exchange whenever it needs one of them again (journal/tls-at-scale.md).
struct TlsBudget {
  /// This many count as overhead outside the cache.
  static constexpr size_t kUnpaidConnections = 512;
  /// OpenSSL keeps 14 KB for each end, and a worker accepts about as many as it opens.
  static constexpr uint64_t kBytesPerConnection = 28 << 10;

  explicit TlsBudget(const Settings& settings) {
    constexpr uint64_t kTrafficClasses = 3, kStripesPerThread = 3, kCacheOverPayment = 32;
    if (!settings.tls) return;
    const uint64_t affordable = settings.cache_bytes / kCacheOverPayment / kBytesPerConnection;
    const uint64_t wanted =
        kTrafficClasses * settings.expected_workers + kStripesPerThread * io_threads_for(settings);
    connections = std::clamp<uint64_t>(wanted, kUnpaidConnections, kUnpaidConnections + affordable);
  }

  uint64_t cache_bytes() const { return (connections - kUnpaidConnections) * kBytesPerConnection; }

  size_t connections = kUnpaidConnections;
};

}  // namespace epocharray
