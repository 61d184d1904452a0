// The lease: for how long this worker knows that no commit can happen without it.
#pragma once

#include "cluster/membership/lease_length.h"
#include "ledger/record/quorum.h"
#include "rpc/peers.h"

namespace epocharray {

/// The most by which two machines' clocks may differ in speed.
constexpr double kClockDrift = 0.02;

/// The root renews its lease by reading the ledger, and the other workers by asking their parents.
/// A worker whose parent is silent reads the ledger too, and so learns of an abort if there was
/// one.
///
/// The ledger's answer alone is not enough, since the store may have been opened again without this
/// machine. The witnesses of an opening first stop their workers. So a lease from the ledger counts
/// only from the last time at which workers of a quorum of machines, and of another machine than
/// this one, also answered.
class Lease {
 public:
  /// `renewed` is called whenever `until` has grown, and `ledger_read` after each read that found
  /// the generation still running.
  Lease(Context& context, LedgerClient& ledger, Peers& peers, Abort abort,
        std::function<void()> renewed, std::function<void()> ledger_read);

  /// `confirmed` is the start time of a read of the ledger that showed this generation running.
  void start(Time confirmed);
  /// Returns once a quorum has answered. The root awaits this before it ends the block report.
  /// Those answers make the first leases of all members valid, since they came from the ledger
  /// alone.
  Task<> hear_from_a_quorum();

  /// Every machine needs the ledger in a view change. One that went on without it would be lost at
  /// the same moment as the next machine that fails. So one worker of each machine pings the ledger
  /// in the background, and each sync awaits this. It returns at once if the ledger has answered
  /// lately. Otherwise it reads the ledger. If it can't, it throws EpochAborted, and the job goes
  /// on without this machine.
  Task<> check_reach_of_ledger();

  Time until() const { return until_; }
  void answer_ping(Incoming ping);
  /// A call of the program has to wait, because the lease has run out.
  void note_wait() { lengths_.ask_for_long(); }
  /// For a generation that is ending, where a longer lease would only delay the next commit.
  void stop_adapting() { lengths_.freeze(); }

 private:
  Task<> renew_from_parent(WorkerId parent);
  bool is_let_down_by_parent() const;
  Task<> renew_from_ledger(bool is_root);
  Task<> ping_other_machine(size_t index);
  void choose_other_machines();
  bool is_quorum(const MachineNames& machines) const;
  void extend_from_ledger();
  bool can_spare_machine() const;
  bool watches_reach_of_ledger() const;
  Duration ping_period() const;
  Task<> watch_reach_of_ledger();
  bool has_failed_for_long(Time asked, std::optional<Time>& failing_since) const;
  std::string describe_trouble() const;
  Task<> limit_lapses();
  bool is_ledger_slow() const { return 2 * ledger_delay_ > length_; }
  std::string describe_lapse() const;
  Task<> answer_liveness_probe();
  void extend(Time asked, Duration granted);

  Context& context_;
  LedgerClient& ledger_;
  Peers& peers_;
  Abort abort_;
  std::function<void()> renewed_;
  std::function<void()> ledger_read_;
  const Duration length_;  // Of a long lease.
  LeaseLength lengths_{context_, ledger_};
  /// Of the commit that the generation began with, and of its own. Nothing if none is needed.
  std::optional<Quorums> first_quorums_;
  std::optional<Quorums> own_quorums_;
  const Epoch first_epoch_;
  /// The first workers of one machine more than a quorum takes, so that a pause of one does not
  /// stop renewals.
  struct OtherMachine {
    WorkerId worker;
    bool is_asked = false;
    std::optional<Time> heard_as_of;  ///< When the latest ping that it has answered was sent.
  };
  std::vector<OtherMachine> other_machines_;
  Time ledger_asked_at_{};    // When the latest read of the ledger was sent.
  Time ledger_reached_at_{};  // When it last answered a check of its reach.
  Time until_{};
  Duration lapse_{};                     // For how long there has been no valid lease.
  Duration ledger_delay_{};              // Of this worker's latest read.
  std::optional<Time> parent_asked_at_;  // While the answer is outstanding.
  bool is_answering_ = false;
  Scope scope_;
};

}  // namespace epocharray
