// Finds a silent machine well before the failure timeout.
#pragma once

#include <deque>
#include <map>

#include "cluster/membership/patience.h"
#include "rpc/peers.h"

namespace epocharray {

/// Each machine has three *watchers* on three other machines, which send it heartbeats all the
/// time. It is given up early only if each of them has run out of Patience, and they can still hear
/// each other. They wait the longer, the more a false alarm would cost.
/// So one stalled link accuses nobody, and nor does a machine that is itself slow or
/// cut off. Whatever this leaves in doubt is left to the failure timeout, in Peers. So is a machine
/// of low weight, and one whose kernel still acknowledges the heartbeats.
///
/// Safety never depends on it. A false alarm costs an abort.
class MachineWatch {
 public:
  /// `can_spare_machine` says whether the job could go on at present, if it lost one more.
  MachineWatch(Context& context, Network& network, Peers& peers, Patience& patience,
               std::function<bool()> can_spare_machine, Abort abort);

  /// Nobody is given up early if the user has chosen the failure timeout.
  void start();
  /// By watched machine, the mean time of the heartbeats that were answered since the last call.
  std::map<int, Duration> take_heartbeat_times();
  void answer(Incoming confirm_silence) const;

 private:
  struct Watched {
    int machine = 0;
    WorkerId worker{};
    /// The first packets to a peer can take seconds, so silence counts only after a first answer.
    bool has_answered = false;
    bool is_asked = false;
    /// Counted in ticks that this worker was awake for.
    Duration silence{};
    bool is_confirming = false;
    int answers = 0;
    Duration time_of_answers{};
  };

  int watchers_per_machine() const;
  /// The watchers of a machine watch different workers of it, if it has several.
  WorkerId worker_in_turn(int machine, int turn) const;
  WorkerId watcher_of(int machine, int turn) const;

  Duration limit_for(const Watched& watched) const;
  bool has_kernel_answered(const Watched& watched) const;
  Task<> keep_watch();
  Task<bool> probe(WorkerId worker);
  Task<> knock(WorkerId worker);
  Task<> send_heartbeat(Watched& watched);
  Task<> confirm_and_accuse(Watched& watched);
  Task<> ask(WorkerId watcher, int machine, int& confirmations);

  Context& context_;
  Network& network_;
  Peers& peers_;
  Patience& patience_;
  const std::function<bool()> can_spare_machine_;
  const Abort abort_;
  std::deque<Watched> watched_;
  Epoch epoch_ = peers_.stamp().epoch;
  Time epoch_began_ = context_.loop.now();
  Scope scope_;
};

}  // namespace epocharray
