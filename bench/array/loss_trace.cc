#include "bench/array/loss_trace.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <numeric>

namespace epocharray::bench {
namespace {

constexpr double kSliceSeconds = 0.05;
/// The slowest 1% are those of this long before the silence, and after it.
constexpr double kWindowSeconds = 2;
/// The old pace is back once the workers that are left keep this share of it, for so many slices.
constexpr double kShareOfOldPace = 0.9;
constexpr size_t kSlicesOfPace = 10;

size_t slice_of(double seconds) { return static_cast<size_t>(seconds / kSliceSeconds); }

double mean_of(std::span<const int64_t> counts) {
  return static_cast<double>(std::reduce(counts.begin(), counts.end())) /
         static_cast<double>(std::max<size_t>(counts.size(), 1));
}

/// Null if it never is. The search begins at the worst slice, since requests go on for a moment.
Figures seconds_to_old_pace(std::span<const int64_t> after, double old_pace) {
  const auto soon = after.first(std::min(after.size(), after.size() / 3 + 1));
  const double wanted = kShareOfOldPace * old_pace;
  for (size_t slice = std::ranges::min_element(soon) - soon.begin();
       slice + kSlicesOfPace <= after.size(); ++slice) {
    if (mean_of(after.subspan(slice, 1)) >= wanted &&
        mean_of(after.subspan(slice, kSlicesOfPace)) >= wanted)
      return static_cast<double>(slice) * kSliceSeconds;
  }
  return nullptr;
}

}  // namespace

LossTrace::LossTrace(const Job& job, double phase_seconds)
    : loss_s_(phase_seconds / 3),
      is_victim_(job.machine() == job.machines() - 1),
      requests_by_slice_(slice_of(loss_s_ + phase_seconds)) {}

void LossTrace::note_request() {
  const double now_s = watch_.seconds();
  const double seconds = now_s - std::exchange(last_s_, now_s);
  if (slice_of(now_s) < requests_by_slice_.size()) ++requests_by_slice_[slice_of(now_s)];
  if (now_s < loss_s_) {
    if (now_s >= loss_s_ - kWindowSeconds) before_.record(seconds);
    return;
  }
  if (std::exchange(is_victim_, false)) raise(SIGSTOP);
  longest_s_ = std::max(longest_s_, seconds);
  if (now_s - seconds < loss_s_ + kWindowSeconds) after_.record(seconds);
}

void LossTrace::contribute(const Phase& phase) const {
  before_.contribute(phase, "before the loss");
  after_.contribute(phase, "after the loss");
  phase.reduce("requests by slice", Reduce::sum, requests_by_slice_);
  phase.max("slice of the loss", static_cast<int64_t>(slice_of(loss_s_)));
  phase.max("longest_us", std::llround(longest_s_ * 1e6));
}

Figures LossTrace::figures_of(const Results& results) {
  const std::vector<int64_t> requests = results.integers("requests by slice");
  const auto loss = static_cast<size_t>(results.integer("slice of the loss"));
  const std::span after = std::span(requests).subspan(loss);
  const double old_pace =
      mean_of(std::span(requests).first(loss).last(std::min(loss, slice_of(kWindowSeconds))));
  Figures paces = Figures::array();
  for (size_t slice = 0; slice + kSlicesOfPace <= after.size(); slice += kSlicesOfPace)
    paces.push_back(std::round(100 * mean_of(after.subspan(slice, kSlicesOfPace)) / old_pace));
  return {
      {"p99_before_loss_us", Latencies(results, "before the loss").quantile_seconds(0.99) * 1e6},
      {"p99_at_loss_us", Latencies(results, "after the loss").quantile_seconds(0.99) * 1e6},
      {"longest_checkout_seconds", static_cast<double>(results.integer("longest_us")) / 1e6},
      {"seconds_to_old_pace", seconds_to_old_pace(after, old_pace)},
      {"percent_of_old_pace", paces}};
}

}  // namespace epocharray::bench
