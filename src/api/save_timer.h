// When the threads of a long loop should stop for a save.
#pragma once

#include <array>
#include <optional>

#include "io/loop.h"

namespace epocharray {

/// A thread can stop only between items and at safepoints. The work from one such place to the next
/// is a *stretch*, and these are the places at which one can begin.
enum class Stretch { item, safepoint, last_safepoint };

/// All workers aim at the same time for a save, without a message, since each counts from the last
/// sync. A thread stops as soon as its next stretch would end after that time. So it is rare that
/// the whole job waits for one thread, and a thread waits for half a stretch on average.
///
/// For one thread.
class SaveTimer {
 public:
  /// `eagerness` is the share of a stretch's usual time that must be left for it to begin.
  void begin_phase(Time deadline, double eagerness);

  /// Ends the stretch that was running. Every phase has at least one.
  bool should_stop_before(Stretch next, Time now);
  void begin_stretch(Stretch stretch, Time now);

  /// Over this phase's stretches, the sums of their seconds and of the squares of those.
  double seconds() const { return seconds_; }
  double squared_seconds() const { return squared_seconds_; }

 private:
  Time deadline_{};
  double eagerness_ = 1;
  std::optional<Stretch> running_;
  Time began_{};
  std::array<double, 3> usual_seconds_{};  // By Stretch. It errs on the long side.
  bool has_worked_ = false;
  double seconds_ = 0;
  double squared_seconds_ = 0;
};

/// The eagerness of the worker in this place among a machine's `workers`. Where threads outnumber
/// cores, those that go on become faster as others stop. So some should still begin a stretch that
/// would have been too long for all of them, and the cores stay busy until the save.
double eagerness_of(int place, int workers, double cores_per_thread);

/// The default time between saves. A save waits for the slowest of all `threads`, which is later
/// the more there are. Without safepoints, `intervals` is above 1, and it waits for whole items,
/// which take longer where threads share their cores.
Duration default_interval(Duration failure_timeout, int intervals, int threads,
                          double cores_per_thread);

/// How long a phase should be, if its cores idle for `idle_seconds` at its end.
Duration phase_length(Duration save_interval, double idle_seconds);

}  // namespace epocharray
