#include "api/save_timer.h"

#include <algorithm>
#include <cmath>

namespace epocharray {
namespace {

using Seconds = std::chrono::duration<double>;

/// How much of a long stretch is forgotten with each shorter one.
constexpr double kFading = 0.25;
constexpr double kMostIdleShare = 0.05;
/// With up to so many, waiting for the slowest costs little.
constexpr double kPromptThreads = 16;

}  // namespace

void SaveTimer::begin_phase(Time deadline, double eagerness) {
  deadline_ = deadline;
  eagerness_ = eagerness;
  running_.reset();
  has_worked_ = false;
  seconds_ = squared_seconds_ = 0;
}

bool SaveTimer::should_stop_before(Stretch next, Time now) {
  if (running_) {
    const double took = Seconds(now - began_).count();
    double& usual = usual_seconds_[static_cast<size_t>(*running_)];
    usual = std::max(took, usual + kFading * (took - usual));
    seconds_ += took;
    squared_seconds_ += took * took;
    has_worked_ = true;
    running_.reset();
  }
  const double needed = eagerness_ * usual_seconds_[static_cast<size_t>(next)];
  return has_worked_ && needed >= Seconds(deadline_ - now).count();
}

void SaveTimer::begin_stretch(Stretch stretch, Time now) {
  running_ = stretch;
  began_ = now;
}

double eagerness_of(int place, int workers, double cores_per_thread) {
  return std::clamp((place + 1.0) / workers, std::min(cores_per_thread, 1.0), 1.0);
}

Duration default_interval(Duration failure_timeout, int intervals, int threads,
                          double cores_per_thread) {
  const double crowd = std::max(1.0, std::log2(threads) / std::log2(kPromptThreads));
  const double stretch = intervals > 1 ? std::max<double>(intervals, 1 / cores_per_thread) : 1;
  return std::chrono::duration_cast<Duration>(failure_timeout * crowd * stretch);
}

Duration phase_length(Duration save_interval, double idle_seconds) {
  const Seconds needed(idle_seconds / kMostIdleShare);
  return std::max(save_interval, std::chrono::duration_cast<Duration>(needed));
}

}  // namespace epocharray
