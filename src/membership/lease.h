// The lease: for how long this worker knows that no commit can happen without it.
#pragma once

#include "membership/ledger_client.h"
#include "membership/peers.h"

namespace epocharray {

/// The most by which two machines' clocks may differ in speed.
constexpr double kClockDrift = 0.02;

/// The root renews its lease by reading the ledger, and the others by asking their parent. One
/// whose parent is silent reads the ledger too, and so learns the verdict if there is one.
class Lease {
 public:
  /// `renewed` is called whenever `until` has grown, and `ledger_read` after each read that found
  /// the generation still running.
  Lease(Context& context, LedgerClient& ledger, Peers& peers, Abort abort,
        std::function<void()> renewed, std::function<void()> ledger_read);

  /// `confirmed` is when a read of the ledger began that showed this generation running.
  void start(Time confirmed);

  Time until() const { return until_; }
  void answer_ping(Incoming ping) const;

 private:
  Task<> renew_from_parent(WorkerId parent);
  bool is_let_down_by_parent() const;
  Task<> renew_from_ledger(bool is_root);
  Task<> answer_roll_call();
  void extend(Time asked, Duration granted);

  Context& context_;
  LedgerClient& ledger_;
  Peers& peers_;
  Abort abort_;
  std::function<void()> renewed_;
  std::function<void()> ledger_read_;
  const Duration length_;
  Time until_{};
  std::optional<Time> parent_asked_at_;  // While the answer is outstanding.
  bool is_answering_ = false;
  Scope scope_;
};

}  // namespace epocharray
