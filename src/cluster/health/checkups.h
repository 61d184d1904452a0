#pragma once

#include "cluster/health/awaited.h"
#include "cluster/health/debts.h"
#include "cluster/health/scales.h"
#include "cluster/health/slow_machines.h"
#include "cluster/health/vitals.h"
#include "rpc/rounds.h"
#include "storage/store/store.h"

namespace epocharray::health {

/// One member's part in finding slow machines, for one generation. In each period it measures its
/// vitals and the delays of its calls, and sends them up the sync tree. The root's decision
/// comes down, with the weights. These rounds are apart from the syncs, so they go on when nothing
/// commits.
class Checkups {
 public:
  /// What only the generation knows.
  struct Questions {
    std::function<bool()> is_syncing;
    /// How many of the program's calls are waiting for this worker.
    std::function<int()> waiting_calls;
    /// As MachineWatch::take_heartbeat_times.
    std::function<std::map<int, Duration>()> heartbeat_times;
    std::function<Rounds::State()> state_of_round;
    std::function<bool()> lacks_copies;
    /// Unequal disks are rationed by their room, and are meant to fill unequally.
    std::function<bool()> are_disks_equal;
  };

  /// `note_pause` is told in each period for how long any machine has stood still at most.
  Checkups(Context& context, Peers& peers, Store& store, LedgerClient& ledger,
           SlowMachines& slow_machines, Questions questions,
           std::function<void(Duration)> note_pause)
      : context_(context),
        peers_(peers),
        store_(store),
        ledger_(ledger),
        slow_machines_(slow_machines),
        questions_(std::move(questions)),
        note_pause_(std::move(note_pause)) {}

  /// Every member must run it. It throws EpochAborted once it has started a view change.
  Task<> run();
  void receive(Incoming call) { rounds_.receive(std::move(call)); }

 private:
  int own_machine() const { return peers_.roster().member(peers_.self()).machine; }
  Task<Part> measure();
  Task<> sample(Vitals& vitals);
  void add_oldest_call(Vitals& vitals) const;
  void add_disk(Vitals& vitals, float seconds);
  Part with_waits(Vitals vitals, float seconds);
  uint64_t network_bytes() const;

  Task<> decide(Part& all);
  void compare_disks(const Part& all, Decision& decision) const;
  void tell_of_long_wait(const Comparison& machines, const AwaitedList& awaited);
  void follow(Decision decision);
  void tell_of(const wire::Sickness& sickness);
  bool speaks_against(const std::string& machine) const;
  Task<> take_out(wire::Sickness sickness, bool may_abort);

  Context& context_;
  Peers& peers_;
  Store& store_;
  LedgerClient& ledger_;
  SlowMachines& slow_machines_;
  Questions questions_;
  std::function<void(Duration)> note_pause_;
  Rounds rounds_{context_, peers_};
  std::vector<Duration> machine_waits_;  // A bookmark in those of `peers_`.
  uint64_t periods_ = 0;
  float request_s_ = 0;
  int most_waiting_calls_ = 1;  // It stands for the number of threads that the program uses.

  // On the root.
  std::optional<Scales> scales_;
  Time decided_at_ = context_.loop.now();
  std::optional<FalseAlarm> false_alarm_;  // That began this generation, until the first decision.
  Epoch epoch_{};
  float unsaved_periods_ = 0;     // Those of this epoch, less the waits.
  uint32_t waiting_periods_ = 0;  // In which some worker has only waited in this epoch's rounds.
};

}  // namespace epocharray::health
