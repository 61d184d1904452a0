#pragma once

#include <vector>

#include "io/loop.h"

namespace epocharray {

/// For how long a worker has had a call open to each machine. Calls that overlap count once.
class MachineWaits {
 public:
  MachineWaits(const Loop& loop, int machines) : loop_(loop), machines_(machines) {}

  void begin(int machine) {
    if (machines_[machine].open_calls++ == 0) machines_[machine].since = loop_.now();
  }
  void end(int machine) {
    Machine& waits = machines_[machine];
    if (--waits.open_calls == 0) waits.total += loop_.now() - waits.since;
  }

  /// By machine, the waits since the last call with this `bookmark`, which begins empty. Calls that
  /// are still open count up to now.
  std::vector<Duration> since(std::vector<Duration>& bookmark) const {
    const Time now = loop_.now();
    bookmark.resize(machines_.size());
    std::vector<Duration> waits(machines_.size());
    for (size_t index = 0; index < machines_.size(); ++index) {
      const Machine& machine = machines_[index];
      const Duration open = machine.open_calls > 0 ? now - machine.since : Duration();
      waits[index] = machine.total + open - bookmark[index];
      bookmark[index] += waits[index];
    }
    return waits;
  }

 private:
  struct Machine {
    int open_calls = 0;
    Time since{};
    Duration total{};
  };

  const Loop& loop_;
  std::vector<Machine> machines_;
};

}  // namespace epocharray
