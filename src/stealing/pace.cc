#include "stealing/pace.h"

#include <algorithm>
#include <cmath>

namespace epocharray {
namespace {

constexpr int kIntervalsUntilStuck = 3;

}  // namespace

Seconds Pace::interval() const {
  const double items = done + running / 2.0;
  return items == 0 ? Seconds() : worked / items;
}

/// An item that is overdue is expected to take as long again, so a stuck worker soon gives up all.
Seconds Pace::until_last_start() const {
  if (queued == 0) return {};
  const Seconds usual = interval();
  const Seconds next = std::max(usual / 4, std::chrono::abs(usual - since_start));
  return next + usual * (queued - 1);
}

uint64_t Pace::busy_threads() const {
  return done > 0 && since_start < kIntervalsUntilStuck * interval() ? running : 0;
}

uint64_t Pace::worth_giving(Cost cost, int threads) const {
  const Seconds mine = interval();
  if (queued == 0 || mine == Seconds() || cost.later == Seconds()) return (queued + 1) / 2;
  const Seconds gain_by_first = until_last_start() + threads * (mine - cost.first);
  if (gain_by_first < Seconds()) return 0;
  // Each further item makes the thief end later by its interval, and this worker sooner by its own.
  const double items = std::ceil(gain_by_first / (mine + cost.later));
  return items < queued ? std::max<uint64_t>(1, items) : queued;
}

}  // namespace epocharray
