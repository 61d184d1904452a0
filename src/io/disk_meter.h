#pragma once

#include <utility>

#include "io/disk.h"
#include "io/loop.h"

namespace epocharray {

/// Measures the work that a disk does, and for how long it has requests under way.
class DiskMeter {
 public:
  struct Reading {
    Duration busy{};
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t requests = 0;
    uint64_t syncs = 0;
  };

  struct Work {
    DiskRequest::Kind kind;
    uint64_t bytes;
  };

  explicit DiskMeter(const Loop& loop) : loop_(loop) {}

  /// For a request that has ended.
  void count(Work request) {
    ++reading_.requests;
    reading_.syncs += request.kind == DiskRequest::Kind::sync;
    (request.kind == DiskRequest::Kind::read ? reading_.read_bytes : reading_.written_bytes) +=
        request.bytes;
  }
  void set_busy(bool is_busy) {
    const Time now = loop_.now();
    if (std::exchange(is_busy_, is_busy)) reading_.busy += now - changed_at_;
    changed_at_ = now;
  }

  /// Since the last call.
  Reading take() {
    set_busy(is_busy_);
    return std::exchange(reading_, {});
  }

 private:
  const Loop& loop_;
  Reading reading_;
  bool is_busy_ = false;
  Time changed_at_{};
};

}  // namespace epocharray
