// A launcher's part in opening its store, while it has no ledger.
//
// Each host offers what its disks hold. One of them, the *coordinator*, gathers the offers, and
// proposes an opening if they are enough (recovery/reopen/opening.h). Each host then promises,
// durably, to serve no older job. The opening takes effect only if all have promised while their
// offers still stood. Any host may coordinate, and several may try at once: the order only saves
// work.
#pragma once

#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// Use it on the loop.
class Opener {
 public:
  /// It keeps the fields of `self` that tell of offers and openings. All arguments must outlive it.
  Opener(Loop& loop, LedgerEnv& env, LauncherStatus& self, HostRecord& record,
         const std::vector<std::string>& listed)
      : loop_(loop), env_(env), self_(self), record_(record), listed_(listed) {}

  /// No worker may run on this host until the offer is withdrawn.
  void make_offer();
  void withdraw_offer();
  wire::Offer offer(std::optional<size_t> whole_disk) const;
  /// As this host's disks had it at the last offer.
  bool is_drained(const std::string& host) const { return drained_.contains(host); }
  /// Whether, by the offer that stands, only one of this host and that ledger has a copy's folders.
  bool is_of_another_copy(const LedgerBinding& ledger) const;
  /// Does nothing unless an offer stands, and this host has promised no such number before.
  void promise(const Proposal& proposal, const std::string& coordinator);
  /// Takes the latest promise back if its coordinator answers that it has abandoned that opening.
  /// The promise would keep this host out of an older ledger that the others go on with.
  void take_back_abandoned_promise(const std::vector<LauncherStatus>& answers);

  /// Plans from the offers of these launchers. Nothing if one of them did not send its offer.
  /// Throws as `plan_opening` does.
  Task<std::optional<OpeningPlan>> plan(std::vector<LauncherStatus> offering, OpeningTerms terms);
  /// Asks the launchers of the last plan for their promises. Returns the opening if it has taken
  /// effect.
  Task<std::optional<Proposal>> propose(wire::LedgerRecord record);

 private:
  Task<> fetch(std::vector<std::string> hosts, LedgerEnv::PollOptions options);
  Task<bool> gather_promises();

  Loop& loop_;
  LedgerEnv& env_;
  LauncherStatus& self_;
  HostRecord& record_;
  const std::vector<std::string>& listed_;
  wire::Offer disks_;
  std::set<std::string> drained_;
  /// While it coordinates: the answers that have the offers, by host.
  std::map<std::string, LauncherStatus> offers_;
};

}  // namespace epocharray
