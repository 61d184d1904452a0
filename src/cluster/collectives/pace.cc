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
/// For the others' last items. With any more, an item that stands still near its end would stay.
constexpr double kRoundsUntilSave = 1;

double ratio(double a, double b) { return b > 0 ? a / b : 0; }

/// A machine whose disk is slow may well compute in time, since it can use the others' disks. One
/// whose link is slow has been spared its traffic, and is far later once it has that again.
double slowdown_by_weight(Weights::Machine machine) {
  if (machine.weight >= 1 || machine.has_slow_disk) return 1;
  const double of_calls = slowdown_for(machine.weight);
  return std::min(machine.has_slow_link && machine.is_light() ? of_calls * of_calls : of_calls,
                  kMostSlowdown);
}

/// An item may begin by reading, which takes no CPU time. So the less the weight shows, the longer
/// an item must have run before it is handed back.
double rounds_to_be_overdue(Weights::Machine machine) {
  constexpr double kIfSuspect = 2, kIfSound = 8;
  if (machine.is_light() && !machine.has_slow_disk) return 0;
  return machine.weight < 1 ? kIfSuspect : kIfSound;
}

}  // namespace

void combine(wire::Pace& into, const wire::Pace& other) {
  into.set_wall_s(into.wall_s() + other.wall_s());
  into.set_cpu_s(into.cpu_s() + other.cpu_s());
  into.set_finished_items(into.finished_items() + other.finished_items());
  into.set_finished_s(into.finished_s() + other.finished_s());
}

/// Items that mostly wait may be waiting for another machine, as a thief's do. So their pace counts
/// only if the weight bears it out, or if they stand still.
Outlook::Outlook(const Facts& facts)
    : usual_item_s_(ratio(facts.all.finished_s(), static_cast<double>(facts.all.finished_items()))),
      usual_pace_(ratio(facts.all.cpu_s(), facts.all.wall_s())),
      slowdown_(slowdown_by_weight(facts.machine)),
      rounds_left_(std::max(0.0, facts.rounds_left - ratio(facts.poll_period_s, usual_item_s_))),
      rounds_to_be_overdue_(rounds_to_be_overdue(facts.machine)) {
  if (usual_pace_ < kLeastTellingPace) return;
  const double wall_s = std::max(facts.own.wall_s, kTellingSeconds);
  const double usual_s = facts.own.cpu_s / usual_pace_ + (wall_s - facts.own.wall_s) / slowdown_;
  if (usual_s * kMostSlowdown <= wall_s) {
    slowdown_ = kMostSlowdown;
  } else if (facts.machine.weight < 1) {
    slowdown_ = wall_s / usual_s;
  } else if (facts.is_cpu_bound) {
    slowdown_ = std::min(wall_s / usual_s, double{kToleratedCallSlowdown});
  }
}

/// The others' last items end one round after their queues are empty.
bool Outlook::is_behind() const {
  return slowdown_ > kToleratedSlowdown && rounds_left_ < kCaution * (slowdown_ - 1);
}

bool Outlook::should_hand_back(ItemTimes item) const {
  return is_late_by(item, kRoundsToStartAgain);
}

bool Outlook::should_hand_back_at_save(ItemTimes item) const {
  return is_late_by(item, kRoundsUntilSave + kRoundsToStartAgain);
}

bool Outlook::is_late_by(ItemTimes item, double rounds) const {
  if (usual_item_s_ == 0 || item.wall_s < rounds_to_be_overdue_ * usual_item_s_) return false;
  const double part_done =
      usual_pace_ < kLeastTellingPace ? 0 : item.cpu_s / (usual_pace_ * usual_item_s_);
  return std::max(1 - part_done, kLeastPartLeft) * slowdown_ > rounds_left_ + rounds;
}

}  // namespace epocharray
