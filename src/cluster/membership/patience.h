// How long a machine must be silent before this worker gives up on it. No I/O here.
#pragma once

#include "io/context.h"
#include "ledger/record/ledger_record.h"

namespace epocharray {

/// The limit starts at a seventh of the failure timeout, or higher in a large job. It follows what
/// the worker has seen: it is several times the longest recent delay, and it doubles with each
/// recent false alarm. It may so pass the failure timeout, which then decides alone. This outlives
/// generations.
class Patience {
 public:
  explicit Patience(Context& context) : context_(context) {}

  Duration limit() const;
  /// A heartbeat was answered this late, or a timer of any member fired this late.
  void note_delay(Duration delay);
  /// Call it with the record of each generation that this worker joins. A process that was given
  /// up early, and is a member now, shows a false alarm.
  void note_members(const wire::LedgerRecord& record);
  /// Whether a machine that was given up early is away, and has not had the whole timeout yet.
  bool awaits_suspect() const { return suspected_process_ && context_.loop.now() < awaited_until_; }

 private:
  /// A value that halves in a given time.
  struct Fading {
    double at(Time now, Duration half_life) const;
    double value = 0;
    Time since{};
  };
  double limit_for_delays_s() const;
  double limit_for_alarms_s() const;

  Context& context_;
  Fading for_delays_s_;
  Fading for_alarms_s_;
  std::optional<uint64_t> suspected_process_;
  Time awaited_until_{};
};

}  // namespace epocharray
