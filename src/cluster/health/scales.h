// Gives each machine a weight (rpc/weights.h), from how long the job's own calls to it take. It
// does no I/O.
//
// A machine's *slowdown* is how many times as long as on the median machine those calls take. Its
// weight falls with the square of that, because too much for a slow machine makes all wait, while
// too little wastes only a slow machine. The slowdown is measured anew in each period, and is not
// summed up over time, so chance does not add up to a low weight (journal/weights.md).
#pragma once

#include <array>
#include <optional>
#include <span>

#include "cluster/health/health.pb.h"
#include "rpc/call_times.h"
#include "rpc/roster.h"
#include "rpc/weights.h"

namespace epocharray::health {

using WeightList = google::protobuf::RepeatedPtrField<Weight>;

float weight_for(float slowdown);
/// By machine. Those that are not listed have the weight 1.
std::vector<Weights::Machine> by_machine(const WeightList& list, const Roster& roster);

/// Adds a worker's votes to its part of a round. They count for less if its own link or processor
/// is slow, and so delays all of its calls. A long list is cut to a sample, which `random` picks.
void add_delays(Part& part, std::vector<CallTimes::Reading> readings, Weights::Machine own,
                uint64_t random);
void merge_delays(Part& into, const Part& other);

/// The root's memory of the slowdowns, for one generation.
class Scales {
 public:
  /// `inherited` is the last list of an earlier generation.
  Scales(const Roster& roster, const WeightList& inherited);

  /// Takes the merged parts of all workers for one period, and returns the weights below 1.
  /// `of_heartbeats` has the slowdowns of each machine's heartbeats, if those are known.
  WeightList weigh(const Part& all, std::span<const float> of_heartbeats = {});

 private:
  struct Machine {
    float log_slowdown = 0;
    /// Positive if the periods in which it was late, above all the last ones, point to that part.
    float for_processor = 0;
    float for_disk = 0;
    wire::Sickness::Part part = wire::Sickness::LINK;
    uint32_t slow_periods = 0;
    /// How often it has lately become slow. Each relapse makes the next recovery slower.
    float falls = 0;
  };
  struct Evidence {
    float votes = 0;
    float write_votes = 0;
    float log_slowdown = 0;  // Multiplied by the votes.
    float witnesses = 0;     // The most votes for one kind of call.
    bool is_late = false;    // For some kind of call.
  };

  std::vector<Evidence> compare_with_usual(const Part& all);
  void heed_heartbeats(std::span<const float> slowdowns, std::span<Evidence> evidence) const;
  static void add_symptom(Evidence& news, float slowdown);
  void excuse_busy_machines(const Part& all, std::span<Evidence> evidence);
  static void update(Machine& machine, const Evidence& news, bool is_job_busy, bool is_job_writing);
  void find_slow_parts(const Part& all, std::span<const Evidence> evidence);

  const Roster& roster_;
  std::vector<Machine> machines_;
  std::array<std::optional<float>, CallTimes::kKinds> usual_log_s_;
  float peak_bytes_per_s_ = 0;  // What the median machine has lately shown that it can carry.
};

}  // namespace epocharray::health
