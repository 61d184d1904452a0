#include "cluster/health/vitals.h"

#include <map>

#include "base/malformed.h"
#include "base/median.h"

namespace epocharray::health {
namespace {

constexpr float kOverUsual = 1.3;
constexpr float kLeastCallShare = 0.2;
constexpr float kLeastDiskShare = 0.5;
/// A scheduler alone can delay a timer by a few of its time slices.
constexpr float kLeastLagSeconds = 0.015;
constexpr float kLagOverUsual = 2.5;
/// Smaller differences between the times of heartbeats, or of requests, say nothing.
constexpr float kNegligibleSeconds = 0.01;
/// No link that carries this much loses packets, or is narrow.
constexpr float kBytesPerSecondOfSoundLink = 50e6;

void add(Vitals& into, const Vitals& other) {
  into.set_machine(other.machine());
  into.set_workers(into.workers() + other.workers());
  into.set_call_share(into.call_share() + other.call_share());
  into.set_sync_share(into.sync_share() + other.sync_share());
  into.set_round_share(into.round_share() + other.round_share());
  into.set_deciding_share(into.deciding_share() + other.deciding_share());
  if (other.has_oldest_call()) {
    OldCall& call = *into.mutable_oldest_call();
    const uint32_t workers = call.workers() + other.oldest_call().workers();
    if (other.oldest_call().seconds() > call.seconds()) call = other.oldest_call();
    call.set_workers(workers);
  }
  into.set_network_bytes_per_s(into.network_bytes_per_s() + other.network_bytes_per_s());
  into.set_wait_share(into.wait_share() + other.wait_share());
  into.mutable_heartbeats_s()->MergeFrom(other.heartbeats_s());
  into.set_lag_s(std::max(into.lag_s(), other.lag_s()));
  into.set_longest_lag_s(std::max(into.longest_lag_s(), other.longest_lag_s()));
  into.set_lacks_copies(into.lacks_copies() || other.lacks_copies());
  into.set_disk_share(std::max(into.disk_share(), other.disk_share()));
  into.set_request_s(std::max(into.request_s(), other.request_s()));
  into.set_disk_fill(into.disk_fill() + other.disk_fill());
  into.set_disk_bytes(into.disk_bytes() + other.disk_bytes());
  into.mutable_filling_workers()->MergeFrom(other.filling_workers());
}

float call_share_of(const Vitals& vitals) { return vitals.call_share() / float(vitals.workers()); }
float wait_share_of(const Vitals& vitals) { return vitals.wait_share() / float(vitals.workers()); }

/// The longest time may be the fault of that watcher.
float heartbeat_s_of(const Vitals& vitals) {
  std::vector times_s(vitals.heartbeats_s().begin(), vitals.heartbeats_s().end());
  std::ranges::sort(times_s, std::greater());
  return times_s.size() < 2 ? 0 : times_s[1];
}

}  // namespace

Duration period_of(const Settings& settings) {
  return std::max<Duration>(std::chrono::seconds(1),
                            Duration(settings.failure_timeout) / kPeriodsPerTimeout);
}

void merge_vitals(Part& into, const Part& other) {
  std::map<uint32_t, Vitals> sums;
  for (const Part* part : {&std::as_const(into), &other}) {
    for (const Vitals& vitals : part->vitals()) add(sums[vitals.machine()], vitals);
  }
  into.clear_vitals();
  for (auto& [machine, vitals] : sums) *into.add_vitals() = std::move(vitals);
}

Comparison::Comparison(const Part& all) : vitals_(all.vitals()) {
  for (int machine = 0; machine < machines(); ++machine) {
    if (std::cmp_not_equal(vitals_[machine].machine(), machine) || vitals_[machine].workers() == 0)
      throw Malformed("vitals");
  }
  const auto usual = [this](const auto& figure_of) {
    std::vector<float> figures;
    for (const Vitals& vitals : vitals_) figures.push_back(std::invoke(figure_of, vitals));
    return median(std::move(figures));
  };
  usual_wait_share_ = usual(wait_share_of);
  usual_heartbeat_s_ = usual(heartbeat_s_of);
  usual_call_share_ = usual(call_share_of);
  usual_disk_share_ = usual(&Vitals::disk_share);
  usual_request_s_ = usual(&Vitals::request_s);
  usual_lag_s_ = usual(&Vitals::lag_s);
}

float Comparison::slowdown_of_heartbeats(int machine) const {
  const Vitals& own = vitals_[machine];
  if (own.network_bytes_per_s() >= kBytesPerSecondOfSoundLink) return 1;
  return (heartbeat_s_of(own) + kNegligibleSeconds) / (usual_heartbeat_s_ + kNegligibleSeconds);
}

float Comparison::slowdown_of_disk(int machine) const {
  return (vitals_[machine].request_s() + kNegligibleSeconds) /
         (usual_request_s_ + kNegligibleSeconds);
}

bool Comparison::has_long_calls(int machine) const {
  return call_share_of(vitals_[machine]) >=
         std::max(kLeastCallShare, kOverUsual * usual_call_share_);
}

bool Comparison::has_busy_disk(int machine) const {
  return vitals_[machine].disk_share() >= std::max(kLeastDiskShare, kOverUsual * usual_disk_share_);
}

bool Comparison::has_late_timers(int machine) const {
  return vitals_[machine].lag_s() >= std::max(kLeastLagSeconds, kLagOverUsual * usual_lag_s_);
}

}  // namespace epocharray::health
