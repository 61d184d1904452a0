// How long the leases of a generation last.
#pragma once

#include "ledger/record/ledger_client.h"

namespace epocharray {

/// The first commit after a loss waits for the lost workers' leases, so those should be short. But
/// on busy hosts a short lease runs out between renewals, and checkouts then wait. So a generation
/// begins with short leases, and its root grants long ones for a while whenever a call has waited.
///
/// The ledger must always bound every lease. So the root writes there before it grants the first
/// long lease, and takes that back only after the last one has expired. The other workers get long
/// leases only from their parents, and never from a read of the ledger.
class LeaseLength {
 public:
  LeaseLength(Context& context, LedgerClient& ledger);

  /// What a read of the ledger grants this worker.
  Duration from_ledger() const { return grants_long_ ? long_ : short_; }
  /// About how long this worker's leases last at present.
  Duration present() const { return grants_long_ || is_granted_long_ ? long_ : short_; }
  void note_grant_of_parent(Duration granted) { is_granted_long_ = granted > short_; }

  /// A call has waited for a lease, here or further down the tree.
  void ask_for_long() { is_long_wanted_ = short_ < long_; }
  /// Whether there is such news for the parent.
  bool take_request() { return std::exchange(is_long_wanted_, false); }
  /// The root runs this.
  Task<> adapt();
  /// Short leases stay short from now on.
  void freeze() { is_frozen_ = true; }

 private:
  /// False if the generation has ended.
  Task<bool> publish(bool has_long_leases);

  Context& context_;
  LedgerClient& ledger_;
  const Generation generation_;
  const Duration long_;
  const Duration short_;
  bool grants_long_ = false;
  bool is_granted_long_ = false;
  bool is_long_wanted_ = false;
  bool is_frozen_ = false;
};

}  // namespace epocharray
