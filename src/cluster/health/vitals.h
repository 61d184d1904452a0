// What each machine measures of itself in a period, and how that compares with the others.
#pragma once

#include <span>

#include "base/settings.h"
#include "cluster/health/health.pb.h"
#include "io/loop.h"

namespace epocharray::health {

/// With two machines, nothing shows at which end a link is slow, and neither can be spared.
constexpr int kFewestMachines = 3;
/// A failure timeout has at most so many periods.
constexpr int kPeriodsPerTimeout = 5;

Duration period_of(const Settings& settings);

/// Adds the vitals of `other` to those of the same machines.
void merge_vitals(Part& into, const Part& other);

/// One period's vitals of all machines, by their numbers.
class Comparison {
 public:
  /// Throws Malformed unless `all` has each machine in order.
  explicit Comparison(const Part& all);

  int machines() const { return vitals_.size(); }
  const Vitals& operator[](int machine) const { return vitals_[machine]; }

  /// The part of the period that the workers of the median machine have waited.
  float usual_wait_share() const { return usual_wait_share_; }
  /// How many times as long as usual the machine's heartbeats take, for two of its watchers. 1 if
  /// it carries so much that they may only be queueing.
  float slowdown_of_heartbeats(int machine) const;
  /// Likewise for each request to its disk.
  float slowdown_of_disk(int machine) const;

  /// Each says that the machine has much of something, and clearly more than the median machine.
  bool has_long_calls(int machine) const;
  bool has_busy_disk(int machine) const;
  bool has_late_timers(int machine) const;
  bool stands_out(int machine) const {
    return has_long_calls(machine) || has_busy_disk(machine) || has_late_timers(machine);
  }

 private:
  const google::protobuf::RepeatedPtrField<Vitals>& vitals_;
  float usual_wait_share_ = 0;
  float usual_heartbeat_s_ = 0;
  float usual_call_share_ = 0;
  float usual_disk_share_ = 0;
  float usual_request_s_ = 0;
  float usual_lag_s_ = 0;
};

}  // namespace epocharray::health
