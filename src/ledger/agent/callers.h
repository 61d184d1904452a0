// The hosts that a launcher does not list, but whose launchers have asked for it. A host that was
// added to a job may have the store's last commit, although no listed host's disk names it.
#pragma once

#include <map>
#include <string>

#include "io/loop.h"

namespace epocharray {

/// Does no I/O. It keeps only the hosts that have a store, and have called lately.
class Callers {
 public:
  /// `store` is that of the host's ledger or disks, or 0.
  void note(const std::string& host, uint64_t store, Time now) {
    calls_[host] = {store, now};
    std::erase_if(calls_, [now](const auto& each) { return !each.second.counts(now); });
  }

  /// Each one's store.
  std::map<std::string, uint64_t> stores(Time now) const {
    std::map<std::string, uint64_t> found;
    for (const auto& [host, call] : calls_) {
      if (call.counts(now)) found[host] = call.store;
    }
    return found;
  }

 private:
  /// A launcher that is alive calls several times as often.
  static constexpr Duration kMemory = std::chrono::seconds(10);

  struct Call {
    uint64_t store = 0;
    Time at{};
    bool counts(Time now) const { return store != 0 && now - at < kMemory; }
  };
  std::map<std::string, Call> calls_;
};

}  // namespace epocharray
