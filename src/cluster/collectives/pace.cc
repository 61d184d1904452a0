#include "cluster/collectives/pace.h"

#include <algorithm>

namespace epocharray {
namespace {

/// Items with a lower pace wait for something else, such as another program.
constexpr double kLeastTellingPace = 0.01;
/// What a worker's latest items lack of this time is filled in by its weight.
constexpr double kTellingSeconds = 1.5;
constexpr double kMostSlowdown = 16;
/// Equal workers differ by up to this factor, by what their items happen to wait for.
constexpr double kToleratedSlowdown = 1.5;
/// A late item makes all wait, while one that is left to a thief costs only a slow machine's time.
constexpr double kCaution = 1.5;
/// An item that has used the usual CPU time already is taken to need this part of it more.
constexpr double kLeastPartLeft = 0.25;
/// A thief's item costs more than a usual one, and the thief has to finish its own first.
constexpr double kRoundsToStartAgain = 2;

double ratio(double a, double b) { return b > 0 ? a / b : 0; }

/// A machine whose disk is slow may well compute in time, since it can use the others' disks. One
/// whose link is slow has been spared its traffic, and is far later once it has that again.
double slowdown_by_weight(Weights::Machine machine) {
  if (machine.weight >= 1 || machine.has_slow_disk) return 1;
  const double of_calls = slowdown_for(machine.weight);
  return std::min(machine.has_slow_link && machine.is_light() ? of_calls * of_calls : of_calls,
                  kMostSlowdown);
}

}  // namespace

void combine(wire::Pace& into, const wire::Pace& other) {
  into.set_wall_s(into.wall_s() + other.wall_s());
  into.set_cpu_s(into.cpu_s() + other.cpu_s());
  into.set_finished_items(into.finished_items() + other.finished_items());
  into.set_finished_s(into.finished_s() + other.finished_s());
}

Outlook::Outlook(ItemTimes own, const wire::Pace& all, Weights::Machine machine, double rounds_left,
                 double poll_period_s)
    : usual_item_s_(ratio(all.finished_s(), static_cast<double>(all.finished_items()))),
      usual_pace_(ratio(all.cpu_s(), all.wall_s())),
      slowdown_(slowdown_by_weight(machine)),
      rounds_left_(std::max(0.0, rounds_left - ratio(poll_period_s, usual_item_s_))),
      has_low_weight_(machine.is_light() && !machine.has_slow_disk) {
  if (usual_pace_ < kLeastTellingPace) return;
  const double wall_s = std::max(own.wall_s, kTellingSeconds);
  const double usual_s = own.cpu_s / usual_pace_ + (wall_s - own.wall_s) / slowdown_;
  slowdown_ = wall_s / std::max(usual_s, wall_s / kMostSlowdown);
}

/// The others' last items end one round after their queues are empty.
bool Outlook::is_behind() const {
  return slowdown_ > kToleratedSlowdown && rounds_left_ < kCaution * (slowdown_ - 1);
}

/// An item may begin by reading, which takes no CPU time. So it must be overdue, unless the weight
/// bears the slowdown out.
bool Outlook::should_hand_back(ItemTimes item) const {
  if (usual_item_s_ == 0 || (item.wall_s < usual_item_s_ && !has_low_weight_)) return false;
  const double part_done =
      usual_pace_ < kLeastTellingPace ? 0 : item.cpu_s / (usual_pace_ * usual_item_s_);
  return std::max(1 - part_done, kLeastPartLeft) * slowdown_ > rounds_left_ + kRoundsToStartAgain;
}

}  // namespace epocharray
