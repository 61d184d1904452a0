#include "sync/commit_point.h"

#include "membership/lease.h"
#include "membership/transitions.h"

namespace epocharray {
namespace {

constexpr int kMachinesForSlack = 3;
/// For a launcher to start a member of the ledger, and for that to catch up.
constexpr Duration kMemberPatience = std::chrono::seconds(20);

}  // namespace

CommitPoint::CommitPoint(Context& context, LedgerClient& ledger, Generation generation,
                         int machines)
    : context_(context),
      ledger_(ledger),
      generation_(generation),
      machines_(machines),
      raised_by_(ledger.generation_seen_at()) {}

Task<> CommitPoint::commit(Epoch prepared, uint64_t map_digest) {
  co_await wait_for_stale_leases();
  const Time began = context_.loop.now();
  co_await wait_for_slack();
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (!is_running(record, generation_) || record.commit_epoch() == raw(prepared)) return false;
    EA_CHECK(record.commit_epoch() + 1 == raw(prepared));
    epocharray::commit(record, map_digest);
    return true;
  };
  co_await update_ledger(change);
  context_.counters.add(Counter::sync_ledger_us,
                        (context_.loop.now() - began) / std::chrono::microseconds(1));
  if (!is_running(ledger_.record(), generation_)) throw EpochAborted(kGenerationEnded);
}

/// A ledger that answers reads keeps the leases alive. If it accepts no writes, nothing else would
/// end this generation.
Task<> CommitPoint::update_ledger(const LedgerClient::Change& change) {
  TaskGroup updating(context_.loop);
  updating.spawn(ledger_.update(change));
  for (;;) {
    const bool is_done = co_await updating.wait_for(2 * context_.settings.failure_timeout);
    if (is_done) co_return;
    if (ledger_.trouble().empty()) continue;
    throw EpochAborted(context_.settings.name + " can't write to the ledger: " + ledger_.trouble());
  }
}

/// A process that was left out of the list may be paused, and would wake to answer from its cache.
/// Its lease dates from before the raise that opened this generation.
Task<> CommitPoint::wait_for_stale_leases() {
  const Duration debt = std::chrono::milliseconds(ledger_.record().lease_debt_ms());
  const Time safe = raised_by_ + std::chrono::duration_cast<Duration>(debt * (1 + 2 * kClockDrift));
  if (debt > Duration::zero()) context_.counters.add(Counter::lease_debts_paid);
  while (context_.loop.now() < safe) co_await sleep(context_.loop, safe - context_.loop.now());
}

Task<> CommitPoint::wait_for_slack() {
  const Time deadline = context_.loop.now() + context_.settings.unavailable_timeout;
  const std::string problem = "the ledger would not survive the loss of another machine";
  for (bool first = true;; first = false) {
    const Ledger::Slack slack = co_await ledger_.slack();
    if (may_commit_with(slack)) co_return;
    if (context_.loop.now() >= deadline) {
      if (slack == Ledger::Slack::wants_machine) co_return;
      throw DataUnavailable(problem + ", so nothing is committed");
    }
    if (first) context_.log(problem + "; the commit waits for its members to be replaced");
    co_await sleep(context_.loop, Duration(context_.settings.failure_timeout) / 25);
  }
}

/// Workers can be back in the job before the ledger has found that their machine is, so a third
/// machine in the list is waited for. But not for ever: it may be unable to run a member, and then
/// the ledger would be no safer without it.
bool CommitPoint::may_commit_with(Ledger::Slack slack) {
  if (slack == Ledger::Slack::enough) wants_machine_since_.reset();
  if (slack != Ledger::Slack::wants_machine) return slack == Ledger::Slack::enough;
  if (machines_ < kMachinesForSlack) return true;
  const Time now = context_.loop.now();
  if (!wants_machine_since_) wants_machine_since_ = now;
  const Duration unavailable_timeout = context_.settings.unavailable_timeout;
  return now - *wants_machine_since_ >= std::min(kMemberPatience, unavailable_timeout / 2);
}

Task<> CommitPoint::end_job() {
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (!is_running(record, generation_)) return false;
    epocharray::end_job(record, std::nullopt);
    return true;
  };
  co_await update_ledger(change);
  const wire::LedgerRecord& record = ledger_.record();
  if (record.state() != wire::LedgerRecord::ENDED || last_cause(record)) {
    throw EpochAborted(kGenerationEnded);
  }
}

}  // namespace epocharray
