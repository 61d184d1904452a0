#pragma once

#include <cmath>
#include <cstdint>
#include <vector>

#include "base/hash.h"

namespace epocharray {

/// A machine's *weight* is the part of an even share of the copies that it should get, from nearly
/// 0 to 1. Weights are hints. The members need not agree on them, and no data's safety depends on
/// one. cluster/health/scales.h measures them.
constexpr float kLeastWeight = 0.02;
/// A machine below this weight is *slow*, and leaves its work to the others.
constexpr float kSlowWeight = 0.25;
/// The calls to equal machines differ by up to this factor, by the luck of their queues.
constexpr float kToleratedCallSlowdown = 2;

/// How many times as long as usual the calls to a machine take, if its weight is below 1.
inline float slowdown_for(float weight) { return kToleratedCallSlowdown / std::sqrt(weight); }

/// Whether to use a machine of this weight where another one would cost traffic: a program's choice
/// of an owner, say. Always from twice kSlowWeight up, and never if the machine is slow. In between
/// a growing part of the choosers do, so that they don't all change their minds at once. Each keeps
/// its `lot`, so what it has begun on one machine stays there.
inline bool is_worth_using(float weight, uint64_t lot) {
  constexpr uint64_t kLots = 1024;
  return float(scramble(lot) % kLots) < (weight / kSlowWeight - 1) * kLots;
}

/// Whether a reader should pass over the replica of weight `near`, which it would usually ask, for
/// the other one.
inline bool should_read_elsewhere(float near, float other, uint64_t lot) {
  return !is_worth_using(near / other, lot);
}

/// Those of all machines, by their numbers in the roster.
class Weights {
 public:
  struct Machine {
    float weight = 1;
    /// Otherwise its link or processor is the slow part, and its own disk is its quickest way.
    bool has_slow_disk = false;
    bool has_slow_link = false;
    /// By which part its disks are fuller than the median machine's (Placer::lead_of).
    float disk_lead = 0;

    /// Low enough that others should not wait for it, if they have a choice.
    bool is_light() const { return weight < 2 * kSlowWeight; }
    /// A relay passes blocks on from its cache.
    bool is_poor_relay() const { return is_light() && !has_slow_disk; }
  };

  explicit Weights(std::vector<Machine> machines) : machines_(std::move(machines)) {
    for (const Machine& machine : machines_) mean_ += machine.weight / float(machines_.size());
  }

  const Machine& operator[](int machine) const { return machines_[machine]; }
  float mean() const { return mean_; }

 private:
  std::vector<Machine> machines_;
  float mean_ = 0;
};

}  // namespace epocharray
