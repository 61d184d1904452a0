#include "cluster/membership/lease_length.h"

namespace epocharray {
namespace {

constexpr int kLooksPerShortLease = 10;
/// Leases become short again once no call has waited for the length of so many long ones.
constexpr int kCalmLeases = 24;

}  // namespace

LeaseLength::LeaseLength(Context& context, LedgerClient& ledger)
    : context_(context),
      ledger_(ledger),
      generation_{ledger.record().generation()},
      long_(std::chrono::milliseconds(ledger.record().lease_ms())),
      short_(ledger.record().short_lease_ms() == 0
                 ? long_
                 : std::chrono::milliseconds(ledger.record().short_lease_ms())) {}

Task<> LeaseLength::adapt() {
  while (short_ < long_) {
    while (!is_long_wanted_ || is_frozen_)
      co_await sleep(context_.loop, short_ / kLooksPerShortLease);
    grants_long_ = co_await publish(true);
    if (!grants_long_) co_return;
    context_.counters.add(Counter::leases_lengthened);
    while (take_request()) co_await sleep(context_.loop, kCalmLeases * long_);
    grants_long_ = false;
    co_await sleep(context_.loop, long_);  // No other worker's long lease outlasts the root's.
    co_await publish(false);
  }
}

Task<bool> LeaseLength::publish(bool has_long_leases) {
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (!is_running(record, generation_) || record.has_long_leases() == has_long_leases)
      return false;
    record.set_has_long_leases(has_long_leases);
    return true;
  };
  co_await ledger_.update(change);
  co_return is_running(ledger_.record(), generation_);
}

}  // namespace epocharray
