#include "commit/sync_times.h"

#include <fmt/format.h>

namespace epocharray {

using namespace std::chrono_literals;

SyncTimes::SyncTimes(Context& context, Epoch epoch, const wire::Step& step)
    : context_(context),
      name_(is_logged(LogLevel::debug) ? fmt::format("{} of '{}'", raw(epoch), step.name()) : "") {}

Duration SyncTimes::end_step(Counter counter) {
  const Time now = context_.loop.now();
  const Duration time = now - std::exchange(step_began_, now);
  context_.counters.add(counter, time / 1us);
  return time;
}

void SyncTimes::end_drain(Time own_end) {
  own_drain_ = own_end - step_began_;
  others_drain_ = end_step(Counter::sync_drain_us) - own_drain_;
}

void SyncTimes::end_confirmation() {
  const Duration rest = end_step(Counter::sync_confirm_us);
  if (!is_logged(LogLevel::debug)) return;
  context_.log(LogLevel::debug,
               fmt::format("sync {}, ms: {} drain, {} others, {} prepare, {} commit, {} apply",
                           name_, own_drain_ / 1ms, others_drain_ / 1ms, prepare_ / 1ms,
                           commit_ / 1ms, rest / 1ms));
}

}  // namespace epocharray
