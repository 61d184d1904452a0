#include "commit/commit_point.h"

#include <fmt/format.h>

#include "cluster/membership/lease.h"
#include "ledger/record/transitions.h"

namespace epocharray {
namespace {

using Tolerance = Ledger::Tolerance;

constexpr size_t kMachinesForTolerance = 3;
/// Long enough for a launcher to start a member of the ledger, and for that member to catch up.
constexpr Duration kVoterTimeout = std::chrono::seconds(20);
constexpr Duration kQuietWait = std::chrono::seconds(2);
constexpr Duration kLongestPoll = std::chrono::milliseconds(50);

}  // namespace

CommitPoint::CommitPoint(Context& context, LedgerClient& ledger, Generation generation,
                         MachineNames& lacking_voter)
    : context_(context),
      ledger_(ledger),
      generation_(generation),
      lacking_voter_(lacking_voter),
      view_change_started_by_(ledger.generation_seen_at()) {
  for (const wire::Machine& machine : machines_of_members(ledger.record()))
    machines_.insert(machine.name());
  // A machine that has been away may have been repaired.
  if (lacking_voter_ != machines_) lacking_voter_.clear();
}

void CommitPoint::plan(Epoch prepared, uint64_t map_digest, bool is_guest) {
  planned_ = [this, prepared, map_digest, is_guest](wire::LedgerRecord& record) {
    if (!is_running(record, generation_) || record.commit_epoch() == raw(prepared)) return false;
    EA_CHECK(record.commit_epoch() + 1 == raw(prepared));
    epocharray::commit(record, map_digest, is_guest);
    return true;
  };
  draft_ = ledger_.draft_ahead(planned_);
}

Task<> CommitPoint::commit() {
  co_await wait_for_stale_leases();
  const Time began = context_.loop.now();
  co_await wait_for_fault_tolerance();
  Task<> update = ledger_.update(std::exchange(planned_, nullptr), std::exchange(draft_, {}));
  co_await await_update(std::move(update));
  context_.counters.add(Counter::sync_ledger_us,
                        (context_.loop.now() - began) / std::chrono::microseconds(1));
  if (!is_running(ledger_.record(), generation_)) throw EpochAborted(kGenerationEnded);
}

Task<> CommitPoint::commit_restore(std::function<void(wire::LedgerRecord&)> restore) {
  co_await wait_for_stale_leases();
  co_await wait_for_fault_tolerance();
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (!is_running(record, generation_)) return false;
    restore(record);
    return true;
  };
  co_await await_update(ledger_.update(change));
  throw EpochAborted(kGenerationEnded);
}

/// Aborts if the write keeps failing. A ledger that answers reads keeps the leases alive, so if it
/// accepts no writes, nothing else would end this generation.
Task<> CommitPoint::await_update(Task<> update) {
  TaskGroup updating(context_.loop);
  updating.spawn(std::move(update));
  for (;;) {
    const bool is_done = co_await updating.wait_for(2 * context_.settings.failure_timeout);
    if (is_done) co_return;
    if (ledger_.trouble().empty()) continue;
    throw EpochAborted(context_.settings.name + " can't write to the ledger: " + ledger_.trouble());
  }
}

bool CommitPoint::awaits_stale_leases() const {
  return context_.loop.now() <
         view_change_started_by_ + std::chrono::milliseconds(ledger_.record().old_lease_ms());
}

/// A process that was left out of this generation may only be paused, and could wake up and read
/// from its cache. Its lease was granted before the view change that began this generation, so the
/// wait counts from the start of that view change.
Task<> CommitPoint::wait_for_stale_leases() {
  const Duration old_lease = std::chrono::milliseconds(ledger_.record().old_lease_ms());
  const Time safe = view_change_started_by_ +
                    std::chrono::duration_cast<Duration>(old_lease * (1 + 2 * kClockDrift));
  if (old_lease > Duration::zero()) context_.counters.add(Counter::old_lease_waits);
  if (const Duration left = safe - context_.loop.now(); left > 2 * kQuietWait) {
    context_.log(
        LogLevel::info,
        fmt::format(
            "the commit waits {:.0f} s, until the leases of workers that are gone have run out",
            std::chrono::duration<double>(left).count()));
  }
  while (context_.loop.now() < safe) co_await sleep(context_.loop, safe - context_.loop.now());
}

Task<> CommitPoint::wait_for_fault_tolerance() {
  const Time began = context_.loop.now();
  const Settings& settings = context_.settings;
  const std::string problem = "the ledger would not survive the loss of another machine";
  for (bool has_explained = false;;) {
    const Tolerance tolerance =
        co_await ledger_.fault_tolerance(static_cast<int>(machines_.size()));
    if (may_commit_with(tolerance)) break;
    const Duration waited = context_.loop.now() - began;
    if (waited >= settings.unavailable_timeout) {
      if (tolerance != Tolerance::not_yet) break;
      throw DataUnavailable(problem + ", so nothing is committed");
    }
    // A new store's ledger normally grows within a moment, which is not worth a message.
    const bool is_growing = tolerance == Tolerance::growing;
    if ((!is_growing || waited >= kQuietWait) && !std::exchange(has_explained, true)) {
      context_.log(LogLevel::warning,
                   is_growing ? "the ledger has too few voters for this job; waiting for more"
                              : problem + "; the commit waits for its members to be replaced");
    }
    co_await sleep(context_.loop, std::min<Duration>(settings.failure_timeout / 25, kLongestPoll));
  }
  is_first_commit_ = false;
}

/// Workers can be in the job before their machine has a voter, so the commit waits for that voter.
/// It does not wait for ever, because the machine may be unable to run a voter, as on a full disk.
/// Nor does it wait again while the machines stay the same, or each abort would cost that time.
///
/// Machines join only between generations. So if the ledger is `growing` after this generation's
/// first commit, it has lost a voter. It is safe enough while it replaces that voter.
bool CommitPoint::may_commit_with(Tolerance tolerance) {
  if (tolerance == Tolerance::not_yet) return false;
  if (tolerance == Tolerance::enough) lacking_voter_.clear();
  if (tolerance == Tolerance::enough || (tolerance == Tolerance::growing && !is_first_commit_)) {
    lacks_voter_since_.reset();
    return true;
  }
  if (machines_.size() < kMachinesForTolerance || !lacking_voter_.empty()) return true;
  const Time now = context_.loop.now();
  if (!lacks_voter_since_) lacks_voter_since_ = now;
  const Duration unavailable_timeout = context_.settings.unavailable_timeout;
  if (now - *lacks_voter_since_ < std::min(kVoterTimeout, unavailable_timeout / 2)) return false;
  lacking_voter_ = machines_;
  return true;
}

Task<> CommitPoint::end_job() {
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (!is_running(record, generation_)) return false;
    epocharray::end_job(record, std::nullopt);
    return true;
  };
  co_await await_update(ledger_.update(change));
  const wire::LedgerRecord& record = ledger_.record();
  if (record.state() != wire::LedgerRecord::ENDED || last_cause(record)) {
    throw EpochAborted(kGenerationEnded);
  }
}

}  // namespace epocharray
